# A builder's power loss erased an output whose record was logged

An independent model-run test of power losses and disk faults found it with tests/system/scheduler/builder_power_loss_loses_waived_variant.py. [scheduler/builder_power_loss_loses_accepted_output.md](builder_power_loss_loses_accepted_output.md) has the cause, the fix and the test.
