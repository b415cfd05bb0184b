# A power loss emptied the profile on ext4 without a journal

**Found by.** An independent model-run test of the client.

**Symptom.** After `e2fsck`, `current` was gone, and new trees lacked their symlinks.

**Cause.** Only a symlink's directory was flushed. Without a journal, that writes the entry and not the inode.

**Fix.** `fsync` is trusted only where a journal orders all metadata: XFS, and ext4 whose `journal_task` in sysfs names
a task. Everywhere else, also if sysfs cannot be read, `syncfs` precedes the rename that publishes a symlink: in trees,
generations, `prefix`, `view`, `current` and the cache of local builds.

**Cost.** On those file systems an install makes four to six `syncfs` calls, and waits for other programs' writes.

**Test.** tests/system/client/power_loss_drops_exported_links.sh, which CI requires, covers five kinds of file system.
With `fast_commit` it lets the kernel replay the journal. e2fsck 1.47.0 failed to ("Invalid argument while recovering
journal"), with and without this fix, and left the old generation intact.
