# Mirrors that refused downloads on an idle link

**Problem.** On real processes, release 0.2.0 needed 143 to 154 s for the p99 of all actions, and c4c34014 111 to 131 s. The simulator, which has no
admission, showed a gain. The workload here is `generate deep --scale 0.15 --time-factor 0.02 --seed 270110305`, run with `--input-cache-gib 60`.

## Finding the cause

Both releases generate the same packages, fleet and events. A temporary build then logged each request to a cache, each fall-back to a mirror with
its reason, each upload and each append. One run on a loaded machine:

| | First 40 s | Until 111 s |
|---|---|---|
| A cache's fill from a mirror: p50; p99 | 44; 621 ms | 137; 7,627 ms |
| Requests that a cache held until their timeout | 8 | 2,825 |
| Caches of 13 that a cache had demoted, p90. Three were faulty | 3 | 9 |
| A run's fetch, summed over the fleet | 2,178 s | 12,603 s |
| Uploads; appends, at p99 | 481; 187 ms | 559; 201 ms |

Only downloads from mirrors had become slow. The mirrors' metrics showed 39,592 refusals, at 3 to 5 MB/s on links of 62 MB/s.

[Admission](congested-mirrors.md) called a connection slow below 256 KiB in a second, which every reader of small blobs is. It also counted each response
for at least 50 ms. So a steady 100 small requests a second looked like a full link, and the limit fell to four. A refused cache waited for `Retry-After`,
its readers demoted it, and the next cache filled from a mirror too, which tripled the egress. The tests of admission had only large responses.

**Wrong guesses.** [Small inputs from mirrors](volunteer-caches.md#small-inputs-from-a-mirror), whose removal made it worse. Shared downloads, the
majority of attestations and the benchmark's proxy were suspected too. None needed a change.

## Options

| Option | Verdict |
|---|---|
| Delete admission | An install beside 200 builders takes over 200 s again |
| Exempt small responses | Not built. A request only claims its size, and the real size costs the work that a refusal saves |
| A connection is slow only if it has unacknowledged bytes at an end of the second, and completes no request in it | No refusal in that workload. But responses of up to 0.75 s then raised the limit on a really full link |
| Two thresholds: a limit begins when slow connections carry 75% of the bytes, and rises only below 40% | Back-to-back responses of 0.6 s still raised it |
| Also, only three requests in the second keep a connection from being slow (chosen) | Installs are as fast as before |

| `mirror/full_link_starves_installs`, four runs of a debug build on a loaded machine | Install | Builders' share of the link |
|---|---|---|
| 0.2.0 | 6.0 to 7.2 s | 96 to 98% |
| One threshold | 11.9 to 20.0 s | 96 to 97% |
| Two thresholds | 9.1 to 12.0 s | 97% or more |
| Also three requests | 4.0 to 7.7 s | 95 to 99% |

## Result

Three rounds on 32 otherwise idle cores. Each ran the three versions at once, from saved setups, with one threshold. No run had a violation.

| | c4c34014 | Repaired admission | Also the two changes below |
|---|---|---|---|
| p50, s | 53.9, 55.2, 50.3 | 49.2, 43.8, 48.2 | 48.0, 41.6, 53.8 |
| p99 of all actions, s | 125.3, 128.1, 125.9 | 128.5, 123.9, 119.3 | 121.8, 122.0, 125.0 |
| 90% of the demand, s | 79.6, 72.9, 75.2 | 75.9, 81.2, 79.1 | 76.5, 70.1, 75.6 |
| Mirror egress, MiB | 110, 110, 104 | 118, 112, 117 | 106, 106, 108 |
| CPU time for each run, ms | 21.7, 21.2, 20.9 | 20.8, 19.5, 20.4 | 20.1, 19.2, 19.9 |
| Fetches, summed over the fleet, s | | 7,578, 3,749, 6,929 | 7,209, 2,662, 6,145 |

The regression is gone, and the gain over c4c34014 is within the noise. The two changes were measured only together:

- A cache fills from the mirror that received the upload, since the others often still lack a new output.
- A held request discards no connections. A cache's hold of 250 ms equalled the hedge delay, so it counted as a stall. The measured build skipped
  the report of the stall. The committed one judges progress only at the stall timeout.

The chosen rule ran only on a machine with a load of over 100. The mirrors refused no download in one run of this workload (132.6 s, 106 MiB), and none
in three of `noop --scale 0.2 --unlimited-links` with `--policy three`, on which 0.2.0 had stalled.

## What is left

Fetches took 3.0 and 8.1% of the slots' time in the two rounds whose account was read, the latter while the virtual machine waited for its host. In the
better round, up to half of that was the timeout of 1 s at an offline or stalling cache, which the time factor makes 50 times too long. A faster data
plane can therefore gain about 3% here. The builders' hosts have a flat profile: 33% in the kernel, about 6% in the allocator, and no function above 4%.

Slow readers still begin a limit, because only a probe tells their links from the mirror's. While they carry over 40% of the bytes, builders may be held
to one response in 50 ms. Their blobs end that once they carry more, but very small ones never do. This is computed, and was not observed.

## Alternating runs afterwards

[The figures of 0.2.0](figures-of-0.2.0.md#a-smaller-rebuild) have three alternating runs on a new seed. Their candidate was 6ea7141c with 32251cfc and with 8ca03683, a change of the caches' eviction that was
reverted later. p99 is 0.94 times that of c4c34014 by the medians, and the CPU time 0.82 times. p100 and the demand show no gain there, and the scored actions' p99 was 72.4, 63.9 and 70.4 s against 69.6, 66.8 and 64.8 s.
