# `fleet` waits for a stopped log

Found by an independent model-run check of the operators' tools.
It took 16 s while a majority of the replicas was down.

**Cause.** After the log had failed to confirm the charter, it waited for it again to name the builders' operators.

**Fix.** It skips that request.

**Test.** The script of this name.
