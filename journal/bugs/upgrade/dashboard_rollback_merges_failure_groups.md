# A dashboard's rollback merged its groups of failures

Found by an independent model-run check of upgrades.
A dashboard that returned to 0.2.0 put all failures that the later release had read into one group. The fix of the groups caused it.

**Cause.** That fix computes the groups when a page is read, and stored the row's field `cause` empty. 0.2.0 groups by that field.

**Fix.** The field holds the normalized line again.

**Cost.** The line keeps the package's name, so after a rollback equal errors that name their own packages are in separate groups.

**Test.** The script, and `stored_cause_tells_different_errors_apart`.
