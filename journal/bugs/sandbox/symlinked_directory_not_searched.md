# A linked `bin` or `lib` was in no search path

Found by an independent model-run test of the sandbox. The build ran the root's program instead of the dependency's.

**Cause.** The lookup followed no symbolic link.

**Fix.** Version 3 resolves links that stay within the input. A link into another package is still not searched.

**Cost.** None.

**Tests.** `directory_behind_a_symbolic_link_is_searched`, and the script `sandbox/symlinked_directory_not_searched` in tests/system.
