# A project kept its local copy of an accepted output

**Found by.** An independent model-run test of the client.

**Symptom.** After `tool:doc` was dropped, `sync` kept the diverging bytes of `tool`.
client/sync_keeps_unwitnessed_sibling is the same bug.

**Cause.** `sync` marks every root as pinned, and a pin keeps such a copy.

**Fix.** A sync ignores pins; see client/sync_keeps_unused_diverging_sibling.md.

**Cost.** That sync needs a source.

**Test.** The script, which CI requires.
