# log/restore_blames_backup_for_temporary_space

Found by an independent model-run check of the storage fixes. With a full `TMPDIR`, `restore` failed and advised giving up an intact backup.

**Cause.** The selection wrote each archive to a temporary file to read its summary.

**Fix.** It reads the summary in memory. The hint first asks for a repetition, since an error of the store may be transient.

**Cost:** none.

**Test:** `tests/system/log/restore_blames_backup_for_temporary_space.py`.
