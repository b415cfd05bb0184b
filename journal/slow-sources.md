# Slow sources

**Problem.** Every path took "slow" or "busy" for "failed", and answered with more traffic. So a pause of a few seconds, or a burst, started a collapse that outlasted it.
The scripts below showed it for builders' downloads, fills, uploads and bundles.

**Rule.** A source that is slow, or answers 202 or 429, has not failed. It is raced only within a budget for duplicates, and every wait for it has a bound that only verified bytes restart.
Work that others wait for goes first, and small requests have their own space.

| Path | Budget for duplicates | Bound |
|---|---|---|
| A builder's inputs | none to the mirrors while a cache defers | 24 s plus 1 s for each MB since its last verified blob |
| A cache's fills | one fill at a time from a mirror, of those that another cache should make | the same |
| Uploads | an eighth of an operator's verified bytes, up to 1 MiB. It may be overdrawn once, and a race that it wins is refunded | 3 s of silence, or 30 s for one part |
| Evidence | 32 KiB for each trailing response, doubled with each cancellation | the minimum rate, as before |
| An install's blobs | the hedges of [Fetching](fetch.md), as before | its windows, from the last verified frame of any blob |

The budgets share no code, because each is held by another party: the cache, the mirror and the client. Mirrors' copies are unchanged.

## Results

On 32 shared cores, at a load average of 70 to 190. The earlier figures are those of the checks that found the bugs.

| Script in tests/system/mirror | Before | After |
|---|---|---|
| slow_fills_send_builders_to_mirrors | unfinished after 90 s | 47 s, and the mirrors sent 1.6 copies. With warm caches it had taken 40 s and 1.4 |
| busy_caches_send_builders_to_mirrors | 46 to 79 copies | 2.4 copies |
| paused_mirrors_collapse_uploads | 7.5 bytes received for each stored | 1.3, as without the pause |
| hedged_bundles_collapse_links | no recovery in 100 s | all 71 installs of the last 30 s succeeded, with 110 MB sent for 103 MB used |
| crowd_on_full_links_is_refused | many refused | none of 50 |
| cache_sends_all_bundles_to_one_mirror | one full link | 66.8, 66.2 and 65.3 MB from the three mirrors |
| release_at_peak_refuses_installs | exit 4 | none of 340 failed |

The changes of one path were measured only together.

## Options that were not taken

- **Progress in the 202.** A cache could claim any progress, so the bound would still be needed. One duplicate fill tells a liar from a congested mirror without a change of the protocol.
- **Demoting a cache when the next one delivers quickly.** That was the earlier rule. The next cache fills from the first, so it is quickest just when the first has finished. A suspect is now asked for the same blob again.
- **One budget of takeovers for each mirror.** Two operators could exhaust it with their own uploads, and then withhold others' frames.
- **Keeping the fastest response of a race.** The rate over 32 KiB is noisy, and one lost packet would discard a megabyte. A response is cancelled only for one that also has more bytes.
  A search reads all responses, because it compares them.
- **Refusing an install whose rate has fallen.** See [its bug](bugs/mirror/bad_sources_delay_refusal.md).

## Wrong guesses

The first version waited for every 429. But a cache also sends it when an operator's credit, the monthly limit or the disk forbids a fill, and with one such cache
mirror/cache_fills_exceed_monthly_limit took 113 s. That answer now has `Retry-After: 60`, and ends the attempt. A cache of an earlier release still costs the whole wait.

The first race took a response of unknown length to be as long as its rival. A slow static host, or a liar without `Content-Length`, then always seemed about to finish, and
fast mirrors were cancelled for it. That was found by reading. Such responses are now compared by rate alone.

## Not done

- Mirrors did not yet refuse bundles or uploads on a full link. [Saturation](saturation.md) adds that.

[Overload of the caches](cache-overload.md) later changed the rows of a builder's inputs and of fills.

## The metric `blob_served_bytes`

It counted the whole range of a request. It now counts each frame that is passed to the connection, and still all of a blob of up to 1 MiB.

The journal's figures of a rebuild's egress did not use it. `mirror_egress_bytes` and `cache_egress_bytes` are counted by the benchmark's proxies as they forward the bytes, and by
the links of the simulator. No commit of crates/hearth-bench or benchmarks/ has named the metric. Its only reader is tests/system/mirror/full_mirror_downloads_without_end.py, so
the 1,193 to 2,820 MB that this script reported on a58d3112 are requested bytes, and too high for downloads that were abandoned. Figures that were sampled by hand during a run, such as the
megabytes a second of one mirror in [Where the time goes](where-time-goes.md), have no record of their source.
