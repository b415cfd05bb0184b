# A run whose inputs exceeded one quota went to no other machine

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** A package stayed `unbuildable` beside four idle machines on which its inputs fit.

**Cause.** The builder reported an exceeded limit. The planner then requires a larger offer, but an offer states the limit of a build's files and not the inputs' quota.

**Fix.** The refusal is a [quota error](../../quota-errors.md), which excludes only its machine. The first fix, a plain host error, caused [a regression](oversized_inputs_wait_behind_rebuild.md).

**Tests.** The script, and `run_waits_until_its_inputs_fit_and_fails_if_they_never_can`.
