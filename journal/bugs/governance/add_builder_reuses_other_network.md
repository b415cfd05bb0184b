# `add-builder` reuses another network's directory

Found by an independent model-run check of the operators' tools.
It exited 0 and delegated to the directory's key, although that builder belonged to another network.

**Cause.** Only `operator apply` compared the trust file.

**Fix.** Both commands use one check.

**Test.** The script of this name.
