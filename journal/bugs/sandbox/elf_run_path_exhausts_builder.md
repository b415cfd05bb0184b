# A small ELF file exhausted the builder's memory

Found by an independent model-run test of the sandbox. A 200 KB output with 6,000 run path entries grew each builder beyond 1 GiB.

**Cause.** The check of an output's needs expanded every entry, in the builder and outside all limits. The parser also allocates 24 bytes per string of a table.

**Fix.** Tables and names are measured before they are parsed or expanded. Version 3 fails a build that exceeds a limit. Version 2 leaves that file unchecked, so that no accepted output is lost. The check also obeys the timeout and cancellation.

**Cost.** Limits on ELF tables, in docs/sandbox.md.

**Tests.** `elf_file_with_oversized_tables_fails`, and the script `sandbox/elf_run_path_exhausts_builder` in tests/system.
