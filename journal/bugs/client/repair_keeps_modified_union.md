# fsck --repair kept a modified union and unreadable trees

Found by an independent model-run test of the client. After a modified output was deleted by hand, the repair and an
upgrade left the modified program running. A tree with an unreadable file could not be repaired at all.

**Cause.** The fix of client/fsck_full_disk_deletes_unions.md kept every tree that it could not check.

**Fix.** The repair removes a union with a missing part. It also removes a tree whose second read fails with EACCES,
EIO, EBADMSG or EUCLEAN. Only EACCES was tested. Other errors keep the tree.

**Test.** `outputs_of_a_package_share_one_directory_and_move_together` and
`repair_removes_a_tree_with_an_unreadable_file` in crates/hearth/tests/client/.
