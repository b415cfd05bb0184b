# Concurrent `status` commands denied that a release was served

Found by an independent model-run check of a crowd's commands. 62 of 100 commands on 30,000 packages exited 0 with "30000 accepted but
not served by a mirror", while installs worked.

**Cause.** Each command made every mirror read the whole release, a mirror refused all but two such requests, and the client took no
answer for "not served".

**Fix and cost.** See [shared reports](../../shared-release-reports.md).

**Test.** `status_comes_from_the_log_and_installable_from_a_mirror` in crates/hearth/tests/client/freshness.rs, and
`equal_requests_share_a_report_until_it_expires_or_is_unusable` in crates/hearth-mirror/src/shared_reports.rs.
