# Builders that are starved of CPU demote healthy caches

**Found** in [full-scale runs](../../append-retries.md#early-probes-of-demoted-caches), where backed-up downloads also doubled a builder's memory.

**Cause.** A request to a cache has a timeout of 1 s, which also runs while the builder does not.

**Failed attempt.** A timeout demoted no cache if the builder's own timers had been late for a quarter of the request. Both versions ran side by side, with
`deep --seed 52 --time-factor 0.02 --scale 0.12 --cache-share 0.3`, the mirrors on one core and all else on two. Other work shared those cores, so the figures are rough.

| Log entries after 187 s | Unchanged | With the attempt |
|---|---|---|
| First pair | 23,870 | 12,024 |
| Second pair, with the cores swapped | 10,014 | 3,320 |

Early probes had the same effect at full scale. These caches share the starved hosts, where avoiding them helps. The attempt was not kept, and the memory was not investigated.

**Test.** `a_reader_that_is_starved_of_cpu_demotes_no_cache` failed without the fix below. Its pauses first raced with the request, and it passed in 28 of 120 runs. It now pauses inside the request.

**Fix.** The timeout now runs in four steps, and a step counts for no more than its nominal length. So a pause of any length uses a quarter of it, while a cache that
is silent for a running builder is still left and demoted. The experiment with starved hosts was not repeated.
