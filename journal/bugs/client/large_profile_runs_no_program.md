# No program of a large profile started

**Found by.** An independent model-run check of the client.

**Symptom.** With 5,400 packages, every launcher failed with E2BIG.

**Cause.** A search path had an entry for each package, and Linux limits a variable to 128 KiB. The `PATH` of an image had the same fault.

**Fix.** After 64 KiB, one directory of symlinks stands for the rest. See [One build for each program](../../one-build-per-program.md).

**Test.** The script, which is too slow for CI, and `long_search_path_ends_with_a_union_of_all_packages`.
