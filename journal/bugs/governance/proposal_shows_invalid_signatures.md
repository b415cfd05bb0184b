# An edited proposal shows its earlier signers

Found by an independent model-run check of the operators' tools.
After the root key in a signed admission was replaced, `proposal show` and `sign` still named the curator who had signed the original.

**Cause.** They listed the keys of the signatures without verifying them.

**Fix.** Reading a proposal verifies every signature, so no command accepts an edited one.

**Test.** The script of this name.
