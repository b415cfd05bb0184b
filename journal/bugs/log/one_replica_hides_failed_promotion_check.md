# One replica could hide a failed promotion check

Found by an independent model-run check of the core. With one of three replicas down, another omitted the check from its signed report, and `promote` put the broken replacement on `stable`.

**Cause.** For an unfinished release, the reports had to agree only on whether there is any regression.

**Fix.** They must also agree on the first blocking check, from which `promote` decides. See [the decision](../../signed-answers.md).

**Cost.** Two replicas that disagree on it give exit status 4 after 5 s.

**Test:** tests/system/log/one_replica_hides_failed_promotion_check.py, and `one_of_two_responders_decides_no_promotion_check` in crates/hearth-log/tests/replica/majority.rs.
