# `list` omits a saved yank

Found by an independent model-run check of the clients.
`list` and `rollback` did not warn of a package whose yank only the log had reported.

**Cause.** They read only the verified advisories.

**Fix.** They warn of the saved reports too. A report names no version, so the row gets no mark.

**Test.** The script of this name.
