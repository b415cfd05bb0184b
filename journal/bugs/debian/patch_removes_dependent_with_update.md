# A patch removed a dependent whose update apt cannot install

**Found by.** An independent model-run test of apt: the four scripts debian/patch_removes_*, and exact_dependents_slow_update.
They are regressions of c85435d.

**Symptom.** `full-upgrade` removed an exact dependent without a warning, if the archive had a later version of it that is pinned away,
lacks a dependency, or requires an exact sibling or virtual package of the patched source. Each dependent also ran `apt-cache` twice.

**Cause.** `list_breaking_builds` checked only those relations of the update that name the patched binary, and assumed that apt takes it.

**Fix.** An update passes the same check as the file of a dropped dependent, in archive_dependents.rs. That adds apt's candidate of each
name in a violated relation, until all relations hold or no candidate is left. A held or pinned binary has no candidate. One query
fetches the stanzas of all installed binaries, and only a dependency that is not installed takes another.

**Cost.** The search does not backtrack, remove a package or look up the providers of a virtual one. If an update needs that, the patch
is held back, with a warning, until the update is installed.

**Test.** The scripts, `update_of_a_dependent_admits_a_patch_only_if_apt_can_install_it` and
`binary_is_pinned_if_its_priority_excludes_the_archives_version`.
