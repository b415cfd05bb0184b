# A netrc password after a `#` was published

Found by an independent model-run check of publishing. `publish` exited 0, and a client read the password.

**Cause.** Any `#` counted as the start of a comment.

**Fix.** Only a whole line is a comment. The keyword may have any case and quotes.

**Test.** tests/system/publisher/netrc_with_number_sign_is_published.sh.
