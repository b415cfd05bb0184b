# Seeds under a leader that shows several histories

Version 2 of the rules assumed that an honest replica gives one share for an action. But a share covered only a leaf and its index, and
a `Schedule` entry may list an action that has a draw already. So a leader could collect shares for many such entries in one history, and
append only the best one to a second. `forked_seeds.rs` gets 40 seeds of one majority from 40 entries under version 2, and one under version 3, whose
input is the tree's root.

## An entry that is unseeded at the upgrade

| Option | Result |
|---|---|
| The version at the `Seed` selects the input and the risk | The leader inspects the old seeds, appends `Rules(3)` and gets ten more. |
| The version at the `Schedule` selects both | Upgraded replicas give old shares for every entry before the leaf, and the leader decides where the leaf is. Those shares are valid in a history with the `Seed` before the leaf, which must replay. That is the original attack. |
| The new input, and the version at the `Schedule` selects the risk | Chosen. No upgraded replica gives an old share, and the new seed of an earlier entry carries no risk. Those few actions need the count clause. |

## Changes of the replicas

The leader can hide an amendment from the replicas that it retires. `replica_sets.rs` enumerates the total risk, as a multiple of the target's. Under version 2 it is 1.1 after
one of five is replaced, 1.4 after two, 2 after three, and 3 after four of three. It has no bound: each new set of honest replicas is a new history.

So any sound rule gives the successive sets shares of the risk whose sum converges, and less than all of it to the founders, since a history cannot know its
siblings. Computed, for five replicas:

| Share of the founders; after `k` changes | Odds, against version 2 | After one change | After ten |
|---|---|---|---|
| 1/2; `1 / ((k + 1) (k + 2))` | 2 | 6 | 132 |
| **4/5; `1 / (5 k (k + 1))`** | 1.25 | 10 | 550 |
| 9/10; `1 / (10 k (k + 1))` | 1.11 | 20 | 1,100 |

A factor of ten costs about one vote. The middle row keeps 9 votes on 400 equal operators, and its divisors are exact in `f64`. Rejected by argument:

- **Counting changes from the `Rules` leaf or from the release.** The leader orders those against the amendments, so each history would count from 0. It would work if the publisher
  signed the charter's hash in each release, which needs a new format. A trust domain's creation is such an anchor too. Either would end the permanent cost.
- **A certificate of the old majority for each amendment.** Two dishonest replicas and one honest one give it, and the other two still yield four of ten seeds.
- **A threshold VRF.** It makes the seed of one history unique, but each history can draw for another speculative action.

**What no rule can cover.** The log does not show a lost disk, or an amendment that was signed and never logged. After either, an honest replica with no memory joins
a history that the leader chooses. With a dishonest minority of the largest size, it completes a majority. That history is a valid log without the fault, so
it has some risk `e > 0` unless the rule never draws. `n` such events give `n` independent seeds, and a risk that approaches 1. So the threat model counts
these events as faults of the replicas.

## The client's own risk

A policy stricter than the target must divide too, but not for earlier bindings, which clients have shown as accepted.

- A `Rules` leaf in the bundle fails: an untrusted source can omit it.
- A new field in `Binding` stops every released client.
- Chosen: the last 16 bytes of the seed hold the divisor and a tag. Every binding copies its seed, released clients treat it as opaque, and 128 random bits remain. A later
  rule that gives some seeds a larger share needs no change to clients.

A fixed `threshold` cannot divide its risk, because raising it would refuse what the user asked to accept. Its reported risk is multiplied instead.
