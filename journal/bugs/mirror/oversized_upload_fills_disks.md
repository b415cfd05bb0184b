# One oversized output kept every mirror's disk full

**Found** by an independent model-run test of the mirrors. The next release, with one package of 1 kB, was not installable.

**Cause.** A partial file outlived its failed write for as long as builders retried, and nothing kept space for the evidence.

**Fix.** A failed write ends the upload. An upload that does not fit is refused at its start, and no upload or copy writes into the reserve `min_free_bytes`.

**Cost.** Up to 256 MiB of each disk, and one `statvfs` for each write.

**Test.** `a_failed_write_ends_the_upload` and `no_upload_uses_the_reserve_and_the_mirror_still_follows_the_log`, and tests/system/mirror/oversized_upload_fills_disks.py.
