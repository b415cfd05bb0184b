# A patch removed a binary because a pin excludes a build of the channel

**Found by.** An independent model-run test of apt: debian/patch_removes_pinned_sibling and patch_removes_dependent_of_excluded_binary.

**Symptom.** After a versioned patch of a library, `full-upgrade` removed a pinned sibling that requires its exact version. It also removed
a dependent whose update needs a binary of the channel with the pin priority -1. There was no warning.

**Cause.** `list_breaking_builds` and `find_candidate` assumed that apt can install each build of the channel.

**Fix.** method/pins.rs gives the selected versions to `apt-cache --with-source`, so apt evaluates its own preferences. If they exclude
one, the method selects the builds again, and does not count that one as an upgrade or a candidate. `pinned_names` cannot serve: it
concerns the archive's versions, and has every binary that only the channel offers.

**Cost.** One more run of `apt-cache` in an update that offers another version of an installed binary. The temporary index has no
`Release` file, so a pin of the channel's release does not apply to it.

**Test.** Both scripts, `build_that_a_pin_excludes_does_not_admit_a_patch` and `only_a_pin_of_the_binary_excludes_an_offered_version`.
