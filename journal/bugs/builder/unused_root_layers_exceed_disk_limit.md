# Unused root layers exceeded the disk limit

Found by an independent model-run check of [the quota errors](../../quota-errors.md).
A builder with a limit of 200 MB reached 210 and 235 MB during a build without root layers. The [shared quota](root_layer_is_rebuilt_for_each_run.md) caused it.

**Cause.** Unused derived trees stayed in the inputs' share, counted by their archives' sizes, and beside unpacked inputs that no share counts.

**Fix.** A run first evicts the derived trees that it has not pinned down to their own share.

**Cost.** A root beyond that share is built again after any run that does not use it.

**Test.** The script, `builder/unused_root_beside_unpacked_inputs`, and `derived_trees_use_the_quota_that_the_inputs_leave`.
