# apt's hook ignores a saved yank

Found by an independent model-run check of the clients.
After the hook had refused a cached file for a yank that only the log reported, a retry without a source installed it.

**Cause.** Without a source, the hook checked only the verified advisories.

**Fix.** It checks the saved yanks too, with the method that `sync` uses.

**Test.** The script of this name.
