# log/stale_declaration_loses_records

Found by an independent model-run test of the operator's tools. A declaration made on a running replica took effect in a
later outage, and records were lost.

**Cause.** Only recovery read the file, and nothing removed it.

**Fix.** A starting replica deletes the file unread. The command waits for the replica to read it, and withdraws it
after 10 s.

**Cost:** `declare-lost` needs a waiting replica.

**Test:** `an_override_never_applies_to_a_later_outage` in crates/hearth-consensus/tests/group.rs.
