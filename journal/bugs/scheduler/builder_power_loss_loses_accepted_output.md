# A builder's power loss erased an output whose record was logged

**Found** by an independent model-run test of power losses and disk faults. Builders lost power before their uploads ended. Each outbox had its record, and the blob was empty.

**Cause.** The record was synced and the output was not. An output that no mirror took for ten minutes could also be evicted under `max_output_bytes`.

**Fix.** An output is synced before it gets its name. If it cannot be written, its record waits for a mirror. An unconfirmed output stays pinned and is offered again hourly; no test covers that. Syncing only slow uploads was rejected: a later run with the same bytes replaces the file.

**Cost.** Two more syncs for each output, in the slot. An output that no mirror takes stays on the builder's disk.

**Test.** `a_record_whose_output_is_not_on_disk_waits_for_a_mirror` (only the scripts show the sync), and tests/system/scheduler/builder_power_loss_loses_accepted_output.py.

**Set-up failures under load.** The script needs three builds of 4 s to overlap. It published right after restarting the builders, and the last one was still
probing its sandbox: its build began 2.2 to 3.5 s after the first in four runs under overload. Such a probe can also fail (scheduler/failed_probe_disables_builder.md),
and the search for a running build failed if a directory vanished. The script now waits for a release on the restarted builders, and skips such directories. With
ten or more runnable threads for each core, its fixed time limits still ended the set-up in 6 of 7 runs, so CI does not require it.
