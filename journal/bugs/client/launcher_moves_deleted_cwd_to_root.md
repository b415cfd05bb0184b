# A program started in a deleted directory ran in /

Found by an independent model-run test of the client. A launcher started from a deleted working directory ran its
program in `/`, where `rm -rf` of a relative path deleted a top-level directory of the host.

**Cause.** `enter_host_view` ignored a failed `current_dir()`, and `pivot_root` left the process in `/`.

**Fix.** The launcher exits 126 unless a path leads to the inode of its working directory. So no installed program
starts in such a directory unless the host has a `/pkg`. `fchdir` to a saved descriptor was rejected without a trial:
the old mounts are detached, so a relative path that crosses a mount point would name other files.

**Test.** `replaced_root_neither_becomes_the_working_directory_nor_accepts_files` in
crates/hearth/tests/client/environment.rs.
