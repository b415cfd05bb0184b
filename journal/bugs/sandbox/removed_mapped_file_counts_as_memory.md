# On Btrfs, a removed and mapped file escaped `disk_bytes`

Found by running the sandbox's tests with their data on Btrfs. A build held 128 MiB under a limit of 32 MiB, and succeeded.

**Cause.** `maps` shows the device of the file system, and `stat` that of the subvolume. So the file counted as memory.

**Fix.** A removed and mapped file is on the build's disk unless it has one of the kernel's names for memory.

**Cost.** None known.

**Test.** `memory_and_files_without_a_name_are_counted` with `TMPDIR` on Btrfs, and the script `sandbox/removed_mapped_file_counts_as_memory`.
