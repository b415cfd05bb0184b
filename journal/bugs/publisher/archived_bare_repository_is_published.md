# An archived bare repository was published

Found by an independent model-run check of publishing. `publish` exited 0 for a .tar.gz of one, whose history had a key.

**Cause.** Repositories without a fixed name were recognized only in the file system.

**Fix.** The same layouts apply to the names of members. No cost.

**Test.** The script, and `version_control_data_is_found_in_archives`.
