# The yank of a failed check selected no fallback

Found by an independent model-run check of histories. A new client could not install a package after a failed second fix was yanked.

**Cause.** The client read a check's result before its yank.

**Fix.** It reads the yank first. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/yank_of_failed_check_selects_no_fallback.py, and `the_yank_of_a_failed_check_selects_its_fallback` in crates/hearth/tests/client/replacements.rs.
