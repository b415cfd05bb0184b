# A retry after a failed flush installed corrupt bytes

Found by an independent model-run test of the client. On a thinly provisioned disk that had filled, an install failed
and its retry exited 0. After a remount the installed file had another hash.

**Cause.** The retry hashed the staged tree in the page cache and flushed it again. The kernel had marked those pages
clean, so the flush wrote nothing.

**Fix.** A staged tree that another process wrote is copied, and the copy is hashed and flushed. A failed flush also
clears the staging directory, which alone would not be enough, because a kill can follow the error. A resumed install
writes the recovered trees twice, and downloads one again if the disk has no room for its copy. The copy of a local
build into the store is hashed too.

**Test.** `staged_files_of_another_process_are_written_again` in crates/hearth/tests/client/store.rs.
