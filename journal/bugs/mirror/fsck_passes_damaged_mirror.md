# `fsck mirror` passed a directory without blobs or without a head

**Found** by an independent model-run test of the mirrors. It exited 0 although nothing installed from the directory.

**Cause.** It checked only the files that exist.

**Fix.** A missing head is a problem. So are a missing or damaged `blobs.redb`, and each blob of the mirror's share that the table expects and that has no file.

**Cost.** A temporary copy of the table, and 3 s more if a blob is missing.

**Test.** `fsck_finds_a_deleted_blob_and_a_damaged_table`; only the script covers the head. The script is tests/system/mirror/fsck_passes_damaged_mirror.py.
