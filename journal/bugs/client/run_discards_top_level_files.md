# Files under a new top-level name vanished

Found by an independent model-run test of the client. A program moved a file into a new top-level directory and exited
0, and the host had neither copy.

**Cause.** The program's root was a writable tmpfs that ended with its mount namespace.

**Fix.** That tmpfs is mounted read-only, so the write fails with EROFS. The mounts of the host stay writable. A program
that must create a top-level entry needs a real `/pkg`, or an empty directory of that name.

**Test.** `replaced_root_neither_becomes_the_working_directory_nor_accepts_files` in
crates/hearth/tests/client/environment.rs.
