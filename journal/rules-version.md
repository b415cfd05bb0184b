# Changing the judge without forking old logs

Four bugs needed other verdicts for the same records. Replicas replay every Raft operation when they rebuild an index, so
any unconditional change would derive other bindings from a released log.

## Options

- **A format 4.** Rejected by reading: the latch that retires old formats compares with `Format::LATEST`, so a replay would
  refuse every version 3 release. It would also rebuild every package.
- **A `Rules` leaf.** Chosen. Followers and `audit --log` see only leaves, so the switch must be one. It is in no bundle,
  because released clients fail on an unknown leaf.
- **When the leader appends it.** It prepends the operation to each command while its state has an older version, and a
  second one is a duplicate. That needs no task and has no race with an election. An idle log stays unchanged after an
  upgrade, so its inconclusive actions reopen with the next append.

The table of inconclusive actions is filled under version 0 too, and `TABLES_VERSION` is 3. Otherwise an upgraded and a
rebuilt replica would judge different sets.

## The check of the design

An independent model-run review read the design before it was built, and tabulated the thresholds for fewer than 30
operators. It found acceptance unchanged, every proof still above `f` of both rosters, and no case in which a laxer client
needs more dissenters than the log. It corrected two things:

- `Draw::needs_repeats` had its own copy of the condition for repeats. The log would have ignored an abandonment, and the
  action would have waited for ever.
- The design counted repeated runs on every roster, for `governance/one_absent_operator_blocks_dispute`. That also needs
  bundles to select repeats per operator, confirmations to count them in the same way, and the planner to ask for a bounded
  number without abandoning the level. It was left for version 2.

## Version 2

It fixes `bugs/governance/one_absent_operator_blocks_dispute.md` and `bugs/governance/dishonest_leader_multiplies_risk.md`. An independent model-run
review read the design before it was built, and found the dispute proofs and the union bound sound. It required these changes and tests:

- Twenty single serial repeats would almost surely make a mostly reproducible package local during a reboot. They now use the confirmed builds of
  `bugs/governance/mostly_reproducible_ends_local.md`.
- The first version of those builds added a field to the task, which builders of 4ae497b could not decode.
- No client may accept an unbound output, an action without a draw clause must collect its 41 votes, and an upgraded idle log must seed a pending schedule.

## What remains

- With one of four operators suspended, two agreeing serial runs and a failure bind `Local`, as on any roster of three.
- Bindings that version 0 made under a stricter target policy stay below the default client's policy.

## Version 4

Slices and the unanimous seed were first added to version 3, which seemed unreleased. But commit 1c6977be was public and wrote that version, with a divisor of `1.25 m` where the later code
derived `2 m`. Its replicas no longer started. Version 3 now keeps its divisors, and `tests/fixtures/v3-rules3.tar.xz` guards them. A `Schedule` entry of version 3 that is seeded under version 4 gets the count
clause, and its input covers the new leaf. Otherwise a leader could draw once under each version.
