# `roster measure` ignores a new scheduler

Found by an independent model-run check of the operators' tools.
Operators that moved to a scheduler which was added during the measurement counted as absent.

**Cause.** It kept the charter of its start.

**Fix.** It refreshes the charter before each sample.

**Test.** The script of this name, whose set-up failed once in 20 runs under load, and in CI `governance/roster_measure_asks_new_scheduler`.
