# The expiry metric ignores intermediate certificates

Found by an independent model-run check of the operators' tools.
It showed 90 days for a chain that expired in 2.

**Cause.** It read only the first certificate of the file.

**Fix.** It reports the earliest expiry in the chain.

**Test.** The script of this name.
