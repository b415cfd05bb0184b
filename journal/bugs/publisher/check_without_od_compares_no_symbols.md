# Without od, the check compared no symbols

Found by an independent model-run check of publishing. In a root without `od`, a fix with another soname passed, and the upgraded program did not start.

**Cause.** `od` ran inside a condition, so its failure read as "no ELF file".

**Fix.** The script needs no `od`, and runs no program in a condition or a pipeline. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/check_without_od_compares_no_symbols.sh.
