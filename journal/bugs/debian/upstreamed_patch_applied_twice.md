# A fix that Debian also shipped was applied twice

Found by an independent model-run test of publishing and Debian. apt installed a file with two calls of `free`.

**Cause.** `--force` disabled the check for an applied patch, and fuzz matched on blank lines.

**Fix.** Patches apply without fuzz. That alone repeats a hunk whose context recurs, so the build also fails if any hunk applies
in reverse. Cost: a patch that needed fuzz must be refreshed; the next import rebuilds every Debian source.

**Test.** `each_change_of_a_random_patch_is_applied_exactly_once`, `applied_hunk_is_not_repeated_where_its_context_recurs`.
