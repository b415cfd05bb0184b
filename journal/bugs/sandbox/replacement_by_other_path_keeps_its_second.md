# A file that was replaced through another path kept its second

**Found by.** An independent model-run check of the sandbox.

**Symptom.** After `../generated/module.py`, a new `generated/module.py` had the same whole second.

**Cause.** Earlier files were known by a hash of the unresolved path.

**Fix.** From version 5, the directory of the path is resolved first. Its inode number would also follow a renamed directory, but whether a number is reused depends on the file system.

**Failed attempt.** `canonicalize` is quadratic in the depth, and stalled a build with 1,300 levels (`sandbox/files_in_deep_directory_stall_build`, from an independent model-run test). The link of an `O_PATH` descriptor replaced it.

**Tests.** `sandbox/replacement_by_other_path_keeps_its_second`.
