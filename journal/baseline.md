# The baseline

Commit `9e44993` (tag `baseline`) is the first version of the whole main job. Its scheduler assigns runs first in, first
out in draw order, and dependents wait for acceptance. Nothing in it was made slow on purpose: the log already
group-commits and verifies in batches, and the client already fetches in parallel.

## First figures

These come from `f4e9268`, a few commits before the tag with the same scheduler, on a 32-core machine that was also
compiling (load 30 to 100). Treat the seconds as rough.

`hearth-bench generate deep --scale 0.25 --time-factor 0.005`: 100 operators, threshold 9, 10,000 invalidated actions of
which 2,312 are blocked.

| Policy | p99 | p100 | Builds per action | Forged and accepted | Violations |
|---|---|---|---|---|---|
| `default` | 62.6 s, 3.98x the bound | 286 s, 6.46x | 9.9 | 0 | 0 |
| `three` | 62.8 s, 4.92x | 129 s, 2.92x | 3.35 | 5 | 0 |

`noop` at scale 1 under `three`: 30.3 s, 3,975 runs/s and 331 CPU-seconds (builders 129, mirrors 84, log 71, schedulers
40, driver 7).

`hearth-bench install` on the 1.79 GB closure, 16 cores: 1,978 ms cold and 3,060 ms synced (Nix 2.26: 2,297 and 3,250),
3,803 ms with 50 ms per request, 3,985 ms with bad sources, and 2.8 GB of memory.

`hearth demo` took 8.1 s in a debug build.
