# `audit` reported the revoked key of an unused waiver

Found by an independent model-run test of the client. `audit` said that a locally built package passed only with
the revoked key of a waived operator.

**Cause.** It judged the policy's variant instead of the profile's.

**Fix.** As in `export`, a waived output that is installed as a local build counts as `built_locally`.

**Test.** `audit_ignores_the_revoked_key_of_a_replaced_variant` in crates/hearth/tests/client/inspect.rs.
