# `--output` replaced a key file

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** `roster admit --output curator.key` exited 0 and replaced the only curator key with the proposal.

**Cause.** Proposals and join requests replace whatever file is at their path.

**Fix.** The one function that replaces a user's file refuses one that holds a private key. It reads the old file once.

**Test.** The script.
