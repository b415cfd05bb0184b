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

## The baseline against `6122ace`, alternately

The baseline here is `80c6f82`, which is the tag plus only the install benchmark. The two commits ran alternately, the
baseline first, three times each and without a warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Its host had other tenants. Both read the same files, generated once with `6122ace`'s generator. Every run exited 0.

```sh
cargo build --release -p hearth-bench -p hearth
target/release/hearth-bench generate noop --seed 9107 --output-directory noop
# Each run is these two commands:
target/release/hearth-bench run noop --policy three
target/release/hearth-bench install closure --scenario cold,delayed --client-cpus 16-31
```

`closure` is a synthetic Nix closure sampled from the files of `/usr` with seed 9107: 1,500 packages, 60,034 files and
1.79 GB, or 749 MB compressed.

### `noop` at scale 1 under `three`

| Run | Commit | `p100_ms` | `runs_per_second` | `run_count` | `violation_count` | CPU-seconds | `level_p50_ms` |
|---|---|---|---|---|---|---|---|
| 1 | `80c6f82` | 14,819 | 8,113 | 120,231 | 0 | 385 | |
| 2 | `6122ace` | 8,999 | 13,519 | 121,653 | 0 | 219 | 313 |
| 3 | `80c6f82` | 27,788 | 4,400 | 122,271 | 0 | 565 | |
| 4 | `6122ace` | 11,529 | 10,792 | 124,423 | 0 | 252 | 397 |
| 5 | `80c6f82` | 32,335 | 3,838 | 124,098 | 0 | 650 | |
| 6 | `6122ace` | 9,332 | 13,017 | 121,474 | 0 | 226 | 293 |

The median p100 fell from 27.8 s to 9.3 s, a factor of 3.0. The baseline's runs vary by a factor of 2.2, for a reason that
was not investigated; against its best run the factor is 1.6. In runs 3 and 4 the virtual CPUs waited 94 s and 134 s in total for
the host, over both commands, and in the others 17 to 28 s. `level_p50_ms` here is under full load, and the baseline does not
report it.

### `install`

Each time is the median of a run's three rounds.

| Run | Commit | `synced_wall_ms` | `delayed_synced_wall_ms` | `wall_ms` | `delayed_wall_ms` | `max_rss_bytes` |
|---|---|---|---|---|---|---|
| 1 | `80c6f82` | 2,152 | 2,747 | 1,210 | 1,862 | 2,622 MB |
| 2 | `6122ace` | 1,605 | 1,853 | 1,571 | 1,819 | 298 MB |
| 3 | `80c6f82` | 2,087 | 2,905 | 1,191 | 1,852 | 2,672 MB |
| 4 | `6122ace` | 1,489 | 1,708 | 1,085 | 1,480 | 305 MB |
| 5 | `80c6f82` | 2,185 | 2,903 | 1,211 | 1,890 | 2,947 MB |
| 6 | `6122ace` | 1,514 | 1,725 | 1,132 | 1,528 | 304 MB |

By the medians, a synced install is 1.42 times as fast, a delayed one 1.68 times, and memory is 8.8 times lower. The time
before the final flush shows no clear gain in the cold scenario, and run 2 is slower than every baseline run. The
benchmarks differ in one respect: `80c6f82` also publishes the 5,000 actions of the `graph` scenario, which are outside the
installed closure, and `6122ace` omits them unless that scenario runs.

## The baseline against `c66451c` on `deep`, alternately

The method and the hardware are those of the previous section, with `c66451c` and its generator. Every run exited 0.

```sh
target/release/hearth-bench generate deep --scale 0.25 --time-factor 0.002 --seed 9107 --output-directory deep
target/release/hearth-bench run deep --policy default
```

The workload has 625 machines and 10,000 invalidated actions, of which 7,324 are scored and 2,565 blocked. The time factor
is a 25th of the default, so that six runs fit in 15 minutes. Overhead therefore weighs more against the bound than it does
at the default. Scale 1 was not compared.

| Field | `80c6f82`, runs 1, 3, 5 | `c66451c`, runs 2, 4, 6 |
|---|---|---|
| `p99_ms` | 54,321; 60,552; 59,189 | 30,834; 23,659; 27,567 |
| `p99_bound_ratio` | 3.43; 3.83; 3.74 | 1.95; 1.50; 1.74 |
| `p100_ms` | 61,880; 68,531; 71,656 | 33,384; 28,937; 46,417 |
| `p100_bound_ratio` | 3.49; 3.87; 4.04 | 1.88; 1.63; 2.62 |
| `builds_per_accepted_action` | 9.86; 9.85; 9.88 | 10.03; 10.06; 10.33 |
| `forged_accepted_count` | 0; 0; 0 | 0; 0; 0 |
| `violation_count` | 0; 0; 0 | 0; 0; 0 |
| `background_start_p99_ms` | 60; 63; 53 | 78; 83; 82 |
| `background_accept_p99_ms` | 2,584; 1,693; 1,629 | 707; 1,530; 396 |
| `install_p99_ms` | 736; 733; 724 | 1,237; 1,281; 580 |
| CPU-seconds | 602; 679; 660 | 347; 314; 374 |

By the medians, p99 and p100 are both 2.1 times as fast, with 2% more builds per action. Two figures are worse: a background
job's first run starts about 20 ms later at p99, and `install_p99_ms`, from only 19 installs, is higher in two runs of three.
The causes were not investigated.
