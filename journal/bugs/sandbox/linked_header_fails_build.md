# A linked header counted as a need

Found by an independent model-run test of sandbox version 3, before its release. A program failed to build because `__FILE__` named a symbolic link under `/pkg/.search/include`.

**Cause.** The check took the link's mode 0777 for that of an executable.

**Fix.** It follows links and judges the file that they lead to. A path under `/pkg/.search/include` in a binary is no need, whatever its mode.

**Cost.** None known.

**Tests.** `header_that_a_binary_names_is_no_need`, and the script `sandbox/linked_header_fails_build` in tests/system.
