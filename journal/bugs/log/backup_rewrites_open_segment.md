# log/backup_rewrites_open_segment

Found by an independent model-run check of backups. Each backup stored the last segment again, up to 64 MiB for one new entry.

**Cause.** That segment was one archive, which is named by its content.

**Fix.** It is split at decreasing powers of two of its size, down to 128 KiB, so a later backup repeats most archives without reading a manifest. Five backups after one of 3.5 MB added 4 kB together.

**Cost.** Up to ten more objects in a backup, and the segment in memory. An entry is rewritten at most ten times while its archive doubles.

**Test.** The script.
