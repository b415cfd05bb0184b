# `sync` ignores a saved yank

Found by an independent model-run check of the clients.
After `install` had refused a version for a yank that only the log reported, `sync --locked` of a new checkout added it.

**Cause.** It reused the closure of another profile after checking only the verified advisories.

**Fix.** It reuses no closure that adds a package with a saved yank, so a query decides.

**Test.** The script of this name.
