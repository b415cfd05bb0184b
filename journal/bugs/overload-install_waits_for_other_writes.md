# An install with a symlink waits for other programs' writes

**Found by.** An independent model-run test of the client.

**Symptom.** A package of 7 bytes took 32.5 s beside 120 MB of dirty data on a slow disk. This bug is open.

**Cause.** Any symlink selects `syncfs`, because it cannot be opened for `fsync`.

**Failed attempt.** Flushing only the symlink's directory took 0.2 s, and was reverted. After a power loss, ext4 without
a journal lost the symlinks of new trees (4 of 4 runs), and btrfs under Linux 7.3 could not replay its log (5 of 6 runs,
against 0 of 11 with `syncfs`). The scripts are tests/bugs/client8/power_loss_*.sh.

**Test.** `symlink_selects_syncfs` in crates/hearth-client/src/flush.rs.
