# Launchers ran `hearth (deleted)`

**Found by.** An independent model-run test of the client.

**Symptom.** After the executable was replaced during an install, no launcher worked.

**Cause.** Linux appends ` (deleted)` to the target of /proc/self/exe.

**Fix.** The path without the suffix is the second candidate for the interpreter.
`client/packaged_hearth_breaks_launchers.md` has the others.

**Cost.** None.

**Test.** `launchers_outlive_a_deleted_executable` in crates/hearth/tests/client/environment.rs. Also its script, which
CI requires.
