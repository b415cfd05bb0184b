# When a mirror may say that it holds a blob

## Problem

Runs on separate machines at 8aa4b1e showed four faults.

- After a power loss each mirror held over 3,000 empty files for minutes, and reported them as present. Uploads were renamed
  into place without a sync, and presence meant that a file existed.
- After all mirrors lost their disks, nothing was listed as lost for 100 s and `/health` said ok. Each blob needed four failed
  downloads, and the first attempts of all blobs came before any second one.
- 147 accepted outputs never came back. A rebuild was the only remedy, although builders had just produced those bytes.
- With one mirror down, 30% of dispute diffs failed, because a variant stayed on the one mirror that received it.

## Options

**Surviving a power loss.**

| Option | Verdict |
|---|---|
| Sync each file before its rename | Chosen. Stored then means durable, so speculative outputs and variants need no second state. |
| Sync the file system once a second, and hash the newer files after a crash | Not built. A scheduler that needs three synced copies would wait up to a second for each level of the graph, and `syncfs` also waits for other programs' writes. |
| Hash every file at each start | Not built. At 1 GB/s a terabyte takes 17 minutes. |

Syncing does not cover files that 8aa4b1e wrote, a partial restore or a deletion. So the table records each verified file's size
and change time, and any other file is hashed before it counts.

**Finding damage.** `inotify` reports deletions at once, but nothing that happened between runs and no failing disk, so it needs a
scan beside it. The scan alone was kept. The table is ordered by hash, so each step of 1,000 rows is a uniform sample: damage to
1% of a store of any size escapes one step with probability 4e-5 (computed). One lost file among millions takes a whole pass,
but any request or query for it finds it at once.

**Locating copies.** Missing blobs are queried 5,000 to a request, in place of one download attempt each.

**The table.** The hash table in an unnamed file was rebuilt from the whole log at each start, and the quotas were in memory.
Both moved to redb. `hearth-store` was passed over for this table: scans and eviction need ordered ranges and many writers.

**Variants.** Evicting the largest first keeps the most disputes, but a full budget then never admits another large one. Evicting the
oldest first lets a colluder's flood displace everything. The rule of the upload quota, oldest of the largest account, has
neither fault. Dissent from an accepted output goes before any variant of a dispute.

## What failed

The first scan recorded each deleted file in a transaction of its own, and counted about 900 a second on a loaded machine. One
transaction now covers a step.

A mirror that started on an empty disk answered 404 until it had asked the builders for a blob, so installs failed for about 9 s. It now
answers 202 from the start of the replay.

Each upload waited for the table's one writer on a thread of its own. On a slow disk that made 512 threads, so at most 24 now wait.

## Result

`benchmarks/mirror_faults.py` on 11 machines, one run. Each fault hit all three mirrors at once.

| Fault | Outputs lost | Healthy again after | Rebuilds | Slowest release (usually 1.6 s) |
|---|---|---|---|---|
| Power loss | no empty file | 2.0 s from the restart | not counted apart | 14 s, of which 10 s without mirrors |
| Empty disks at a restart | about 10,000 | 56 s | 1,067, with the row above | 12.8 s |
| Disks emptied during the run, the builders' too | about 18,000 | 172 s | 17,642 | 34.6 s |

An output that a reader has requested is rebuilt after 5 s, even if it waits in a builder's queue of uploads. All 26,733 outputs ended with
three copies, and installs failed only while no mirror ran.

## The exact rules of a handover

[Blobs](../docs/blobs.md#changing-the-mirrors) gives the procedure. In release 0.2.0, a mirror copies its share from the
listed mirrors and from the last 64 that were removed.

A mirror may lack a command's output of its share only while two of the other holders store it. It checks that after
each start and every hour, and copies the output otherwise. A check that a holder did not answer is repeated when it
answers. With a new disk or `url`, without `blobs.redb`, after an upgrade and after a change of mirrors, it fails
`/health` until the check is complete, and names the mirrors that it waits for. There is no timeout, except that a
silent mirror is awaited for only 60 s on account of a variant or a failure log, which may never have been uploaded.
Such a blob is still copied if that mirror answers later. If more holders lack an output than must copy it, the
placement order selects among them, and none lets its disk space become low. After 10 s without progress any holder with
space copies it, and after 90 s every holder does. A mirror whose `url` is not in the charter takes part in those two
steps for every output.

A mirror does not wait for a silent removed mirror once all mirrors of a later list, or another current holder of the
blob, have completed their handovers. Nor does it wait for one that was removed under 4ae497b or an earlier version.

## The exact rules of repair

**Stored blobs.** A file is verified and synced before it gets its name, so a power loss leaves it whole or absent. The
table `blobs.redb` holds its size and change time. It counts as stored only while both are unchanged; any other file is
hashed first. Each row has a checksum, every page is verified at each start and each read, and a damaged table is
replaced. The table and `state.redb`, the log's state, can be deleted: the mirror derives them again from its files.

**Repair.** A mirror finds damage in four ways, and `hearth fsck` checks a whole directory, also while the node runs. It
finds missing blobs in a temporary copy of `blobs.redb`, or from the evidence if there is neither that nor `state.redb`,
so it also reports those that the mirror is still copying or that every mirror has lost. An evicted output that has only
been requested is not missing.

| Check | Finds | When |
|---|---|---|
| Scan of the files' metadata | deleted, truncated and rewritten files | 1,000 files, a uniform sample, at least every 2 s and within 5% of a core. After a start, a change of mirrors or any damage, all files without a pause. |
| `has-blobs` and `blob-states` | the same | for each id in a request |
| Frame checksums | damage that leaves the metadata unchanged | before a frame is served |
| Scrubber | the same | at `scrub_bytes_per_second` |

For a damaged blob, the mirror asks the other mirrors, removed ones too, and the log's replicas for a source. After half
a second it lists the blob for the builders that signed it. While another mirror claims to be receiving an output, it
waits 10 s plus 1 s for each MiB. The claim expires 45 s later, for a variant too, unless one of those builders sends
notices that it is uploading. If none offers an output for 5 s, it lists it as lost, and the scheduler has it built
again. The wait is 15 s while another holder does not answer, except for an evicted output. It restarts if the mirror
itself stalls for 3 s in its first minute. While builders are restoring other blobs, that wait extends to 2 minutes for
an output that no reader has requested. While this or another mirror answers 429, it extends to 1 minute, and without a
limit while this mirror refuses uploads of that output. A `GET` answers 202 meanwhile. While another holder does not
answer, an output is listed only if it is new, or a reader, a scheduler or a query about a latest release needs it. The
concurrent copies are [divided among their sources](slow-peers.md). Up to 16 newly bound outputs of at most 64 KiB
share one copy.

`/health` also fails while a mirror checks its files after a start. Outputs that every mirror has lost stop failing it
once none has been lost or restored for a minute, but `hearth_mirror_lost_outputs` still counts them.
