# A mirror could be listed twice

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** About half of the later outputs had two copies, with every mirror healthy.

**Cause.** Placement counted the mirror twice, and no check looked for repeated services.

**Fix.** The leader refuses a repeated mirror or scheduler URL. `Charter::validate` is unchanged, because replay runs
it.

**Cost.** A charter that already repeats a URL must drop it in its next change of the services.

**Test.** `crates/hearth-log/tests/replica/amendments.rs`: `no_mirror_is_listed_twice`.
