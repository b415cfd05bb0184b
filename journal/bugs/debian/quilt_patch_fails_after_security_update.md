# A patch that appends to `series` failed after a security update

Found by an independent model-run test of the fixes to publishing and Debian. `patch` rejected the hunk for `series`.

**Cause.** Without fuzz, a hunk that lacks trailing context applies only at the end of the file.

**Fix.** The lines after the last hunk's old text are removed from `series`, and appended again after the patch. That also covers
a `series` that both sides create. A line that both add fails the build. Fuzz stays off, because it applied hunks twice. Cost: the
next import rebuilds every Debian source.

**Test.** `change_of_the_series_carries_over_to_an_update_that_appends_to_it`.
