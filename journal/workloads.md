# Generating and running workloads

## The graph

The targets are a depth of 40, a median of 3 and a p99 of 25 direct dependencies, half of the packages
without dependents, and a change that invalidates exactly two thirds of them.

- Each package takes one dependency from the level below, in rotation, and the rest by Zipf's law.
  That fixes the depth and the number of leaves by construction.
- Picking an existing library as the core cannot hit 40,000, and in a flat graph none comes close. So
  the core is attached afterwards: in topological order, each package depends on it if its
  dependents still fit in the remaining count.
- 400 independent log-normal samples did not reliably give the top tenth of the operators 45% of the
  machines; the shape test failed on the first seed. Stratified samples do.
- Uniform nondeterminism blocks 98 to 99.5% of the change, not the 90% that was expected. A package in
  the middle of this graph has about 250 others below it, and 3.5% of all packages never agree.

"Never agrees" needed a definition for workloads from other generators. A run scores +1 with
probability 1 - p and -1/2 otherwise, so the draw rule's score stops rising at p = 2/3.

## The setup phase

`rebuild` needs revision `base` built, which is 1.5 times the timed work.

| Option | Setup at scale 1 | Cost |
|---|---|---|
| True durations | over 10 minutes (computed from the bound) | none |
| Zero durations | about a minute (computed from `noop`) | the scheduler learns nothing, which no real rebuild faces |
| Durations x 0.1 (chosen) | 2 to 5 minutes | the scheduler must notice that everything is ten times slower |

## Builders in the driver, or in host processes

In one process the builders' CPU use would delay the observer that takes the times, and 2,500 builders
need more descriptors than the 20,000 that one process had. Hosts also make the distributed run the
same code: they dial the driver, and report the age of each run's start, so no clock is shared.

## The cost of a node fault

A killed planner or log leader may add 5 s, but p99 differs by more than that between runs without a
fault (49.9 to 55.5 s on `flat` at scale 0.1). So `run` measures each fault inside one run.

| Measure | Why, or why not |
|---|---|
| Run starts or acceptances per second | Rejected. They follow the mix of build times: starts fell from about 200 to 60 a second within 30 s while as many slots stayed busy. |
| Busy slots | Rejected, not tried: a run that a new planner repeats would count as work. |
| Slot time of the builds in `Evidence` entries (chosen) | It drifts by about 5% in 10 s on a saturated fleet, which is about 1 s of error in a 20 s window. |

The last one misses a delay of the critical path, so the longest gap between acceptances is reported
too. On `flat` at scale 0.1 with 100 operators (one run, 32 cores at load 50), a killed planner lost
0.05 s with a gap of 0.6 s, and a killed leader and follower lost 0.2 s with a gap of 1.4 s.

## Gaps in the checks

A full read of the checkers found two. `run` compared the outputs of background, superseded and
speculative actions only with the forgery. `faults` left an accepted output without any record to P2,
which sees only acknowledged records. Both now fail P1.

## A layout that measured the network instead of Hearth

The first distributed run put all builders on one 8-core machine and all mirrors on another. The
virtual network between the two dropped packets under the setup phase's load (2.8 million TCP
retransmissions), over 10,000 runs were abandoned for unavailable inputs, and throughput fell by two
thirds. Those runs were discarded. With builders on six machines and mirrors on three, the same phase
finished in three minutes.

## Details of the model

[Benchmarks](../docs/benchmarks.md) has the main properties of the workloads. These further choices affect the figures.

### The lower bound

The search for `m(a)` reads ten quorums' worth of each order, and merges sets of nearly equal cost in their favor.
Colluders count for the actions that they do not forge.

### The generator

- Colluders sign their forgeries unasked, as soon as the action is scheduled or escalated. For one target in 32, they
  instead sign outputs that all differ, to fake a dispute, and the forgery at `serial`. For half of the packages whose
  `doc` differs, they build `out` honestly when asked, and agree on a forged `doc`.
- `demand` is 1,000,000 / rank, for random ranks.
- Churn and background jobs last for six times the lower bound of all invalidated actions, and at least a minute.
- `--uniform-nondeterminism` blocks over 95% of `deep`. `deep` and `uniform` have the same build times for a seed, so
  their `fleet_work_ms` can be compared.
- `--replace` adds the package `hearth-replacement`, which has the changed libraries among its `build_deps`.

### Hidden durations

The scheduler and the client see no behaviour, speed, duration or nondeterminism: published recipes state a `cpu_ms`
of 0.

- A run takes `cpu_ms / speed`, times a log-normal factor with mean 1 and sigma 0.2.
- Setup builds an earlier revision, so its runs have another such factor for each package, with sigma 0.3.
- A tenth of the invalidated packages have no history: later revisions publish them as `NAME--renamed`, which also
  changes their direct dependents' recipes. Profile roots and packages whose `cpu_ms` is 0 keep their names.

### Real processes

Each builder has its own key and connections, and keeps no outbox on disk.

- A run fetches its whole closure through the real input cache, which stays warm from setup. It holds
  `--input-cache-gib` (20) times the size factor, and an unpacked output counts 2.9 times its size. Each machine
  downloads and verifies what it lacks, but only the first unpacks it, so that the fleet fits on one disk. Its delta
  bases are only the inputs in its own cache.
- An output derives from its inputs' bytes, and a rebuild changes 12% of it. A machine builds each local input once,
  which takes as long as a run.
- After setup, TCP proxies limit all of a builder's traffic to its machine's link and the mirrors' links. Traffic with
  schedulers and replicas is multiplied by the size factor, like outputs. Links add no latency or loss. Copies between
  mirrors, installs and unassigned forgeries bypass them.
- Durations in `setup` are multiplied by `--setup-time-factor` (0.1). The scheduler learns build times from that phase,
  so they are in proportion but ten times too short. Pass 1 to remove that.
- The clock starts when the first submission of the change begins to publish.
- A `crash` is SIGKILL and a restart. A `partition` is SIGSTOP and SIGCONT; `hearth-bench faults` cuts real links.
- The driver's probes, the colluders' records and the clients share the machine with the nodes. At most 12 installs run
  at once; the others wait, untimed.

### The simulator

`simulate` has the links, the cache limit and the noise of `run`. It charges polls, assignments and records to a link. A
run chooses among volunteers' caches when it starts, by the product's order, and those caches never evict. A builder's
cache is limited only in bytes, not to 16,384 inputs. It treats three mirrors as one, counts only blobs in
`mirror_egress_bytes`, and models no hedged request or request timeout, so only `run` shows a collapse under congestion.
If a machine's cache still has its previous download of the same output, it charges a delta of 12% plus 128 bytes, and
no CPU time.

### The other benchmarks

- `install` starts five replicas and three mirrors, and signs the known outputs as 400 operators in the order of the
  real draws.
- `crowd` draws closures and libraries by Zipf's law, and each client hashes one downloaded blob again. With
  `--extend-workload`, the run builds the crowd's packages during the setup and keeps them on the channel
  `base-revision`. Their outputs are then incompressible, which is why the size factor is 0.0033 instead of 0.01.
- `single-faults` starts five replicas, three mirrors, three operators and `--schedulers` schedulers. It also cuts the
  planner from every mirror and from every replica. A release ends when every live mirror calls it installable.
- In `overload`, the blob of `downloads` has 2 MiB, and with `--build-ms 1000` little but the watchers uses the CPU.
  `--capacity-factor` measures a node's capacity with sixteen clients, and then keeps up to 16,000 requests open.
- `large_release.py` uses three replicas. It reports the delays of confirmations and of the dispatchers, the time until
  the first run, the time of `status`, each node's heap, and the time until the next draw after the planner and the
  log's leader are paused together.
- `age` starts three replicas, two schedulers, three mirrors and five real builders. Each release changes a 64 KiB
  package and a random one that invalidates at most 30.

### Derived variants

`benchmarks/derive_workload.py` makes these variants of a generated workload.

| Variant | Change |
|---|---|
| `largest-forge`, `largest-abstain` | the largest operators are the colluders, or are offline for the whole rebuild |
| `late-colluders` | the colluders are honest until a third of the lower bound, and then forge every action |
| `bootstrap` | the change is to the first of 60 stages of two minutes below the core package |
| `dominant` | one operator has 70% of the machines |
| `overlapping` | two other channels change 800 and 30 further packages while the first change builds |
| `returning` | a third of the machines are offline until a third of the lower bound, and then return at once |
| `both-leaders` | the planner and the log's leader crash together at that time |
| `debian` | the graph and the sizes of a `Packages` index on standard input, without its cycles. The change is to `libc6`, and build times follow the sizes' ranks |
