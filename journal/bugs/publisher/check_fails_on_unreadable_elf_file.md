# A malformed ELF file failed a replacement's check

**Found by** an independent model-run check of the fixes of replacements.

**Symptom.** The check failed if a changed file had the ELF magic and `readelf` could not parse it.

**Cause.** `compare.sh` took every failure of `readelf` for a failure of the tool.

**Fix.** Exit status 1 on an old file is accepted if `readelf` accepts the same options with `--version`. The file exports what was listed. This costs one more process for each such file.

**Test.** tests/system/publisher/check_fails_on_unreadable_elf_file.sh.
