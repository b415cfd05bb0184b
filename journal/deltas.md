# Deltas

**Problem.** With real links, the mirrors' egress of about 200 GB limits a whole rebuild
([the reference](reference-benchmark.md)). A rebuild changes about 12% of an output, yet builders and clients downloaded
all of it.

## The encoding

An earlier study on 82 real pairs, outside Hearth, gave these sizes as percentages of the whole download.

| Scheme | Conda rebuilds | Debian security updates | Encoding, CPU-s/GB |
|---|---|---|---|
| Deduplication of files | 80 | 67 | 5 |
| Content-defined chunks of 8 KiB | 49 | 44 | 7 |
| zstd level 9 with the whole base as its prefix | 16 | 9 | 17 |
| **The same for each frame, with 2 MiB of the base** | 15 | 8 | 58 |
| bsdiff | 14 | 3 | 626 |

A delta for each frame keeps the invariant that no unverified byte is written, bounds memory on both sides, and fits the
existing race between sources. bsdiff is smaller but too slow to compute on request.

The base's blocks are chosen by content, not by offset: a rolling hash samples about one position in 256 of both, and the
32 blocks with the most common samples become the prefix. So a file that moves within the archive still matches.

## The protocol

The rejected options were estimated, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where deltas come from | computed on request, and cached in memory | static files, which static hosts could serve, but which cover only the previous version, add an eighth to storage, and need their own placement, repair and eviction |
| The request | a header on the ordinary `GET`, so other servers cost no extra round trip | a route of its own, which needs a second implementation of hedging and resuming |
| Overload | the server sends the stored frame | an error or a long queue, which causes retries and hedges |
| The receiver's base | read in place, through an index of the tree's files, and hashed only after a failure | a temporary NAR, which writes the whole base again |
