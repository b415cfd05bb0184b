# A patch lost its modes and empty files

Found by an independent model-run test of publishing and Debian. It also changed debian/patches.

**Cause.** The direct changes were replayed through `diff -uNa`, which has neither.

**Fix.** The patched tree is kept, and the difference between the two quilt series is merged into it: by copy, by an exact
application, or not at all if it is there. Anything else fails. Cost: the next import rebuilds every Debian source.

**Test.** `each_change_of_a_random_patch_is_applied_exactly_once`.
