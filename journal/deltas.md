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

## Results

On 32 Debian security updates (221 MB of archives), deltas take 10.99 of 76.80 MB: 14.3%, with a median of 11.9%. That
missed the goal of an eighth, until [patches](#patches). Computing them costs 53 CPU-s/GB, once. On four of their executables, zstd level 12 saved
another 4%, and its optimal parser 9% for 8 times the CPU time. A minimum match of 4 bytes was 3% worse. Level 9 stayed.

## Patches

The 14.3% above was nearly all in executables, where a fix shifts addresses and so ends zstd's exact matches every few dozen bytes.
bsdiff's approximate copies handle that. Its cost is the suffix array, so we kept its scan and replaced the array by hash chains of
8-byte seeds at every fourth offset. The same 32 updates, with the encoder alone, one run each at a load of about 100:

| Encoding of a frame | Share of the whole bytes | CPU-s for 221 MB, with about 1.5 for the setup |
|---|---|---|
| zstd with the blocks as its prefix (before) | 14.29% | 9.1 |
| Copies, with one difference for each copied byte, as in bsdiff | 10.95% | 9.6 |
| Only nonzero differences, interleaved with their gaps | 10.15% | 8.6 |
| Gaps and differences in separate sections | 9.91% | 9.6 |
| The same with every offset as a seed; with zstd level 15 | 9.76%; 9.33% | 17.4; 11.2 |
| **Separate sections, and the blocks as the prefix of the literals** | 9.57% | 12.4 |

Without the prefix, `apt` was 16% larger than before. With it, none of the 32 is larger. The prefix is skipped when there are almost
no literals, which is the usual frame of a large output. `hearth-bench upgrade` then gave 7.38 of 76.80 MB (9.6%) against 10.99 MB. The
first downloads took 12.1 CPU-s against 9.6, and the cached ones 0.45 in both versions.

## Caching proxies

nginx with `proxy_cache` disabled deltas in two ways. Stored blobs had no `Vary`, so the request for the header filled the cache
and answered every later one. It also removes `Range` from the upstream request, and a 226 does not state its range. So the base is
now in every request, and the range is repeated in a header of its own. An upgrade of 40 MB behind it went from all bytes to 23 kB.

We rejected the base and the range in the URL, which would also pass a cache that ignores `Vary`: a server that lacks the base answers
with the whole blob, and the proxy would fetch and store that once for each range.

The 32 updates in one `hearth upgrade` behind that proxy, with the whole network on four cores of a loaded machine, took 35.0 to 38.0 of
76.8 MB with the reference commit. With the fixes above they took 7.4 to 13.9 MB, and 7.4 MB on eight cores: one client asks for more frames at
once than a queue of 16 for each of two threads holds, and got the rest whole. With 40 for each thread, three runs took 7.42 MB (9.7%).

## Fast links

The first upgrade of a 1 GB output on loopback took six times a cold install, because it waited for the encoder. These were
considered, and only the last was built:

- A faster encoder cannot win on every mirror. It must at least decompress both blobs, and a cold install takes about a second.
- A server that never waits keeps any link full of stored frames, and a buffering proxy makes every link look fast.
- A budget for waiting is spent in vain on a fast link, which doubles the time.
- The receiver compares its own progress with a nominal rate of the encoder, and takes only cached deltas while it is ahead. On a
  slow link that costs one range of 8 MiB, so it starts at 128 MiB. The mirror pays for a fast receiver's whole download.

`hearth-bench upgrade` on a 1 GB file with an insertion every 5 MB, at a load of 40 to 150:

| | Whole, ms | First upgrade, ms | Its bytes |
|---|---|---|---|
| Before, one run | 990 | 12,382 | 5.7 MB |
| After, three runs | 1,618; 1,277; 1,340 | 1,442; 1,499; 1,409 | all 381 MB |

The second upgrade, which followed at once, also got no deltas, presumably because the base's index is built on one thread and was not
ready. The queue is short, so fast receivers fill the cache only over several downloads.

On an idle 8-core machine that ran both sides, alternating, before the queue grew to 40 frames for each thread:

| | Whole, ms | First upgrade, ms |
|---|---|---|
| Reference (3140615) | 869; 947; 988 | 9,625; 9,779; 9,228 |
| Now | 969; 835; 992 | 1,104; 881; 948 |

## Identical files

Debian's git programs, with a hard link for each built-in command, make an archive of 558 MB. Changing the archive
format would change blob ids, and frames that refer to earlier ones could not be verified or fetched in parallel.

So the server lists the frames that hold the first copies, and the receiver fetches those before the rest and uses them
as an ordinary base. The download fell from 287 to 9.4 MB. Hard links by themselves cut the client's directory to 24 MB.

A request never waits for the scan, because that would slow the first install of every large output. The cost is that a
mirror's first download of such a blob can be whole. On loopback with debug builds, the install that had the deltas
computed took 11.7 s against 5.3 s, so the gain is for links slower than the encoder.

## A rebuild

`hearth-bench generate deep --seed N --scale 0.02 --time-factor 0.003 --size-factor 0.01`, with `mirror_mbit_s` set to 5.
Each cell is the reference commit, then the version with deltas, which also has the new planner. One run each,
alternating, on a loaded machine, so the real times are rough. No run had a violation.

| Seed | `run`: egress, MB | `run`: p99, s | `simulate`: egress, MB | `simulate`: p99, s |
|---|---|---|---|---|
| 31 | 136; 35 | 139; 51 | 136; 39 | 54; 21 |
| 32 | 288; 117 | 125; 100 | 159; 85 | 77; 42 |
| 33 | 177; 107 | 85; 66 | n/a; 59 | n/a; 29 |

Real egress fell to 43% in total, short of the goal of a third. A machine has no base for a renamed package, or for one that
it never used. On two seeds real egress exceeds the simulator's; hedges at congested mirrors are the untested suspect.

## The 32 security updates

```sh
benchmarks/debian_updates.sh pairs apache2-bin apt bind9-libs bluez cups dovecot-core exim4-base libexpat1 libgs10 \
  git-lfs libc6 haproxy libarchive13 libgit2-1.5 libpng16-16 librsvg2-2 libxml2 zstd mutt nginx libssl3 openvpn \
  libpam-modules libperl5.36 php8.2-cgi libpoppler126 postgresql-client-15 libpython3.11-stdlib redis-tools \
  samba-libs util-linux xserver-xorg-core
```

## The exact rules

[Deltas](../docs/deltas.md) has the protocol. These are the edge cases and limits of release 0.2.0.

A builder finds its bases after a restart too. Mirrors and caches themselves download whole blobs. One blob may mix
deltas and stored frames from several sources.

| Event | Result |
|---|---|
| A delta is corrupt, truncated, oversized or made for another base | The source is reported as corrupt and ranked last. The remaining frames come whole, from that source if there is no other. |
| The receiver's base is damaged or missing | The remaining frames come whole, and no source is blamed. |
| Every source fails, as behind a proxy that rejects deltas | The retry names no base. |
| The server lacks the base, or the delta would not be smaller | It sends stored frames. |

### Large outputs on fast links

A server computes the deltas of one download at about 100 MB/s of archive, so a faster link gains no time by waiting for
them. For an output of 128 MiB or more, the receiver first asks only for deltas that the server has cached, and gets the
other frames whole. It waits for new deltas whenever it is more than 250 ms behind that rate. On a slow link that is
after the first 8 MiB. The server computes the skipped deltas in the background, as far as its queue allows, for later
receivers.

### Repeated frames

- A mirror or cache scans a blob of over 16 MiB in the background after its first request, one blob at a time. If up to
  64 frames hold content whose repeats make up a quarter of the stored size, it lists them in later responses. It
  remembers 16,384 blobs until it restarts.
- A receiver with no other base fetches those frames first, keeps them in memory, and gets the rest as deltas against
  them. A download that starts before the scan ends switches at its next range. While an install receives over 100 MB/s,
  it takes only the deltas that the server has cached.
- In a client's store, files of one fetched output that have at least 64 KiB and equal contents and modes are hard
  links. A build sees plain copies.

If a delta against the blob's own frames fails, the remaining frames come whole and no source is blamed.

### Resources

| Limit | Value |
|---|---|
| Smallest blob | 512 bytes. An install leaves blobs under 16 KiB in their batches, whole. |
| Largest base | 4 GiB |
| Server threads | half of the cores, from 1 to 16, with about 20 MiB each |
| Server queue | 40 frames for each thread. With a full queue, or after 2 s, the server sends the stored frame. |
| Cached deltas | a quarter of `memory_cache_bytes`, in addition to it. Concurrent requests share one computation. |
| Cached indexes of bases | 128 MiB. A mirror frees both caches within a minute of the last request for a delta. |
| Receiver | 2 MiB of the base for each frame, read from the unpacked tree, and the list of that tree's files |
