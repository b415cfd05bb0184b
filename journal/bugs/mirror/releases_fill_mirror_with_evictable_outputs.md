# Third copies left no space for a release

**Found** by an independent model-run test of the mirrors. A small mirror beside large ones refused blobs and failed `/health`.

**Cause.** The first two holders kept an evictable output until an eighth of the disk was free.

**Fix.** They evict it below five sixteenths. For an output of an earlier sandbox that applies only if both other holders are within their budgets, so equal
mirrors keep three copies of those as before. An earlier attempt lacked that distinction, and so failed the set-up of mirror/disk_replacement_loses_old_outputs.

**Cost.** Some outputs have two copies instead of three. One request to each mirror in a pass that meets such an output.

**Test.** tests/system/mirror/releases_fill_mirror_with_evictable_outputs.py.

## The pause after a slow pass

**Symptom.** With about four times as many runnable threads as cores, the script still failed in 2 of 7 runs. Six copies on four CPUs beside 24 busy loops
failed 6 of 6. Free space fell by a whole release two or three times in a row, so nothing was evicted for 25 s or more.

**Cause.** The pause after an eviction pass was 20 times its duration, up to 60 s, whatever happened meanwhile. That duration includes the waits for the CPU and for
other holders, whose copies the pass downloads. So a slow link or a silent holder has the same effect.

**Fix.** The mirror checks once a second whether the pause must end. It ends when a required blob was refused, or when the blobs that were bound since the pass
began exceed a tenth of `max_bound_bytes`, or of the free space above `min_free_bytes`. What a pass may evict is unchanged. Under the same load the script passed 6 of 6,
with at least 32 MB free after every release.

**Cost.** One read of the table and one `statvfs` a second during a pause. A mirror that keeps refusing blobs starts a pass one second after the previous one.

**Tests.** crates/hearth-mirror/src/eviction_tests.rs. All three fail without the fix.
