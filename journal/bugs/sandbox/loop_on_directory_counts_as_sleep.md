# A loop that polls for a directory counts as a sleep

Found by an independent model-run check of the sandbox.
A loop with `sleep 1` that polls for a directory, a socket or a FIFO makes later dates 1 s later if it has iterated.

**Cause.** The supervisor recognizes polling only by some lookups of regular files.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
