# A rebuilt local input gave a false failure

Found by an independent model-run test of the sandbox. After builders had evicted the local input `base`, they mounted a
new build of it beside a cached `wrapper` that embeds the old one, and signed failures.

**Cause.** The key of a local copy, and that of a root layer, covered the actions of its local inputs but not their
bytes.

**Fix.** A plan selects one variant of each local input, inputs first, and each key covers the selected outputs. A
client's existing copies cannot be reproduced, so they keep their keys while their recorded inputs match. A builder
builds each cached copy that has local inputs once more after the upgrade. It also needs every indirect local input in
its cache: the eviction of one rebuilds its dependents. At first a client that does not reproduce an accepted sibling had
to rebuild too; see client/upgrade_switches_local_variant.md.

**Test.** `rebuilt_local_input_invalidates_the_copies_and_layers_that_used_it` in
crates/hearth-executor/tests/execution.rs.
