# An old source hid a contest from `audit`

Found by an independent model-run test of the client. A quorum of later operators was reported as plain dissent.

**Cause.** The rules of later rosters were computed only if the bundle itself showed differing records, and the dissent
came from the log.

**Fix.** The audit's detailed query requests them for its roots.

**Test.** `rules_of_later_rosters_are_available_before_a_bundle_shows_dissent` in
crates/hearth-inspect/tests/reports.rs.
