# Command and endpoint times

## Problem

Two thirds of the 48 subcommands, and every endpoint but the dashboard's pages, had never been timed.

## Figures

`benchmarks/time_commands.py` at 6ea2ae7 on `deep` with new seeds (9151 at scale 0.005, and 9152). The devnet has five operators
and shares 8 cores of an AMD EPYC machine at a load of 50 to 110, with its files on tmpfs. The package has 103 or 2,602 actions in
its build graph. Times are medians of seven runs, or one run where marked *. At this load they vary by a factor of two.

| Command | 300 packages, ms | 60,000 packages, ms | Its CPU-ms |
|---|---|---|---|
| `publish` of everything * | 210 | 4,900 | 1,740 |
| `publish` of one change *; of none | 59; 41 | 648; 608 | 870; 950 |
| `build`, cold *; cached | 121; 29 | 1,540; 723 | 1,800; 1,110 |
| `install`, cold *; one more package *; no change | 100; 39; 42 | 734; 103; 52 | 480; 58; 45 |
| `upgrade` with one change *; with none | 63; 25 | 385; 91 | 138; 47 |
| `why`, cold *; again | 55; 48 | 310; 56 | 181; 54 |
| `challenge`; `audit`; `export` | 22; 38; 45 | 180; 144; 69 | 157; 70; 57 |
| `search` of everything; of a name | 16; 17 | 124; 28 | 82; 14 |
| `status`, `disputes` | 45 to 48 | 48 to 61 | 15 |
| `diff`, `logs` | 26 to 48 | 22 to 33 | 19 to 34 |
| `list`, `run`, `remove` *, `rollback` *, `gc`, `hash` | 12 to 33 | 24 to 63 | 20 to 47 |
| `gc` of the closure *; `fsck` of the store | 31; 20 | 97; 62 | 177; 109 |
| `init`, `completions`, `promote` *, `policy`, `key`, `roster`, `proposal`, `operator`, `network`, `replica`, `devnet status` | 5 to 70 | 8 to 48 | 5 to 17 |
| `audit --log` *; `fsck log` *; `fsck mirror` * | 147; 194; 81 | 4,760; 5,150; 1,140 | 8,200; 7,500; 2,200 |
| `demo` *; `devnet up` *; `devnet down` * | 6,100; 3,100; 170 | 5,000; 3,300; 5,700 | |

| Endpoint | 300 packages, ms | 60,000 packages, ms |
|---|---|---|
| Log: `/v1/records`; `/v1/has-objects`, for the whole closure | 6; 1 | 39; 7 |
| Log: `/v1/entries` (up to 4 MB); an entry tile (up to 9 MB) | 3; 1 | 13 to 23; 13 |
| Scheduler: `/v1/releases`, with or without a package | 2 | 24 to 28 |
| Mirror: `/v1/search` of everything; `/v1/has-blobs` | 1; 2 | 30; 14 |
| Mirror: `/v1/bundle`, repeated (the first took 55 to 124 ms in an earlier run) | 1 | 3 to 8 |
| Dashboard: the package list; a diff | 1; 10 | 37; 6 |
| Every other | under 7 | under 4 |

Requests that need a signature are timed only through their callers, which `benchmarks/endpoints.py` lists.

## What changed

The commands that a developer repeats were furthest from the work that they need. An install with nothing to do reads one
manifest and makes one request, yet took 50 CPU-ms. Its profile showed three costs.

| Change | Evidence |
|---|---|
| Ids are parsed and printed without branches | hexadecimal conversion was 17% of the samples of `list`; not timed by itself |
| A command starts at most 8 runtime workers | on 24 cores, 45 and 47 CPU-ms became 33 and 31; 4 workers gained no more |
| The store is checked during the request, and the manifest is not copied | about 25 of 100 ms in a profiled run were serial; not timed by itself |

Together, in seven alternating runs on 16 cores at a load of 80, with the 1,500-output closure on tmpfs:

| | Before | After |
|---|---|---|
| Install with nothing to do | 59 to 92 ms, median 65 | 39 to 64 ms, median 45 |
| Cold install | 1.74 to 2.54 s | 1.60 to 2.73 s |
| Its peak memory | 273 to 290 MB | 247 to 280 MB |

`hearth-bench install` agreed on memory in three pairs (293 to 306 MB against 264 to 269). Its times did not: one pair favored the
new client and two the old, while the load moved between 50 and 85.

## What did not change

- **A first `why` with 400 operators.** For 4,000 actions it took 0.26 s on 16 cores, and 0.92 s from a mirror that had just started.
  About 0.3 of its 0.6 CPU-seconds are signatures, at 8 µs each in batches, and the largest part of that is one square root for each.
  The rest is a flat profile, of which 100 ms are serial. An action's id depends on its inputs' outputs, so none can be skipped.
- **curve25519-dalek's AVX-512 backend** needs a compiler flag for the whole workspace. It took a single verification from 34 to
  21 µs, but a batch only from 8.1 to between 7.5 and 9.2. One codegen unit gained nothing.
- **Loading the collection** is about 0.9 CPU-s of every `publish` and `build`, for 17 MB of TOML. No function has over 6%. Only
  a cache of parsed files would remove it.

## The first measurement

`benchmarks/time_commands.py` showed `hearth status` at 282 ms, the worst read-only command. A report costs the scheduler
about 35 ms; the rest was a pause after each one, which keeps anonymous requests to a fifth of the state thread. A burst
allowance keeps that limit and gives 39 ms. The script also used to start while dependents of disputes were still being
built on the same cores, which made `audit` take 234 ms and a one-package `publish` 1.9 s. With an idle network they take
133 ms and 0.45 s. The two changes were not timed apart, and the two runs used different machines.

## The commands of 0.2.0

37 subcommands had been added without a time, so the script failed its own check.

### Commands and endpoints

`deep` with the seed 270110401 at scales 0.005 and 0.2, on 32 cores that other work kept at a load of about 40 during the small run and about 330 during
the large one. So the ratio of two columns is not the growth with size. The package has 102 or 1,162 actions in its build graph, the lock 30 or 1,200 entries
that the release does not cover, and the admission 7 or 241 requests. Scale 1 did not build within 25 minutes there.

| Command | 300 packages, ms | 12,000 packages, ms | Its CPU-ms |
|---|---|---|---|
| `once: demo` | 5,129 | 5,309 | 15,199 |
| `once: devnet up` | 4,834 | 5,070 | 101 |
| `once, everything: publish collection` | 189 | 1,233 | 672 |
| `once, everything: status --wait` | 4,044 | 159,636 | 738 |
| `no change: publish collection` | 69 | 420 | 513 |
| `init` | 7.0 | 12 | 7 |
| `once, cold: why NAME` | 34 | 217 | 113 |
| `once, cold: install NAME` | 48 | 450 | 270 |
| `no change: install NAME` | 20 | 55 | 33 |
| `once, one more package: install shell` | 35 | 92 | 62 |
| `list` | 7.5 | 35 | 14 |
| `list --all` | 7.5 | 27 | 17 |
| `list --generations` | 7.4 | 36 | 21 |
| `search` | 21 | 656 | 132 |
| `search PREFIX` | 16 | 61 | 18 |
| `policy explain` | 14 | 38 | 16 |
| `status` | 19 | 163 | 16 |
| `status NAME` | 19 | 545 | 17 |
| `why NAME` | 21 | 95 | 40 |
| `why disputed` | 20 | 44 | 19 |
| `disputes` | 46 | 1,855 | 25 |
| `diff disputed` | 39 | 64 | 32 |
| `logs logged` | 29 | 48 | 22 |
| `logs failed` | 29 | 48 | 19 |
| `export NAME` | 38 | 106 | 46 |
| `audit` | 48 | 215 | 76 |
| `fsck` | 15 | 106 | 74 |
| `run shell -c true` | 16 | 132 | 103 |
| `info NAME` | 27 | 75 | 41 |
| `env` | 7.4 | 16 | 14 |
| `shell true` | 11 | 66 | 50 |
| `pin NAME` | 6.7 | 24 | 16 |
| `pin --remove NAME` | 6.9 | 20 | 16 |
| `fleet` | 21 | 35 | 18 |
| `roster export` | 19 | 22 | 14 |
| `hash collection` | 7.1 | 16 | 10 |
| `completions bash` | 11 | 16 | 11 |
| `roster show` | 18 | 26 | 14 |
| `network show` | 23 | 23 | 15 |
| `replica status` | 13 | 20 | 14 |
| `devnet status` | 6.6 | 10 | 6 |
| `once: audit --log` | 151 | 4,227 | 5,418 |
| `once: fsck mirror` | 29 | 665 | 649 |
| `once, cold: build collection NAME` | 129 | 951 | 752 |
| `cached: build collection NAME` | 131 | 689 | 625 |
| `challenge NAME` | 64 | 371 | 359 |
| `once: export oci NAME --no-entrypoint` | 134 | 973 | 557 |
| `once, no lock file: sync` | 51 | 183 | 69 |
| `no change: sync --locked` | 27 | 117 | 49 |
| `1200 entries: verify uv.lock` | 28 | 103 | 50 |
| `one change: review collection --no-build` | 76 | 502 | 540 |
| `once, one change: review collection` | 167 | 955 | 1,045 |
| `once, one change: publish collection` | 108 | 464 | 536 |
| `once, one change: upgrade` | 90 | 645 | 207 |
| `no change: upgrade` | 32 | 113 | 80 |
| `once: promote staging stable` | 149 | 1,013 | 223 |
| `once: yank NAME 2 --message benchmark` | 66 | 485 | 49 |
| `once: yank NAME 2 --undo` | 62 | 298 | 25 |
| `once: rollback` | 9.4 | 49 | 27 |
| `no garbage: gc` | 39 | 154 | 53 |
| `once: remove NAME` | 8.6 | 43 | 14 |
| `once, a whole closure: gc --keep 0` | 23 | 296 | 133 |
| `builder status` | 18 | 21 | 9 |
| `builder pause` | 13 | 24 | 8 |
| `builder drain` | 13 | 13 | 8 |
| `builder resume` | 16 | 13 | 8 |
| `once: operator apply applicant-0` | 8.2 | 9.9 | 6 |
| `once, 241 requests: roster admit requests` | 36 | 75 | 35 |
| `once: roster measure --duration 1s` | 1,068 | 1,053 | 28 |
| `once: key generate root.key` | 8.8 | 5.7 | 5 |
| `key show root.key` | 7.1 | 7.8 | 5 |
| `once: roster propose roster.toml` | 33 | 27 | 16 |
| `proposal show roster.json` | 8.0 | 11 | 6 |
| `once: proposal sign roster.json` | 6.8 | 8.0 | 6 |
| `once: proposal submit roster.json` | 26 | 34 | 15 |
| `once: operator add-builder builder` | 32 | 56 | 15 |
| `once: operator delegate ID` | 29 | 45 | 15 |
| `once: operator revoke ID` | 40 | 34 | 16 |
| `once: operator subscribe stable` | 33 | 51 | 16 |
| `once: network propose charter.toml` | 51 | 34 | 15 |
| `once: network propose-domain staging` | 16 | 16 | 12 |
| `once: replica replace 1` | 18 | 28 | 15 |
| `once: network create` | 9.0 | 17 | 8 |
| `once, everything: replica backup backups` | 1,906 | 3,025 | 427 |
| `once, no change: replica backup backups` | 66 | 614 | 415 |
| `once: fsck log` | 179 | 4,796 | 5,978 |
| `once: replica declare-lost 2 3` | 114 | 153 | 7 |
| `once: replica restore backups` | 74 | 306 | 132 |
| `once: replica declare-lost --accept-data-loss` | 3,157 | 7,369 | 7 |
| `once: replica start-epoch epoch.json` | 68 | 364 | 6 |
| `once: devnet down` | 112 | 2,286 | 1,933 |

The first `builder drain` of an idle builder took 3.0 s at both sizes.

| Endpoint; every other took under 10 ms | 300 packages, ms | 12,000 packages, ms |
|---|---|---|
| `log GET /v1/entries?start=0` | 1.9 | 26 |
| `log GET /v1/entries?start=31423` | 0.9 | 20 |
| `log GET /tile/entries/000` | 0.8 | 15 |
| `log POST /v1/records` | 2.6 | 35 |
| `scheduler GET /v1/releases/staging` | 7.8 | 146 |
| `scheduler GET /v1/releases/staging?package=NAME` | 14 | 3,956 |
| `mirror GET /v1/availability/staging/1?min_size=0` | 2.6 | 102 |
| `mirror GET /v1/disputes/staging/1?min_size=0` | 5.9 | 975 |
| `mirror POST /v1/has-blobs` | 0.7 | 10 |
| `dashboard GET /` | 6.3 | 12 |
| `dashboard GET /channels/staging/disputes` | 6.1 | 118 |
| `dashboard GET /channels/staging/packages/NAME` | 5.7 | 110 |
| `dashboard GET /search?name=PREFIX` | 6.2 | 14 |
| `dashboard GET /channels/staging/releases/1` | 7.2 | 11 |
| `dashboard GET /actions/ID/diff/ID/ID` | 11 | 11 |

The scheduler gives reports a tenth of its driver thread. Seven requests in a row about one package exceeded that, and its 4 s are the wait for
that limit, with answers of 429. The script first took such an answer as a failure.

### Commands that need a registry or apt

One run each, at a load of 80 to 350. The Debian channel is made of the test suite's tiny binaries, and the archive is Debian 12.

| Command | Small input | Large input |
|---|---|---|
| `import toolchain` | Node.js: 1.3 s | the base: 39 s, 25 CPU-s |
| `import cargo` | ripgrep: 1.3 s | bat: 4.4 s; Hearth's own lock file: 3.8 s |
| `import pypi` | one package: 1.7 s | 33 packages: 6.5 s, 7.6 CPU-s |
| `import npm` | | eslint: 5.5 s, 2.7 CPU-s |
| `verify`, with every rebuild accepted | | 33 packages: 0.23 to 0.51 s in five runs, 0.17 CPU-s |
| `serve pypi` | one project's page: 50 ms | 28 wheels: 1.2 and 3.1 s with uv; 16 s with pip, which took 4.9 CPU-s itself |
| `export oci` | ripgrep: 0.17 s | eslint: 0.74 and 1.8 s |
| `import debian` | popt: 25 s, 5.4 CPU-s | `--all`: 14 s, 18 CPU-s |
| `debian compare` | 2 binaries: 0.39 s, 27 CPU-ms | 600: 0.30 s, 130 CPU-ms |
| `debian export-repository`; again | 0.53 s; 0.34 s | 6.8 s, 3.8 CPU-s; 0.19 s |
| `apt-get update` with the method | 1.1 to 2.6 s, 0.15 CPU-s | 0.22 to 0.51 s, 0.17 CPU-s |
| apt's download of every binary | 0.49 s | 7.5 s |
| `debian apt-hook` | 0.45 to 0.74 s, 34 CPU-ms | 0.20 to 0.30 s, 126 CPU-ms |
| `debian setup-apt`; `link` | 0.08 to 0.36 s; 11 ms | |

`watch`, `operator join` and `debian follow` run until a signal, and were not timed.

Three operators accepted ripgrep in 103 s with the toolchains, hexyl in 41, sd in 50, zoxide in 58, hyperfine in 60, just in 150, fd in 158 and bat in 158 s.
They accepted eslint and 33 wheels in 238 s, and in 188 s in a second run.

### The worst page: disputes

`benchmarks/dashboard_pages.py` with 240,000 packages, stopped with 215,000 unfinished and the builders paused. Both dashboards then followed that
network, and each page was requested seven times from one and then from the other, at a load of 190. The CPU time is the process's, so the new one's
first rows may include indexing after its start. The pages' times during the build, at a load of 220 to 400, were 0.5 to 2.0 s, and 45 ms for a history.

| Page | Before: median ms | CPU-ms | After: median ms | CPU-ms |
|---|---|---|---|---|
| Disputes | 12,751 | 6,013 | 387 | 166 |
| Front page | 567 | 149 | 797 | 243 |
| List | 877 | 171 | 977 | 250 |
| List by status | 988 | 204 | 1,408 | 403 |
| Search | 1,108 | 181 | 969 | 184 |
| Package, with many dependents; with none | 1,224; 703 | 243; 180 | 557; 481 | 143; 133 |
| Failures | 290 | 126 | 198 | 110 |
| Comparison | 482 | 189 | 495 | 151 |
| Watched packages; feed | 310; 149 | 100; 94 | 286; 103 | 99; 71 |
| Releases; operators | 7; 6 | 1 | 6; 6 | 1; 4 |

The disputes page read the action and the package of every unfinished derivation, under the lock that the follower needs. Those rows exceed the caches,
so the profile was mostly decompression.

| Option | Result |
|---|---|
| Read the package only for a disputed action | Not built. It still reads 215,000 actions for each view |
| A set of the escalated actions, kept from the state's events | Not built. A start or a snapshot needs a scan of the open actions, and a missed case hides a dispute |
| **A set of the actions that were seen at the base level without a binding** | Chosen. An event removes an action, and an empty set is correct. The indexer fills it ahead of the pages, with 32 bytes for each open action |

### What remains

- Every page about a release copies its unfinished rows, which is most of the remaining CPU time. No page was timed on an idle machine, so the target of 300 ms is not shown.
- `hearth disputes` took under 61 ms with 60,000 packages before mirrors ranked disputes by their cost. A mirror now reads every package, derivation and action of the release for each
  request: 1.0 s for 12,000 packages at this load, and 1.9 s for the command. A ranking needs only the disputes' dependents. That was not built.
