# log/unreadable_local_blob_blocks_backup

Found by an independent model-run check of the operator's tools. One source with a bad sector on the replica's disk failed `backup --accept-missing-blobs`.

**Cause.** Every I/O error of a local blob failed the command.

**Fix.** A file that `BlobDirectory::classify_error` finds unreadable is a missing blob.

**Cost:** one more read of that file.

**Test:** `tests/system/log/unreadable_local_blob_blocks_backup.py`.
