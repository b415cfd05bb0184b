# An unknown output gave no file or line

Found by an independent model-run test of publishing and Debian. The error named only the directory.

**Cause.** `locate_error` lacked this case.

**Fix.** It points at the dependency.

**Test.** `unknown_output_is_an_error_at_its_line`.
