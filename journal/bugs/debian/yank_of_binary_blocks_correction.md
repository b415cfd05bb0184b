# The yank of a binary withheld the correction of its library

Found by an independent model-run test of the fixes to publishing and Debian. The machine kept the faulty library.

**Cause.** The yank covered the file as well as the patch, and the correction left that file unchanged.

**Fix.** The file is yanked only if no correction can leave it unchanged: it has no `Depends`, `Pre-Depends` or `Recommends` on a
sibling, or it exists without a patch. Cost: any change of the patch that changes a sibling counts as a correction of such a
binary.

**Test.** `file_is_not_yanked_if_a_sibling_may_correct_it`.
