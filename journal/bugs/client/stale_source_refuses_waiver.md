# An old source hid the record that a waiver needs

Found by an independent model-run test of the client. With an old first source, an install asked for consent to build a
package that a waiver covers.

**Cause.** A local output counted as independent of missing entries.

**Fix.** If a waiver covers it and no record applies, the client confirms the votes with the log and asks the other
sources. With a silent log, such an install waits up to 5 s and then builds locally.

**Test.** `stale_source_does_not_hide_the_record_of_a_waived_operator` in
crates/hearth-evidence/tests/evidence/confirmation.rs.
