# A builder's power loss erased an output whose record was logged

**Found** by an independent model-run test of power losses and disk faults. Builders lost power before their uploads ended. Each outbox had its record, and the blob was empty.

**Cause.** The record was synced and the output was not. An output that no mirror took for ten minutes could also be evicted under `max_output_bytes`.

**Fix.** An output is synced before it gets its name. If it cannot be written, its record waits for a mirror. An unconfirmed output stays pinned and is offered again hourly; no test covers that. Syncing only slow uploads was rejected: a later run with the same bytes replaces the file.

**Cost.** Two more syncs for each output, in the slot. An output that no mirror takes stays on the builder's disk.

**Test.** `a_record_whose_output_is_not_on_disk_waits_for_a_mirror` (only the scripts show the sync), and tests/bugs/power/builder_power_loss_loses_accepted_output.py.
