# An alias directory kept links to removed files

**Found by.** An independent model-run test of the client.

**Symptom.** After an upgrade, a script that was started under another name saw dangling links.

**Cause.** All versions shared one directory, which only gained links.

**Fix.** The directory's name is a hash of its entries. Deleting links was rejected, because an earlier generation may
still run.

**Cost.** One directory of symlinks for each set of entries with which an alias starts. `gc` keeps them.

**Test.** The script, which CI requires.
