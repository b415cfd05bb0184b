# A project kept its local copy of an accepted output

**Found by.** An independent model-run test of the client.

**Symptom.** After `tool:doc` was dropped, `sync` kept the diverging bytes of `tool`.
clients10/sync_keeps_unwitnessed_sibling is the same bug.

**Cause.** `sync` marks every root as pinned, and a pin keeps such a copy.

**Fix.** Only the pins of the manifest that a change starts from count, and a sync starts from an empty one.

**Cost.** That sync needs a source.

**Test.** The script, which CI requires.
