# `watch` exits on a full disk

Found by an independent model-run check of the operators' tools.
It exited at the first change, before the delivery, and again after each restart.

**Cause.** An error in storing the state ended the process.

**Fix.** It logs the error, delivers, and retries the write after the next check.

**Cost.** A restart before the write succeeds repeats notifications and their ids.

**Test.** The script of this name.
