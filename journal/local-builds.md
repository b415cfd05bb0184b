# Local builds and named outputs in the client

## Problem

The closure id of a `Local` output names an action, not bytes. Two builds of it have one id and different content, so ids
alone no longer keep a closure from mixing variants: a program could embed one build of a library and load another.

## Options

These were decided by counterexample; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Where the copies live | the cache of `hearth build`, which evicts | after an eviction, an upgrade builds a dependent against a new variant, and installs it beside the old one |
| | only the store | it has just the installed outputs, and a later build needs the others of the same run |
| | **`local/` in the data directory, freed only by `gc`** | chosen. An installed local output takes its size twice |
| A copy is damaged anyway | rebuild it alone | its cached dependents still embed the lost variant |
| | **record the hash of the local inputs with each copy** | chosen. A dependent with another hash is rebuilt, and a profile refuses a second variant |
| Keeping local outputs from peers | a list that `share` consults | one missed check would serve unwitnessed bytes |
| | **another name in the store, `<id>.local`** | chosen: `share` lists only plain ids |
| Several outputs at one `/pkg/<name>` | mounts, as in the sandbox | a real `/pkg` and `hearth env` have no mounts |
| | **a tree of hard links in the store** | chosen. A package with one output needs none |
| A waived input of a local build | build against this machine's copy and install the operator's | mixes variants |
| | **no waiver applies in that closure** | chosen |

## The expected time

It was 5 s plus 1 s for each 64 KiB of source. Three spin loops of about 2, 3 and 4 s, without sources, all showed 5 s, and `disputes`
ranked them by name.

| Source of a measured time | Result |
|---|---|
| A duration in the signed record | a new record format, and colluders could choose it for a dispute, where no run is a voucher |
| The package's metadata | every maintainer would have to measure and update it |
| The builders' run logs | one mirror keeps each while it has space, and a ranking would fetch thousands |
| **The planner's estimates** | chosen: it already has the median of the assigned runs, corrected for machine speeds. The loops show 2, 3 and 4 s. The guess remains for when no scheduler answers |

## The safety argument in detail

[The threat model](../docs/threat-model.md#why-nondeterminism-adds-no-risk) has the main argument. These are its
remaining cases. More records never invalidate a dispute proof, and a proof ignores the output's siblings.

### Small rosters

In a dispute proof, each value needs `min_operators` dissenters, as an acceptance needs that many vouchers. A roster of
`n` operators can leave a value only `n - min_operators + 1` dissenters without accepting it, so from format version 3
on that many are enough for a client. The log needs half of the roster instead, which a stricter target policy never
lowers. Under `default`, the successful runs of all of four or more operators always give an acceptance or a proof. If
three operators split two to one, the dissenter may be lying. So on three or four operators the scheduler repeats the
runs, and each of an operator's successful records counts toward a proof. The argument is the same, and only the first
record vouches. If no operator ever differs from itself, the scheduler gives up and the action is inconclusive. Repeats
count on up to nine operators too, where absent operators can leave an even split. The action then never ends for lack
of a proof: it waits for them. A later roster's smaller numbers apply too, but never fewer than `f + 1` of the draw's
roster. `crates/hearth-verify/tests/odds.rs` enumerates every pattern of votes for three to seven operators.

### Sibling outputs

Colluders cannot block a reproducible output by binding a rare sibling first, because the first binding covers every
output without a proof.

Let `c` be the count clause's threshold, which is 41 of 400 operators. With `m` outputs, any `(m + 1)(c - 1) + 1`
successful votes bind or dispute each one: 161 for three outputs. If every operator has answered without that result,
outputs are bound singly, the one with the most vouchers first. The scheduler may abandon the `serial` level. Doing so
early costs local builds, and admits no foreign bytes. Colluders can make an
[honest scheduler](../docs/scheduler.md#disputes) do so only as all but one of a passing quorum, which has a chance of
4e-7 on 400 equal operators.

**Local inputs.** Each witness builds its own copy of a local input, which must reproduce the bound siblings that are
mounted with it. After three attempts, it mounts those siblings from its own run too, so that a rare variant cannot
stall the dependent. A client likewise installs them from its own run, but never for a package that was built against
the accepted ones.

### The promises

| Promise | Why the stages keep it |
|---|---|
| P1 | Every installed blob has vouchers that pass the policy, at either level. A local output has no foreign bytes, needs consent, and is never called accepted |
| P2 | A binding removes no record. The dissent that proved a dispute stays in the log, and `why` and `diff` show it |
| P3 | Each output is bound once, and its dispute proof and its vouchers only grow |
| P4 | Each level ends after a bounded number of votes. A configured [budget](../docs/scheduler.md#the-budget-of-local-builds) defers only actions that are not scheduled yet. Colluders cannot spend it, because each unit needs a dispute proof |

### Exhaustive checks

`crates/hearth-verify/tests/odds.rs` enumerates every order, set of colluders and set of logged records on rosters of
six operators. It also shows that a rule in which silence costs nothing fails that check.
`crates/hearth-state/tests/state/replica_sets.rs` enumerates the dishonest minorities and the histories for several
sequences of changes of the replicas.
