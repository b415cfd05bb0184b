# One machine's move breaks another's launchers

Found by an independent model-run check of shared homes.
Two machines had `hearth` at one path. After one moved it, the other's launchers exited 127 until its next `hearth env`.

**Cause.** [A launcher names one executable](other_machine_rewrites_launchers.md).

**Fix.** None.

**Test.** The script, as an expected failure.
