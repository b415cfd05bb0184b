# Snapshots, backups and the blob store

## Problem

An empty scheduler took 179 s at 6 million records and a replica's index 226 s, because both replayed the log. A backup was a copy of the directory,
which looks like an intact disk when it is restored. Every replica held every source.

## Snapshots

The rows are a function of the applied commands, which `fsck` already relies on, but each replica's files differ. So a snapshot is the sorted sequence of
rows after one command, and knows nothing of their content. An empty command, which every release accepts, marks that point. Runs are immutable, so freezing them copies only the recent rows.

| Option | Why not |
|---|---|
| A snapshot every 2^20 leaves, on disk | It keeps merged runs for good, up to twice the rows, and hashes them although nobody joins |
| The joining node names a future size | Concurrent nodes would compete for the replicas' memory, and an idle log never reaches it |
| An incremental hash of the rows | Every write would first read the old row |
| Copy the runs' files | A false filter or block list would pass a hash of the rows. The receiver writes its own |
| Only the unfinished work | Which finished rows a scheduler needs later depends on future releases, so it would need attested reads of single rows |

The last is what a join in 60 s at 100 million records needs: the copy is linear in the rows, at about 130 stored bytes for each record.

A replica votes only with the whole Raft log, as before, so the recovery rules and their models are unchanged. A dashboard's own rows need only the final state of each action, so it fills them behind the snapshot.

At 2 million records an empty scheduler took 2.2 s and a replica 6.4 s, while a dashboard that still replayed took 57 s. The leader first shared its recent snapshot
without asking whether a majority still held it, so the second of two replaced replicas replayed.

## The mirror

A mirror's table of blobs could always be derived with the state ahead of it, because operators may delete that table. So a mirror imports the same snapshot as a
scheduler, and derives the table from its own leaves, reading the rows in parallel. A profile of the old replay also showed the repair queue, which received every
missing blob of the history. Those are now left to the scan, which has backpressure. The two changes were not timed separately.

| 1 million records, no blobs, alternating runs at a load of 125 to 310 | Time | CPU time | Heap |
|---|---|---|---|
| Snapshot | 42 s and 68 s | 39 s and 45 s | 0.18 GB |
| Replay | stopped after 171 s, at 89% | 178 s | 0.55 GB |

Its 490 MB take 4 s at 1 Gbit/s, so the target of 1.5 times that is missed. Of the 42 s, the leaves took 10, the snapshot 4 and the table 28. The table is written to redb by one thread.

The list for searches held every decoded package of a release at once, and now holds none. That did not bring a mirror under 1 GB: in one run of
`benchmarks/large_release.py` at a load of 200 to 300, its heap was 1.0 to 1.3 GB during the base release, and up to 1.8 GB before the run was stopped. The rest was not attributed.

## Backups

A backup has archives, blobs and the certificate, and no vote. The existing rule for an empty disk then applies to a restored one, so a restored majority waits for a
new epoch instead of silently forking. At first only committed entries were exported, which [lost acknowledged ones](bugs/log/backup_of_crashed_replica_omits_entries.md).

## The blob store

A stub with the blob's header stands for an object in the lists that replicas compare. Uploading at the append would have put the store on that path.

The first version trusted names. A review found seven bugs of that kind, each now a test in `tests/replica/blob_store.rs`:

| It trusted | Failure | Now |
|---|---|---|
| The count of blobs in a manifest, and the replica's own list | A backup that lacked a source restored with exit 0 | The archives say which blobs are needed, and the count is gone |
| A name in a listing | `restore` skipped a corrupt object, and later backups kept one | Every object is read and verified. A backup therefore reads all of its bytes |
| A 404 | An empty mount point made the replica delete every stub, and upload into it | A marker object must be present, and one function removes stubs |
| A stub | It counted toward a majority without its object, and a recovering peer waited for a blob that nobody could deliver | A replica describes a blob only if the store confirms it then |

A state "suspect" for stubs was the alternative to the marker. It needs a timeout, after which an unmounted store is again taken for a lost one.

`object_store`'s own client would have enabled HTTP/2 in `reqwest` for every role, so it sends through `HttpClient`.

## The exact rules

[A long history](../docs/history.md#snapshots) gives the steps of a join. These are the details in release 0.2.0.

A replica copies the whole Raft log and the blobs as without a snapshot, before it votes. So it can rebuild its index
alone, and `hearth fsck log` checks a copied index by a replay. A scheduler or a dashboard answers only after the copy.
A dashboard then reads the earlier entries in the background for its operators' pages, which say how far it has come. A
mirror first copies the leaves, and checks the snapshot's tree against them. It then derives its table of blobs from
every leaf, which only reads the copied rows.

A snapshot lasts 10 minutes plus the time of its download at 2 MB/s, and all requests in the first half of that share
it. It takes up to 100 MiB of memory, and keeps runs that are merged meanwhile on the disk. A restart ends it, and the
leader orders a new one if no majority holds it.

A scheduler or a dashboard that finds its state damaged rebuilds it from a snapshot or by a replay, without an exit.

## Joins and restarts at 2.5 million records

`benchmarks/log_length.sh DIRECTORY 2500000`: three replicas on a tmpfs and loopback, on a 32-core machine at a load of
about 120, in one run.

| At 2.5 million records | |
|---|---|
| Bytes for each record on a replica | 447: Raft 106, leaves 206, rows and hashes 135 |
| A follower's restart after SIGKILL, until `/health` | 2.4 to 3.8 s |
| An empty replica | 19.6 s |
| An empty scheduler; an empty dashboard | 6.0 s; 3.3 s |
| An empty mirror without blobs, at 1 million records and a load of 190 to 310 | 42 and 68 s, with under 200 MB of heap |

A join is linear in the history. A restart replays what the index had not saved, which took up to 6 s after a release of
90,000 packages at a load of 120 to 300. One without a leader also [listens for 3 s](../docs/recovery.md#forks).

## Joins and restarts at 10 million records

One run of `benchmarks/log_length.sh DIRECTORY 10000000` with the release build of a318260f. The replicas were on one virtual disk, and the mirror on a tmpfs.
All processes shared six cores of a 32-core machine with other work, at a load of 78 to 114 during the restarts and joins, and of up to 260 during the appends.
Memory was not limited, but the replica's files were dropped from the page cache before each restart.

| At 10 million records | Measured | Target |
|---|---|---|
| Bytes for each record on a replica | 421: Raft 99, leaves 206, rows and hashes 116 | 450 |
| A follower's restart after SIGKILL, until `/health` | 5.9, 3.8 and 3.9 s | 5 s: missed once |
| An empty scheduler; an empty dashboard | 8.9 s; 11.4 s | 60 s |
| An empty replica | 76.6 s | 1.5 times a copy of its 4.2 GB: missed. That takes 34 s at 1 Gbit/s, and took 6.0 s with `cp` and `sync` |
| An empty mirror without blobs | 1,028 s, with 0.68 GB of heap at the end | the same for its 4.5 GB: missed by far |
| Appends of the first and of the last million | 27,755 and 30,077 records/s | 90% of the first |

The eight millions between those ran at 12,258 to 31,036 records/s, and the slowest at the highest load. So the run shows no decline with the length, but cannot resolve 10%.
The first restart followed the appends directly. The mirror spent 241 s on the leaves, and the rest on the snapshot and its table of blobs. Neither join was profiled.
