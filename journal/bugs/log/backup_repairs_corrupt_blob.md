# log/backup_repairs_corrupt_blob

| Symptom | Cause | Fix |
|---|---|---|
| `replica backup` of a running replica with a corrupt blob failed after 90 s | It waited for the repair, which compares only the names of blobs | It removes the corrupt file first, as the scrub does |
| `fsck log` exited 3 after a good `replica restore` | A restored log counts as an empty disk, which was reported as an unfinished recovery | An empty disk with a committed position is intact. Only a restore writes that |

**Cost:** to repair a blob, `backup` needs write access to `blobs/`.

**Test:** the script.
