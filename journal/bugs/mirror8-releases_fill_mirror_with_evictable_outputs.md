# Third copies left no space for a release

**Found** by an independent model-run test of the mirrors. A small mirror beside large ones refused blobs and failed `/health`.

**Cause.** The first two holders kept an evictable output until an eighth of the disk was free.

**Fix.** They evict it below five sixteenths. For an output of an earlier sandbox that applies only if both other holders are within their budgets, so equal
mirrors keep three copies of those as before. An earlier attempt lacked that distinction, and so failed the set-up of mirror4/disk_replacement_loses_old_outputs.

**Cost.** Some outputs have two copies instead of three. One request to each mirror in a pass that meets such an output.

**Test.** tests/bugs/mirror8/releases_fill_mirror_with_evictable_outputs.py.
