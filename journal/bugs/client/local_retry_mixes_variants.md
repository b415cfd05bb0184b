# A retried local build mixed two variants of a library

Found by an independent model-run test of the client. After an install had failed to reproduce `lib:out`, the retry
built a program against the rejected `lib:dev` and installed it with the new one.

**Cause.** Each mount chose its copy by the outputs that it alone needed. The install needed `out` and `dev`, and the
dependent only `dev`, which the rejected run satisfied.

**Fix.** `LocalCopies` selects one variant of each action for an install and all of its builds, by the union of the
outputs that they use. A copy's key covers the variants of its inputs; see sandbox/local_inputs_mixed.md. Builders had
the same mistake.

**Test.** `every_build_of_a_task_mounts_one_run_of_a_local_input` in crates/hearth-executor/tests/execution.rs.
