# An offline `sync` refused local builds with several outputs

**Found by.** An independent model-run test of the client.

**Symptom.** It exited 4 after an output was dropped, or in a second checkout
(client/offline_sync_refuses_local_outputs).

**Cause.** The manifest did not say which outputs of a local run are accepted, so `sync` assumed that any could be.

**Fix.** The manifest records `replaces_accepted_output`. No released version installs such a copy, so an absent field
means false.

**Cost.** One optional field.

**Test.** Both scripts, which CI requires.
