# A bad sector in a mirror's state was retried without an end

**Found** by a model's reading, after the same bug in [the table of blobs](unreadable_table_is_never_replaced.md). The mirror applied no entry until its operator deleted `state.redb`.

**Cause.** Only a wrong checksum counted as damage, and an I/O error was retried.

**Fix.** After an I/O error the follower reads the file and its runs again. If one gives `EIO`, the state is derived from the evidence.

**Cost.** Any lasting I/O error, such as a full disk, makes the mirror read those files during a twentieth of the time.

**Tests:** `mirror/unreadable_state_is_never_replaced`, and `the_state_is_replaced_only_if_one_of_its_files_stays_unreadable` in crates/hearth-mirror/src/follower/mod.rs.
