# A withdrawn yank stopped an offline sync

Found by an independent model-run check of the fixes for saved yanks.
After the withdrawal of a yank that only the log had reported, `install` succeeded, but an offline `sync` exited 4. Those fixes caused it.

**Cause.** A query asked whether a later advisory covers the saved yank. `sync`, apt's hook and `list` looked only at the package's name.

**Fix.** All of them use `KnownAdvisories::covers_yank`, with the version that they add or list.

**Test.** The script.
