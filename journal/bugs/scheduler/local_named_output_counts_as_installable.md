# A local named output counted as installable

**Found by** an independent model-run test of the scheduler.

**Symptom.** `status` showed 2 of 2 packages as installable, and `install library:dev` asked for a local build.

**Cause.** A derivation's status is that of `out`.

**Fix and cost.** The mirror, which reads every derivation of the release anyway, counts by all outputs, and the client takes that division. The log's own counter is unchanged, because changing it would make every role rebuild its tables. So reports that ask no mirror still count by `out`.

**Tests.** `a_local_named_output_counts_as_a_local_build`, and the script.
