# Concurrent `declare-lost` commands took each other's receipt

Found by an independent model-run test of the log.

**Symptom.** A command exited 0 without an effect, or failed although it had one.

**Cause.** All commands share one override file and one receipt.

**Fix.** A command holds a lock on `recovery-override.lock` while it runs.

**Cost.** A second command for the same replica fails at once, and must be repeated.

**Tests.** `a_second_writer_does_not_remove_the_receipt_of_the_first`, and the scripts `log/concurrent_declarations_share_receipt` and `log/failed_acceptance_takes_effect`.
