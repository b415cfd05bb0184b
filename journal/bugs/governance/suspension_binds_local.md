# A temporary suspension bound a package as `Local`

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Two of four operators were suspended during a serial round, and the two agreeing runs ended it for good.

**Cause.** "Every operator has answered" took the later roster, even one that could accept nothing.

**Fix.** From version 1 of the rules (`../rules-version.md`), a roster below the count clause of either roster ends no
level.

**Cost.** With too few operators an action waits, and so does `--wait`, where it was `inconclusive`.

**Test.** `crates/hearth-state/tests/state/rules.rs`, which asserts the old result under version 0 and the new one under
version 1: `a_roster_that_can_accept_nothing_ends_no_serial_round`.
