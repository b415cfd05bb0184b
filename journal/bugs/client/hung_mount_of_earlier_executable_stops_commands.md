# The mount of an earlier executable stopped commands

Found by an independent model-run check of launchers.
`env`, `run` and `remove` hung with a network mount from which `hearth` had once run.

**Cause.** Each update of the launchers looked at every recorded path.

**Fix.** The [fallbacks of launchers](other_machine_rewrites_launchers.md), which caused it, are undone.

**Test.** The script.
