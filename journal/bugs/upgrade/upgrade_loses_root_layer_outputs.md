# An upgrade lost outputs with root layers

An independent model-run test of the operator's tools found it with tests/system/upgrade/upgrade_loses_root_layer_outputs.py.
[upgrade/upgrade_evicts_unrebuildable_output.md](upgrade_evicts_unrebuildable_output.md) has the cause of the loss, the fix and
the test. With that fix alone, the output installed but `challenge` still reported a difference. The script passed once the
sandbox's support for earlier versions was in too.
