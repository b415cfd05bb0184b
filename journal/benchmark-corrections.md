# The corrected benchmark

**Problem.** The benchmark at f65d1ca flattered the product in some places and punished it in others, and one full-scale
measurement took so long that most figures were single runs.

The reference commit is **3140615**: f65d1ca with the corrections below. Compare speed against it. It changes no behavior of
the product. The input cache gains two methods that only the benchmark calls.

| Omission | Correction |
|---|---|
| The input cache counted compressed bytes, but builders store unpacked trees | An output counts 2.9 times its size, and `--input-cache-gib` sets the disk |
| Polls, assignments and records were charged 100 times their share of a link | They are multiplied by the size factor. The proxies cannot tell a mirror's headers from its blobs, so those are still charged in full |
| Only packages with no dispute below them were timed | `all_p99_ms` and `all_p100_ms`. The `rebuild` phase lasts until every invalidated action is installable, so `run_count`, `mirror_egress_bytes` and `usage` cover more than before |
| Churn and background jobs lasted six times the bound of the scored actions, which is next to nothing for `uniform` | They follow the bound of all invalidated actions |
| The checkers asked `hearth-state` what was scheduled | `run` resolves the final revision from the bindings, checks each preimage against its id, and demands a verdict for each action that has a record. `faults` derives the scheduled actions from the entries and its own releases |
| `run` skipped the bytes of outputs that embed a local input | It tries each repeatable variant of those inputs |
| Every run built the whole collection first | `--save-setup`, `--restore-setup` and `--setup-file` |

## Restoring a setup

Forking the simulator after setup is simpler, but serves only one binary. A file with the log, the estimates and the caches
also serves a changed planner. Restoring it acts like a restart of the schedulers and reseeds the noise, so its figures differ
from those of an uninterrupted run as another seed's would. They are the same for every restoration.

## The reference's figures

`simulate` of `deep` at scale 1, in seconds, for seeds 41, 42 and 43. The default cache of 20 GiB is too small for the closures
once outputs count unpacked, which is the collapse on home links.

| Links | Cache | p99 | `all_p99` | Mirror egress |
|---|---|---|---|---|
| Unlimited | 20 GiB | 450, 429, 417 | 762, 733, 743 | |
| Unlimited | 60 GiB | 534, 435, 423 | 782, 734, 740 | |
| Real | 20 GiB | 5,895, 3,781, 4,291 | 10,296, 7,131, 7,759 | 805, 558, 612 GB |
| Real | 60 GiB | 1,105, 1,163, 1,060 | 1,907, 1,873, 1,813 | 153, 143, 139 GB |

With volunteers' caches, at 22aaabf, `all_p99` on real links was 679, 654 and 654 s at 20 GiB, and 623, 623 and 624 s at 60 GiB.

A first real run with 72 hosts exceeded the limit of 20,000 file descriptors. With 288 hosts it did not.

The second reached its checker. For its seed the simulator had predicted an `all_p99` of 623 s, and it measured 651 s. Its `rebuild` phase
ended after 1,274 s, although `all_p100` was 1,871 s, so its egress leaves out the last few actions. Why the phase ended was not examined.

A third run had the planner of a01d295, with [the changes to the tail](tail.md). Against the second, `all_p99` fell from 651 to 535 s and
`all_p100` from 1,871 to 1,397 s. The scored p99 rose from 412 to 501 s, and 90% of the demand from 252 to 326 s. The simulator had predicted
510, 1,373, 478 and 303 s.
