# `roster measure` ignores a new scheduler

Found by an independent model-run check of the operators' tools.
Operators that moved to a scheduler which was added during the measurement counted as absent.

**Cause.** It kept the charter of its start.

**Fix.** It refreshes the charter before each sample.

**Test.** The script of this name.
