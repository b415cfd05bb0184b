# A power loss hides a mirror's divergence

Found by an independent model-run check of power losses.
After a power loss and an accepted loss from that mirror, it applies no further entry, and reports corrupt evidence instead of a diverged log. 0.2.0 has it too.

**Cause.** The evidence returns to `synced-head`, while the tables have durably applied later leaves, which the new epoch abandons. Their position has no root hash, so only the evidence is compared with the log.

**Fix.** None was tried. The position needs the tree's root, which changes the tables' format. Deleting the tables derives them again.

**Test.** The script, as an expected failure.
