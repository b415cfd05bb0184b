# A curator's key rotation invalidates a signed admission

Found by an independent model-run check of the operators' tools.
An admission with three signatures, of which two were needed, was refused after one signer rotated its key.

**Cause.** The log refuses an entry with a signature of an unknown key, and `proposal submit` sent them all.

**Fix.** After a refusal, it sends the entry again without the signatures of former curators, if enough others remain. The rules of the log are unchanged.

**Test.** The script of this name.
