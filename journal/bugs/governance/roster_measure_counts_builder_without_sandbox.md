# `roster measure` credits a builder without a sandbox

Found by an independent model-run check of the operators' tools.
A machine that refused every command raised the weight of its operator.

**Cause.** The schedulers reported the slots of each machine that accepts runs, whatever its sandbox profiles.

**Fix.** They omit a machine without a profile.

**Test.** The script of this name.
