# A build did not notice a disk quota

Found by a model-run review of the sandbox. Under a Btrfs quota, a failed `write` already voided a run of version 3 in both profiles. A write through a mapping did not, in either.

**Cause.** SIGBUS voided a run only if `statvfs` showed no free space, and that shows no quota.

**Fix.** [A SIGBUS within the mapped file](failed_read_is_signed.md) voids the run.

**Cost.** A build that extends a file just after another of its threads has faulted beyond the end loses its run.

**Tests.** `exceeded_quota_voids_the_run`, which also passed before, and the script `sandbox/disk_quota_is_not_noticed`.
