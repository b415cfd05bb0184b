# The evidence files and the bundle assembler

Figures are from `cargo run --release -p hearth-evidence --example measure_evidence`: 60,000 packages, 903,551 leaves, 400
operators with 2,400 keys, threshold 11 and 12 witnesses for each action. It ran on 8 cores of a 32-core AMD EPYC whose
load average was 60 to 80, so repeats vary by a third.

## Problem

A mirror must publish 4,000 acceptances a second, which is about 50,000 leaves, within about 100 ms. A client must be able
to find any action in those files through a plain web server. An action's id depends on the outputs below it, so the
lookups for a graph come one layer at a time.

## Layouts

Only the last was built; the others were ruled out by arithmetic.

| Layout | Why not |
|---|---|
| One file for each action and object | 200,000 files and 0.8 GB of blocks for each mirror at this size, and 4,000 file creations a second |
| The C2SP tiles, plus an index | 5,000 scattered leaves touch nearly every entry bundle and level-0 tile: the whole log, about 200 MB |
| One pack for each release | 75 MB to install one package, and a release is not complete until its slowest build is |
| A hash table that is updated in place | a copy or a cache can catch it half-written |
| Append-only leaves, the tree at every fourth height, an LSM index, and range reads | chosen |

The newest index entries stay inside `head`, so a publication is a few appends and one rename. The writer takes 0.8 s for
the 903,551 leaves, and the full check at start-up 0.6 s. That check replaces every fsync.

We stored every fourth height instead of C2SP's every eighth, because a lone leaf then costs 512 bytes of hashes at the
lowest level instead of 8 kB.

## Results

| Actions | Bundle | Verify, CPU | Assemble and send, CPU | Again, from the cache | Static: requests, bytes | Bundle when verified before |
|---|---|---|---|---|---|---|
| 39 | 0.21 MB | 27 ms | 5.9 ms | 0.4 ms | 1,136, 0.8 MB | 0.08 MB |
| 1,513 | 2.5 MB | 0.29 s | 63 ms | 3.1 ms | 12,921, 10 MB | 0.47 MB |
| 5,002 | 7.1 MB | 0.76 s | 170 ms | 13 ms | 25,689, 27 MB | 1.2 MB |

- Signatures are sorted by key before they are split into batches, because a batch handles each distinct key once. The
  whole verification comes to 12 µs for each signature.
- 56 distinct bundles of 1,500 actions a second take 3.5 cores over all mirrors. We expected the Merkle proof to dominate.
  The profile is flat instead: page faults 17%, trie lookups 13%, SHA-256 8%, and nothing else above 5%. So we left the
  assembler alone and cached its responses, which makes a popular request 20 times cheaper.
- A cached bundle cannot simply be kept for a while: a `pending` one would hide a new acceptance. It outlives its
  checkpoint only if all its actions are bound and the `Control` index has not grown.
- Static sources miss the 8 MB that a Hearth mirror meets. Index buckets, trie nodes and the gaps between coalesced ranges
  make up the rest. Multi-range requests would cut the request count, and were not tried.
- A search walked the trie each time, in 140 to 230 ms. A cached listing takes 5 ms, and mirrors now load it in the
  background, because the first search of a release still took 0.3 to 0.7 s.

## Mistakes

- The client first stored accepted results for one policy only. A single `--policy three` erased them, and a source could
  then turn an accepted result into a pending one. They are now keyed by policy.
- A source's timeout first grew with every byte that it sent. One that stalled after 3 MB would have held the client for
  three minutes. Credit for speed is now capped at the present moment.
- The bundle's size limit did not bound its memory: a trie step is 1 byte encoded and 34 decoded, so 128 MiB could become
  4 GB. Review found it. The fuzzer could not, because its inputs end at 20 kB.

## Fuzzing

Eleven libFuzzer targets ran for 150 to 300 s each, 60 million inputs in all, and found no failure. A mutated bundle rarely
gets past the inclusion proof, so one target has the replicas sign the mutated leaves. It covered 6,978 edges, including
the writer and the assembler; the plain bundle target covered 4,610.

## Delay

`measure_follower` feeds a mirror 60,000 leaves a second (4,000 acceptances) for 20 s from a simulated log on loopback, on
4 cores at a load average of 100. Two runs gave the time from a checkpoint to its being served:

| p50 | p99 | Maximum |
|---|---|---|
| 10.8 ms | 22.7 ms | 116 ms |
| 9.7 ms | 21.4 ms | 52 ms |

The follower merges index runs between two publications, and the largest merge here is a million entries. Runs grow to four
million, so a longer log will see a rare delay of several times that maximum. Merging on another thread would remove it.

## The exact rules

[Evidence](../docs/evidence.md) specifies the files and the bundle. These are the details of release 0.2.0.

### Verifying the files

The files are a function of the log and are synced only in the background. A mirror that starts checks the head against
the ends of the files and serves at once. It then recomputes every hash and index entry in the background, and again
every 10 minutes (within 1% of a core), when a request finds damage, or when a file disappears. If anything differs but
the leaves match the head's checkpoint, it derives the other files from them again. Otherwise it does the same for
`synced-head`, and reads the rest from the log. While the leaves match neither head, or a file is unreadable, the mirror
fails `/health` and deletes nothing. It starts from an empty directory only once the log attests the latest head, and for
an unreadable file only if a new file is readable.

### Caches of a mirror

A mirror reads the latest release of up to eight channels into its caches in advance. It reuses a bundle for an equal
request for up to 5 s: under the same checkpoint always, and under a newer one if one binding proves each action in it
and no release, advisory, key or roster has changed.

### Timeouts and memory

| Limit | Value |
|---|---|
| Responses held at once | 16 MiB each, and 128 MiB more for all together |
| Sources asked at once | 1, doubling to 32 for each 250 ms in which none sends 64 KiB. A source that is overtaken by a request half as old is then asked last for blobs |
| Time for one source | until it is 15 s behind a rate of 16 KiB/s, or 3 s once another has given valid evidence |
| Time for a stalled source | 8 s for each 16 KiB, complete response or half of the rest of one. A source that is silent for 3 s gets one `HEAD /evidence/head`. If it answers that, as a mirror with a long queue does, this limit starts with its first byte |
| Caches in memory | bundles 256 MiB; recipes and trie nodes 128 MiB; search listings 384 MiB; index buckets 64 MiB, plus at most 1 byte for every 4 entries of each index that is read |
| Retries of one source | 4 within 13 s after a [transient status](../docs/http.md#retries), each on a new connection. With a network timeout, any transient failure is retried for that long |
| A negative answer without the log | the server is asked up to 8 more times within 1 s, on new connections, since it may balance over a mirror that is behind |
