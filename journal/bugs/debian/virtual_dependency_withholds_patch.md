# A virtual dependency withheld a patch

**Found by.** An independent model-run test of apt. It is a regression of b7874267.

**Symptom.** An exact dependent's update required the patch's version and a virtual package whose provider was not installed.
The patch "would remove" the dependent and was never offered, so apt kept the update back too.

**Cause.** archive_dependents.rs looked up the names of a violated relation only as real packages.

**Fix.** If none of them has a candidate, the search asks `apt-cache showpkg` for the providers. One that satisfies the relation
then passes the same check as any other new dependency.

**Cost.** Three or four runs of `apt-cache` for each such relation. The search does not backtrack, so it tries only the first provider by name.

**Test.** The script, and `update_of_a_dependent_admits_a_patch_only_if_apt_can_install_it`.
