# A hunk was applied twice

Found by an independent model-run test of publishing and Debian. The patch had a pushed quilt patch and a direct edit of the same
file.

**Cause.** The direct changes were replayed on the new series with `--force` and fuzz.

**Fix.** The patched tree is kept, and the difference between the two quilt series is merged into it: by copy, by an exact
application, or not at all if it is there. Anything else fails. Cost: the next import rebuilds every Debian source.

**Test.** `each_change_of_a_random_patch_is_applied_exactly_once`.
