# Root's alias blocked the user's `gc` and repair

**Found by.** An independent model-run check of the client.

**Symptom.** After `sudo vi`, a symlink to a user's launcher, `gc` and `fsck client --repair` failed with EACCES.

**Cause.** The launcher created directories of root in the user's profile.

**Fix.** Root takes the owner's effective user id while it writes aliases, launchers and prefixes. A `chown` afterwards would leave root's files after a kill. Where an earlier version left such files, the user moves `aliases` aside, which needs only its parent's permission.

**Test.** The script of this name.
