# fsck --repair deleted intact trees on a full disk

Found by an independent model-run test of the client. After `fsck client --repair` of an intact store on a full disk, an
installed program did not start.

**Cause.** Every error of a tree's check counted as corruption, including ENOSPC from the temporary union with which a
union is compared.

**Fix.** A tree is corrupt only if it has another hash or cannot be archived. After an I/O error it is kept and reported
as unchecked, with exit status 1 unless there is another problem. At first this also kept unreadable trees, and unions
with a missing part; see client/repair_keeps_modified_union.md.

**Test.** tests/system/client/fsck_full_disk_deletes_unions.sh, which needs a full file system.
