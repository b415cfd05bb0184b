# An error at close was ignored

**Found by.** An independent model-run check of the client.

**Symptom.** On sshfs with a full disk, a tree with 50 empty files of 100 entered the store.

**Cause.** Dropping a file ignores the result of `close`, and `syncfs` does nothing on FUSE.

**Fix.** The unpacker checks `close`, for every role. [The flush and its proof](../../store-flush.md).

**Tests.** The script.
