# A run whose inputs exceeded one quota went to no other machine

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** A package stayed `unbuildable` beside four idle machines on which its inputs fit.

**Cause.** The builder reported an exceeded limit. The planner then requires a larger offer, but an offer states the limit of a build's files and not the inputs' quota.

**Fix.** The refusal is a host error, which a dispatcher retries on the operator's other machines. Adding the quota to the offer would have changed the poll's format. A package that fits nowhere is now tried every 30 s instead of every hour; a refusal downloads nothing.

**Tests.** The script, and `run_waits_until_its_inputs_fit_and_fails_if_they_never_can`.
