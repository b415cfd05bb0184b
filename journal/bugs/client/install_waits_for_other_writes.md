# An install with a symlink waited for other programs' writes

**Found by.** An independent model-run test of the client.

**Symptom.** A package of 7 bytes took 32.5 s beside 120 MB of dirty data on a slow disk.

**Cause.** Any symlink selected `syncfs`, because it cannot be opened for `fsync`.

**Fix.** On XFS and on ext4 with a journal, a symlink and its directory entry are one transaction, so the directory's
`fsync` suffices.

**Given up** for every other file system, where an install without symlinks now waits too, because its generation has
some. Flushing only the directories there was tried and reverted. After a power loss, ext4 without a journal lost the
symlinks of new trees (4 of 4 runs), and btrfs under Linux 7.3 could not replay its log (5 of 6 runs, against 0 of 11
with `syncfs`). The only descriptor of a symlink is `O_PATH`, which `fsync` rejects.

**Tests.** `only_a_file_system_without_ordered_metadata_selects_syncfs` in crates/hearth-client/src/flush.rs.
tests/system/client/install_without_journal_waits_for_other_writes.sh is the expected failure.
