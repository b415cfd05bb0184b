# An installed package could not run

**Found by.** An independent model-run test of the client.

**Symptom.** `install`, `upgrade` and `fsck` succeeded, and `run` said that the store lacks a library.

**Cause.** The unions of each root's view were listed only if the default view had a conflict. A later install can
record another action for outputs with equal bytes, after which a conflict depends on the order of the roots.

**Fix.** The shortcut also requires that all outputs of each package are pairwise siblings, which makes the order
irrelevant. `upgrade` and `rollback` create a union that an existing generation lacks. Changing what counts as a sibling
was rejected: existing generations would have needed other unions.

**Cost.** One view for each root, in such profiles only.

**Test.** Its script, which CI requires.
