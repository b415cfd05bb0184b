# The stub wrote into a program's static array

Found by an independent model-run test of the sandbox. A non-PIE program with 2.1 GB of static data had changed elements and saw real file times.

**Cause.** The stub's bootstrap ignored the results of `mmap` and `shmat`.

**Fix.** Version 3 fails the build, and names the program and the address. The regions were not made relocatable, because the stub addresses them absolutely and trampolines need a 32-bit jump.

**Cost.** Such a program needs -pie or the isolated profile.

**Tests.** `program_that_occupies_the_supervisors_addresses_fails_the_build`, and the script `sandbox/large_array_corrupted` in tests/system.
