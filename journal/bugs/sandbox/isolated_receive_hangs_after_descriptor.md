# `recv` with `MSG_WAITALL` blocked after a message with a descriptor

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** Each short transfer was attributed to a signal that another thread may have dequeued.

**Fix.** In a single-threaded process, only a stop for an ignored signal continues a receive.

**Cost.** The fix is partial: a process with several threads still blocks.

**Test.** `tests/system/sandbox/isolated_receive_hangs_after_descriptor.sh`.
