# apt installed a file whose yank the log had reported

Found by an independent model-run test of the client. With the mirrors down and an older source, `apt-get install`
exited 0 and installed a yanked file.

**Cause.** The method and the hook read only the advisories that a source had served, and not `unseen_yanks`.

**Fix.** Both call `find_blob_to_install`, which refuses every binary of that source package until a source serves the
advisory. `apt update` keeps the offer, because apt would otherwise select the unpatched build of the archive.

**Test.** `unseen_yank_refuses_the_install` in crates/hearth-debian/src/release.rs.
