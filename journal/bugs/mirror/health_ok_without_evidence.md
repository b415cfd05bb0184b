# A mirror without evidence stayed healthy

**Found** by an independent model-run check of mirrors under load. After it had discarded damaged evidence, a mirror served 0 of 123 entries, and `/health` answered 200 for up to 30 s.

**Cause.** The check read only whether the table of blobs had caught up, which stays true.

**Fix.** It also fails while the evidence has fewer entries than the table has applied.

**Tests:** `mirror/health_ok_without_evidence`, and `a_mirror_that_has_lost_its_evidence_fails_the_health_check` in crates/hearth-mirror/src/node.rs.
