# The check ignored the symbols of programs

Found by an independent model-run check of publishing. A fix of an interpreter dropped a function that its executable exports. The check passed, and modules no longer loaded.

**Cause.** `compare.sh` compared symbols only for paths named like a shared library.

**Fix.** It compares every changed ELF file. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/check_ignores_symbols_of_programs.sh.
