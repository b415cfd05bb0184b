# A build whose root layers exceeded one quota went to no other machine

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** A package with 140 MB of root layers stayed `unbuildable` beside three idle machines on which it fits.

**Cause.** 98f7eb61 reported an exceeded limit. The planner then requires a larger offer, but no offer states the limit of root layers.

**Fix.** The refusal is a [quota error](../../quota-errors.md).

**Tests.** The script, `inputs_and_root_layers_beyond_the_quota_give_a_quota_error` and `a_build_over_every_quota_is_tried_on_each_machine_hourly_and_after_a_restart`.
