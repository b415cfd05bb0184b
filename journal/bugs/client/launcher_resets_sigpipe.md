# A launcher undid an ignored SIGPIPE

**Found by.** An independent model-run test of the client.

**Symptom.** A program that exits 0 when started directly was killed with status 141.

**Cause.** Rust's runtime ignores SIGPIPE before `main`, and `Command` sets the default before `exec`.

**Fix.** A constructor records whether SIGPIPE and SIGCHLD were ignored, and the launcher restores that.

**Cost.** None.

**Test.** `launcher_passes_on_its_name_and_the_ignored_signals` in crates/hearth/tests/client/environment.rs. Also its
script, which CI requires.
