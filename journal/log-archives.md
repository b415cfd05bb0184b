# A log that is never read as a whole

## Problem

At 6 million records a replica took 883 bytes for each (Raft 205, leaves 264, hashes and offsets 49, rows 365), and a cold restart 16.5 s,
because it verified every Raft segment and every page of redb. Both were linear. Each snapshot of the rows rewrote a page for every changed
key, so the bytes written for a record rose from 2.8 to 6.5 kB.

## Decision

`raft/` stays the only source of truth, and stays whole. Everything old becomes immutable and compressed, is checked when it is read, and is
scrubbed daily.

| Change | Bytes for each record, before | After | At a start |
|---|---|---|---|
| A committed segment becomes an archive with a summary | 205 | 99 at 2 million; 130 with level 3 | only the summaries, and the last segment |
| redb keeps 16 MiB of rows, and the others move to sorted runs | 365 | 134 | redb, and each run's list of partitions |
| Leaves in compressed blocks of 64 | 264 | 210 | the last tile |
| No offset for each leaf, and no stored hashes of level 0 | 49 | 0.3 | |

The rows and leaves are from one replica at 6 million records (`hearth-bench log --batch-length 64`, tmpfs). The benchmark shuffles records within 50,000,
so those of one action are not adjacent. The runs alone cut the bytes written in the second million records from 4.9 to 1.2 kB for each, at the same CPU
time (75 s a million). In the sixth million it was still 1.2 kB and 69 s.

An archive's compression depends on the hash table, not on the level. On one segment of 64 MiB:

| Zstandard | Blocks of 4 MiB | 8 MiB | 16 MiB | MB/s, under load |
|---|---|---|---|---|
| Level 3 | 1.59 | 1.62 | 1.63 | 135 |
| Level 1 with 2^22 hash slots (chosen, at 8 MiB) | 1.92 | 2.09 | 2.19 | 60 to 90 |
| Level 5 with as many | 1.92 | 2.09 | 2.19 | 30 |

A read decodes from the start of a block, which is why the blocks are not larger.

## Why a lazy check is safe

Only committed entries are archived, and a start still checks each archive's length and summary, so a missing or truncated one counts as a lost disk as before.
A replica with an unnoticed flipped bit can vote and lead. It cannot send a wrong entry, because every frame has its checksum, and no election overwrites a committed one.
That was already the state of a replica whose disk decayed after its start, and then nothing looked until the next one.

A damaged archive is copied from a peer in place. Truncating there, as for a segment, would copy years of log for one bit, and flips in different
archives of three replicas would be a lost majority. The first version still truncated if no peer answered at that moment. It now waits, and truncates only if all say that they lack it.

The first version also archived at once after an upgrade, and removed any archive that had a segment beside it. A rollback to the previous release then created an
empty segment, and the next upgrade deleted the only copy. Now nothing is archived before the rules' version 3, the vote file's version stops that release, and both files are compared.

With the index's files evicted from the page cache every second, on a disk and at a load of 140 to 350, runs sustained 11,400 and then 9,400 records/s in the first two millions.
redb alone gave 9,400 in the first, and timed out in the second. That load leaves the rate beyond memory unmeasured.

## Options that were rejected

| Option | Why not |
|---|---|
| Drop the Raft segments that the leaves cover | It saves the archives' quarter. The leaves would become a second source of truth, with a second form of recovery, of an epoch's base, of `fsck` and of each index rebuild, and a lagging follower would need openraft's snapshots. Compression reaches the target without any of them |
| Store a leaf as a reference into the Raft log | Every tile would decode 8 MiB blocks, and the auditor has no Raft log |
| Runs only, without redb | Operators delete `state.redb`, and old files must open. redb is also a ready commit point for the list of runs, and absorbs the small commits of an idle log |
| Archives in an object store | Every reader of the Raft log would gain a remote state, for a quarter of the bytes. Backups put them there |
| Leaves in blocks of 256 KiB | 1.30 against 1.26 at 16 KiB, for 16 times the work of reading one leaf |

A tombstone is dropped as soon as no older run holds its key. Otherwise listing the open actions at a start would read one for every action since the last full merge.

## Edge cases of backups and the blob store

[A long history](../docs/history.md#backups) gives the procedures. These are the details in release 0.2.0.

- A backup waits up to 10 s for the entries that were durable at its start to be saved as committed.
- It uploads absent and corrupt files first. If it fails, it writes no manifest, so earlier backups stay the newest.
- It gives a running replica 90 s to copy a missing blob from a peer. It first removes a corrupt one from that
  replica's disk, as the daily scrub would. It changes no stopped replica.
- Each backup has its own copy of the last segment, of up to 64 MiB. A backup of an older disk spoils no other.
- `restore` verifies each blob on the disk or in the replica's blob store.
- A replica saves the header of each offloaded blob under `offloaded/`. It starts to offload after the `Rules` leaf that
  ends a rollback. Raft archives always stay on the disk.

| Event | Result |
|---|---|
| The store is down | Its blobs get 202 or 429 from this replica, and new ones stay on the disk. Replicas restart and recover, and copy those blobs later. |
| The store is unmounted, empty or another one | It lacks the object `blob-store`, so it counts as down. If it is lost, stop the replica and delete `offloaded/` to copy its blobs from the peers. |
| An object is missing or corrupt | A request finds either. A listing at the start and daily finds a missing one, and each object is verified every 30 days. The blob is then copied from a peer. |
| A new package uses an offloaded source | The replica counts toward the majority only if its store confirms the object at that moment, or the publisher uploads the source again. |
| The replica's disk is lost | It verifies the store's objects, and copies only the other blobs from its peers. |
| `blob_store` is removed, or its directory does not exist | The replica refuses to start. Without the setting, delete `offloaded/` to copy those blobs from its peers. |
