# A lost amendment blocks commands

Found by an independent model-run test of governance.
After `--accept-data-loss` lost an amendment, deleting `amendments` did not help on a machine that had installed a package:
`network show` exited 4 with "no log replica answered in time".

**Cause.** Commands also took the charter from the client's state file, and refused every log that lacked it.

**Fix.** A query stores its evidence's amendments in `amendments`, and commands read only that file. Ignoring the state file
without that would have let commands count replicas that an install had seen retired.

**Cost.** One more durable write when a query sees a new amendment. With a state file from 4ae497b, commands start from the
genesis, as they did there, until a query or a command stores the chain. Before the file is deleted, the error still calls the log unavailable.

**Test.** The script.
