# An upgrade evicted outputs that no new builder reproduces

**Found** by an independent model-run test of the mirrors. A deterministic recipe with two root layers, accepted under f65d1ca, was evicted after the upgrade, and every rebuild gave other bytes.

**Cause.** Only format 1 was exempt from eviction, although the executor had changed under format 2 actions.

**Fix.** A command counts as sealed only with format 3 and the current profile version, also as an input.

**Cost.** Older outputs of commands keep three copies for good.

**Test.** `an_output_of_an_earlier_sandbox_keeps_three_copies`, and tests/system/upgrade/upgrade_evicts_unrebuildable_output.py.
