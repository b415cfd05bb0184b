# audit passed a variant whose waiver was removed

Found by an independent model-run test of the client. `audit` exited 0 for installed bytes that `install` refused under
the same policy.

**Cause.** It compared closure ids, which all variants of a local output share.

**Fix.** Each installed waived output must be the one that the policy selects.

**Test.** `audit_refuses_a_variant_whose_waiver_is_removed` in crates/hearth/tests/client/inspect.rs.
