# One record made every mirror report a disk error

**Found** by an independent model-run test of power losses and hostile builders. A record that names a stored blob with size 0 made `/health` fail.

**Cause.** Every error of a copy's destination counted as one of the disk.

**Fix.** Only an I/O error does.

**Cost.** None.

**Test.** `a_record_with_an_impossible_size_is_no_disk_error`. The script is tests/system/mirror/record_of_size_zero_fails_mirror_health.py.
