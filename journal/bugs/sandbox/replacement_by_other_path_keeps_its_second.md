# A file that was replaced through another path kept its second

**Found by.** An independent model-run check of the sandbox.

**Symptom.** After `../generated/module.py`, a new `generated/module.py` had the same whole second.

**Cause.** Earlier files were known by a hash of the unresolved path.

**Fix.** From version 5, the directory of the path is resolved first. Its inode number would also follow a renamed directory, but whether a number is reused depends on the file system.

**Cost.** On a loaded machine, creating 20,000 files took 1.25 to 1.51 s, against 1.15 to 1.40 s before.

**Tests.** `sandbox/replacement_by_other_path_keeps_its_second`.
