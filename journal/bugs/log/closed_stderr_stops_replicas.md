# A failed write to stderr ended a node

**Found by.** An independent model-run test of public bug reports about other systems.

**Symptom.** With a closed stderr, the four surviving replicas panicked at the next election. With stderr on a full
disk, every role ignored SIGTERM (`failed_stderr_ignores_sigterm`).

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics on the same stderr.

**Fix.** That report is off for every command. Servers also write through a queue: see
`log/etcd-22326-stderr-not-drained.md`.

**Cost.** Lines that cannot be written are lost silently.

**Test.** `a_closed_stderr_does_not_affect_a_node` in `crates/hearth/tests/governance/logging.rs`.
