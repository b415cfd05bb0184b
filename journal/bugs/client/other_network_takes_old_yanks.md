# A query of another network erased remembered yanks

Found by an independent model-run test of the known issues. After an upgrade from f65d1ca, `why --trust-file OTHER`
removed the `yanked` mark from `list`.

**Cause.** The migration moved each profile's yanks.json into the state of whichever network was queried.

**Fix.** It moves them only into the state of the network in the stored trust file, and `init --force` runs it before
replacing that file.

**Test.** `yanks_of_a_profile_stay_with_its_network` in crates/hearth/tests/client/upgrade.rs.
