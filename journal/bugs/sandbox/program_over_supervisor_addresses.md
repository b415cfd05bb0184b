# A program loaded over 0x78000000 failed its build

It was the recorded cost of sandbox/large_array_corrupted.md.

**Cause.** The stub addresses its regions with 32-bit constants, and their 32 MiB fit nowhere else below 2 GiB.

**Fix.** A third image of the stub has its variables and trampolines at 0x100000, below the executable. It attaches the segment anywhere, aliases the first page there, and adds a displacement to each access to the steps. The supervisor selects it from the mappings at `execve`.

**Cost.** One read of `maps` for each program that is not position independent. A program linked to cover both addresses still fails, with the reason. The pinned result of `large-array` in version 3 changed from a failure to an output.

**Tests.** `program_with_a_large_array_is_sealed`, and the script `sandbox/large_array_corrupted`.
