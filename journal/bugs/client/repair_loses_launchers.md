# Launchers and headers stayed missing after a repair

**Found by.** An independent model-run test of the client.

**Symptom.** A generation that was created between `fsck --repair` and `upgrade` never got the repaired package's
launchers and headers.

**Cause.** `bin` and `prefix` were derived once, from the trees that the store had then.

**Fix.** Each update of the links adds missing launchers. A prefix lists the trees that it omits, and is written again
once one of them is stored. Earlier versions wrote no list, so a missing launcher has the same effect; their prefix
without a library that has no program is complete only in the next generation.

**Cost.** `run`, `env` and `shell` list each root's `bin`. An incomplete prefix is briefly absent while it is replaced.

**Test.** Its script, which CI requires. Also `upgrade_restores_the_headers_of_an_interrupted_removal` in
crates/hearth/tests/client/environment.rs.
