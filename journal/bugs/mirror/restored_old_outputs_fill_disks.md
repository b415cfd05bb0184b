# Installs of releases that 4ae497b had evicted filled every disk for good

**Found** by an independent model-run test of the fixes to eviction. After a bisection, no new release became installable.

**Cause.** A restored output of an earlier sandbox is never evicted again.

**Fix.** A reader restores one only if that leaves half of `max_bound_bytes` free, beyond the reserve. Evicting it again was rejected, since it may be a last copy that came from a builder.

**Cost.** On a shorter disk, such an output gets 404 until the operator adds space.

**Test.** `a_reader_restores_no_output_of_an_earlier_sandbox_on_a_short_disk`. The script is tests/system/mirror/restored_old_outputs_fill_disks.py.
