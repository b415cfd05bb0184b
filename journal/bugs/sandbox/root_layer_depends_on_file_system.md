# A directory's link count depended on the file system

Found by an independent model-run test of the sandbox. A root layer that stored `ls -l` differed between the overlay and the copy.

**Cause.** The stub did not pin `st_nlink`.

**Fix.** Version 3 reports 1 for every directory, as Btrfs does.

**Cost.** A link count does not give the number of subdirectories. The first fix also gave a removed directory one link.

**Tests.** `directory_has_one_link`, and the script `sandbox/root_layer_depends_on_file_system` in tests/system.
