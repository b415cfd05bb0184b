# Eleven full-scale runs at once

**Problem.** Every row of the main job had been simulated, and one had run on real processes. A run holds its machines for 30 to 50 minutes, of
which its setup takes 9 and its last 1% of actions 5 to 12, so their size decides how many rows can be measured.

## The size of a run

| Builder hosts | Result |
|---|---|
| 32 cores, 128 GB | Out of memory in the setup. Backed-up downloads doubled a builder's memory |
| 56 cores, 224 GB | The setup saturates them, and the rebuild uses about 36 cores. 60% is the kernel's networking, with about 14 requests to caches for each run |

The runs had five replicas of 2 cores, three schedulers and three mirrors of 3, and a driver of 3. Mirrors had 4 to 8 cores with faults, with the crowd,
without caches and with unlimited links. The run with 20 GiB had 88 host cores. Traffic passed through tunnels that use those cores.

## What happened

All runs began at adcb535, and most failed in their setup, whose builds are ten times shorter and so overload every role:

| Runs | Cause |
|---|---|
| Two stopped after a leader change | [retries of appends](append-retries.md) |
| Five slowed to a quarter, and the one at scale 2.5 stopped | [early probes of caches](append-retries.md#early-probes-of-demoted-caches) |
| `--embed-all` nearly stopped | [overloaded mirrors](upload-overload.md) |

Those with unlimited links and without caches went on. Six began again at 7c542e8, and one of them met the overloaded mirrors too. It was the plain
run of seed 52 with real links, so the runs with faults and with 20 GiB have no such run of their seed to compare with. Against unlimited links they take 24% and 27%
longer at p99. The mirrors of `uniform` were restarted once, 13 s before its rebuild began. `--embed-all` began again with 24f766c's changes.
No figure is of the final commit: two planner changes (a799380, 0b868ef) and the mirrors' change came later than most.

Seed 52 was chosen as the common one, and 54 over 53, because their simulated tails were short and so cheaper. The real p100 is therefore
no fair sample. A pilot of seed 61, before the planner's changes of d42b148, reached p99 near 515 s and still had five actions open after 1,240 s, behind a long
local build. It was stopped before its checker.

The reference ran three times from one restored setup of seed 61, beside that pilot and with mirrors of 7 cores. It had 8,143, 8,181 and 8,174 packages
after 306 to 308 s, where the pilot had 19,500.

## Two actions over the budget

The second run of `--embed-all` reached its checker with one violation: 4,002 propagated actions against a budget of 4,000. The run's log
was not kept. The simulator has the same fault in 1 of 30 seeds, of which 14 reached the budget:

```sh
hearth-bench generate uniform --irreducible --embed-all --scale 0.08 --seed 16 --output-directory workload
hearth-bench simulate workload      # 1,002 against 1,000
```

Reading the planner gives two causes:

- `update_derivation` withdraws a derivation's charge while an input is doubtful. Only `request_draw` charges it, so an action that already has its draw
  resumes without a charge.
- `predict_propagated_count` counts an open action as less than one while under half of the finished ones propagated. That is an estimate, and the
  documentation promises a bound.

Withdrawing only while `current.is_none()` gave exactly 1,000 in that seed and in ten others. It is not committed: it narrows 27cb70c, which fixed a stall,
and it misses both the second cause and a draw that is in flight when the charge is withdrawn.

## Not measured

- The row without caches. It had about 29,500 of 40,000 packages after 2,070 s and was adding 8 a second when it was stopped, before its checker.
- 25,000 builders in the simulator: both runs were stopped in their setup after 44 minutes, at 20 GB.
- A quarter of that on real processes needs over 200 cores for its hosts, by the figures above.
- Three runs of one row with the same conditions.

## Without caches, at a smaller scale

The full-scale run was stopped after 2,070 s while it still progressed, and the mirrors' links alone [need 2,350 s](local-work.md). Two runs of
`deep --seed 52 --cache-share 0` at c4c34014 looked for a stall, on real processes and six shared cores, with `--input-cache-gib 60`. `mirror_mbit_s` in
`fleet.json` was lowered from 200, to congest the mirrors.

| Scale | `mirror_mbit_s` | Mirror egress | Its time on the links | All: p99; p100 | Builds for each action | Violations |
|---|---|---|---|---|---|---|
| 0.1 | 20 | 1.6 GB | 208 s | 321 s; 462 s | 5.3 | 0 |
| 0.3 | 36 | 18.7 GB | 1,383 s | 1,423 s; 1,893 s | 12.1 | 0 |

Both finished. The second reached p99 within 3% of its links' time, and its last 320 s were the runs of one action. So no stall was found, but full scale is still not measured.

## On the idle machine

The figures of `noop`, `log`, `chain` and the cold install in [the earlier page](earlier-figures.md) are of adcb535. With `--host-count 28` in place of 7, `noop` gave 2,960 to 3,510 runs/s,
so the single-threaded hosts are not what limits it.
