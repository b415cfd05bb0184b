# `seekdir` after a removal skipped files

Found by an independent model-run test of the sandbox. A program moved 10 of 20 files.

**Cause.** An offset was an index into whichever listing came next.

**Fix.** In version 3 an offset stands for a name, and a read continues after it. The supervisor keeps each distinct listed name.

**Cost.** A build may list 4,194,304 distinct names.

**Tests.** `directory_position_survives_removals`, and the script `sandbox/seekdir_skips_entries` in tests/system.
