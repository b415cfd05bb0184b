# Which backup is restored, and what a failing store may affect

## Problem

An independent model-run check of a58d3112 found that `restore` could drop acknowledged entries that its location held, that `backup` could exit 0
without one, and that one hung or unreadable store stopped appends, recoveries, backups and restores. Each took missing information for an answer.

## Backups

**Invariant:** `restore` takes the log that Raft would elect, and a backup that lacks a durable entry fails.

- The saved committed position lags by up to 3 s, so it orders nothing. The order is the epoch, and then the ballot and index of the last entry, which
  are read from the tail's archive. A log must also hold the greatest position that any backup states as committed: a leader between that entry's term
  and the term that committed it can have a higher ballot without it.
- Only tails that reach beyond that position are read, so a location with years of backups costs one listing and a few archives.
- Two tails of equal length had one name, and the later backup replaced the earlier. A tail's manifest now also has a name with its ballot. The name
  without one stays, because a58d3112 checks it, and is no longer overwritten.
- A missing or corrupt `durable-count` means unknown, and the segments are scanned instead. A missing `committed` makes the whole log a tail, but only
  after a recovery: the partial base of a new epoch would otherwise outrank every complete backup.
- A backup with a corrupt tail still stores the valid prefix, which can hide no other backup, and then fails.

| Rejected | Why |
|---|---|
| The ballot at the start of the name | a58d3112 could restore no new backup, and old backups would still need their archives read |
| Reading the manifest before overwriting it | Replicas are backed up concurrently, and not every server has conditional writes |
| Skipping a candidate that cannot be read | It may hold the latest entries. `restore` fails and names the file |
| Listing again after the last name, to detect a truncated listing | A server without ListObjectsV2 ignores that offset too, and its short listings are valid. The response's `IsTruncated` is checked instead |

What remains: if a backup holds an acknowledged entry but no backup has the later leader's entry that committed it, a stale tail of an intermediate term
outranks it. The files equal those of a run in which that tail was acknowledged.

## Stores

**Invariant:** a store that hangs or fails affects only its own objects.

- A timeout ends a future, but not the `stat` below it. Each probe of a directory now holds one of 64 permits until its system call returns. A bucket
  needs none, because a cancelled request closes its connection, and a permit would outlast the outage. All other calls already had a fixed concurrency.
- A directory is opened at its first use. A start checks the path for at most 2 s, and fails only if it is absent or no directory and no blob has moved there.
- The probes of one request end before the peer's timeout. Unconfirmed blobs wait for the repair. Requests of 64 ids were rejected: with a hung store,
  65,536 ids would take 1,024 timeouts of 2 s.
- A replica counts an object whose read failed as no copy, keeps its stub, copies the blob from a peer and overwrites the object at the next eviction.
  Removing the stub was rejected: replicas that share a store would all forget the last copy for a day after a partial outage.
- `restore` must tell damage from an outage, because `--accept-missing-blobs` gives a blob up. An object is unreadable after three failed reads, between
  which it existed and the manifest was readable. `backup` needs no such proof, because it overwrites the object from a verified copy.

**Cost.** `restore` reads the last committed archive and each competing tail twice. A backup with a tail writes one more manifest. The backup of a stopped
replica no longer waits 10 s for a commit. Appends are unchanged.

**Tests.** `crash_backups.rs` in `crates/hearth-log/tests/replica` restores random sets of backups with lagging, missing and corrupt positions.
`crates/hearth-log/src/object_storage/tests.rs` wraps a store with errors, short bodies and hangs.
