# Tiers of tests, and cores for each script

**Problem.** CI refused two submissions for failures that did not repeat. It started 26 interop scripts at once, among them a model
checker with its compilation, and the timed fault tests, and then 24 system scripts at a time. Two apt scripts took 228 s there, and
take 114 s beside a load average of 100 to 200. A failure stopped the run, and the nodes' logs were deleted with their directories.

**Measurement.** `wait4` on a script's PID namespace gives its CPU time. The 240 scripts of CI used 5,335 s of CPU in 7,985 s,
from 0.1 to 1.7 cores each. So the number of scripts says little about the load.

| Option | Result |
|---|---|
| Admit scripts by their mean cores with headroom, longest first | Chosen. The table is measured, so nobody guesses |
| Pin each script with `taskset` | Rejected by reading: eight places in the product size a pool or an offer by the visible CPUs, so the workload would change |
| `cargo nextest` | Not adopted: the README's command is `cargo test --workspace`, CI must run that one, and there is no time for both |
| Retry a failure | Rejected: earlier intermittent failures were bugs of the product |

**Headroom.** The first whole run took 1,282 s on 32 cores: builds and lints 281 s, Rust tests 518 s, the system tier 359 s and the
timed tier 124 s. Its table came from an overloaded machine and understated the cores, so a factor of 2 still gave a load average of 130.
With that run's own times, a replay of the schedule gives the system tier 548 s at a factor of 2, 421 s at 1.5 and 359 s at 1.25.
The factor is 1.5: a minute costs less than a test that fails for lack of a core.

Open bugs are strict expected failures. Two of 32 scripts passed by chance in the first such run (`log/throttled_log_stops`,
`sandbox/go_timers_on_starved_cpu`). They declare that, and CI skips them, because they can confirm nothing.

## Races in set-up

`log/uncommitted_amendment_blocks_new_replica` needs an amendment on the leader's disk alone. It restarted both followers, and
submitted between their first answer and the end of their recovery, which deposes the leader. A late submission got 421.
Proxies now hold the replication. A first attempt matched the amendment's URL in the requests, which failed because they are encrypted.
The proxies now hold each request of at least the amendment's size.

`scheduler/builder_power_loss_loses_waived_variant` assumed that the builder's record is logged 5 s after the release is decided,
which other builders can do alone. It now waits for that record. This cause was found by reading; the failure was not reproduced.

## Failures that need a fast machine

Repeating a test under load does not find these. Both were bugs of the product.

`debian/export_serves_plain_apt` exported twice in one second, so the web server answered apt's `If-Modified-Since` with 304.
An export now gives `InRelease` a later modification time than its predecessor's. The script sets that time, and fails without the fix.

`a_follower_leaves_a_replica_that_answers_but_is_late` took over 60 s once. The follower asked another replica for its size
directly after a page, so it noticed a slow replica only if an entry arrived in that millisecond. Of 40 runs under load, 11 missed
one or two such checks and took 5 to 7 s. The follower now asks 100 ms later, and 40 of 40 took under 3.8 s.

## Unoptimized simulations

`tests/simulate` of `hearth-bench` took 147 s of the Rust tier, and `tests/workload` 41 s. With `opt-level = 1` for five crates in the
dev profile they took 78 s on eight threads and 16 s on six, one run each on a busy machine. The cost in compile time was not measured.
