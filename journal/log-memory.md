# A replica's memory

## Problem

In a 30-minute soak a replica grew from 273 to 608 MiB while the log reached 3.7 million entries
([crowd.md](crowd.md)). Nothing said where it would stop.

## Profile

heaptrack on one replica, built with the system allocator, after 3.4 million records. The peak heap was 336 MB.

| Allocation site | MB |
|---|---|
| redb's page cache | 237 |
| Growing vectors, of which 41 MB under one call stack were commands in the Raft log's cache, whose limit is 32 MiB | 77 |
| Changed rows and their maps | 8 |
| HTTP buffers | 7 |

It was no leak. redb keeps every page that it writes, and its limit of 512 MiB is reached only near 8 million records. The
Raft log's cache counted a command's length, and held its capacity.

## Changes

| Change | Gain | Source |
|---|---|---|
| redb's cache from 512 to 16 MiB; the kernel caches the rest | 496 MiB | the limits |
| A cached command has no spare capacity | up to 32 MiB on the leader | computed |
| One index entry per 256 KiB of the Raft log instead of 8 bytes per command | 170 MB a day at 250 commands/s; this one had no limit | computed |
| A start streams the segments instead of reading eight and copying their commands | up to 1 GiB at start | computed |
| Limits of 64 MiB instead of 256 MiB for changed rows, and 4,096 instead of 65,536 cached schedules | lower worst case only | the limits |

They were measured together, with one replica on tmpfs, one run each, on a 32-core machine at a load of 40 to 140. Memory is
`RssAnon`.

| Entries, millions, at 20,000 records/s | 0.4 | 0.9 | 1.4 | 1.9 | 2.4 | 2.9 | 3.5 |
|---|---|---|---|---|---|---|---|
| Before, MiB | 245 | 338 | 374 | 399 | 414 | 432 | 456 |
| After, MiB | 278 | 310 | 319 | 346 | 302 | 267 | 283 |

| 8 million records at full speed | Memory | Records/s | CPU per record | Lookup p99 |
|---|---|---|---|---|
| Before | 1,047 MB | 42,100 | 29 µs | 1.5 ms |
| After | 374 MB | 43,900 | 29 µs | 7.6 ms |

The lookup tail may be the machine's load, and was not repeated. Under these loads the process holds about 200 MiB more than the
caches account for. The profile's resident size was also twice its heap, so the likely cause is free memory in the allocator's
per-thread pages. It does not grow with the log.

## What a replica holds

Beside the requests in progress, a replica of release 0.2.0 has these caches:

| Cache | Limit |
|---|---|
| Pages of `rows.redb`; the kernel caches the others | 16 MiB |
| Bloom filters and block lists of the runs | 32 MiB |
| Blocks of leaves, and hash tiles | 16 and 2 MiB |
| The end of the Raft log | 8 MiB, and the commands that are not durable yet |
| Changed rows | those of two snapshots: 16 MiB each, or 64 MiB if the disk falls behind |
| Blobs | 32 MiB |
| Decoded packages | 64 MiB |
| Decoded actions | 24 MiB |
| The signatures of the last 131,072 leaves, for bindings | 8 MiB |
| Draw rules | 1,024 |

| What still grows | Cost, computed |
|---|---|
| The Raft log's sparse index | 40 bytes per 4 MiB: 0.002 bytes per record |
| The runs' lists of partitions | 72 bytes per 512 KiB of rows: 0.03 bytes per record |
| Builder keys | 100 to 200 bytes each |
| Amendments and roster changes | one copy of the charter, or 80 bytes and the replaced operators, each |
| Derivations of live releases that are unfinished, failed or blocked | about 1 kB each |
| The difference of a pending release | about 450 bytes for each changed package or dependent |
| The list of blobs | 32 bytes per blob, and as much for each comparison in progress |
