# A yank's refusal did not wait for an election

Found by an independent model-run check of a crowd's installs. During an election, 6 of 10 installs of a yanked package exited 4 after 1 s.

**Cause.** Only a package's status selected the 5 s of a refusal, and a yank is no status.

**Fix.** A yanked version in the requested closure selects it too. **Cost:** while the log hangs, such a command waits 5 s instead of 1 s,
also with `--allow-yanked`.

**Test.** `the_refusal_of_a_yank_waits_for_an_election` in crates/hearth-evidence/tests/evidence/confirmation.rs.
