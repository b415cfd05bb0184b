# audit missed a contest by later operators

Found by an independent model-run test of the client. Three operators joined after an acceptance and built another
output, and `audit` exited 0.

**Cause.** It judged dissenters by the draw's roster alone, while an acceptance also tries the count clause of each
later roster.

**Fix.** Both use the same rules.

**Test.** `operators_of_a_later_roster_can_contest_an_output` in crates/hearth-inspect/tests/reports.rs.
