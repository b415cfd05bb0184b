# A proposal file changed `max_forgery_risk`

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** 1e-30 gave "the signature is invalid", and 2^-30 was logged as another number.

**Cause.** `serde_json` parses floating-point numbers inexactly by default.

**Fix.** Its feature `float_roundtrip` is on.

**Cost.** Not measured. No hot path parses JSON numbers.

**Test.** `a_proposal_file_keeps_every_bit_of_max_forgery_risk` in `crates/hearth/src/admin/proposal.rs`.
