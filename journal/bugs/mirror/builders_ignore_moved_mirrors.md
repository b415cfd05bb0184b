# Builders ignore moved mirrors

Found by an independent model-run test of the operator's tools.
Builders uploaded to moved mirrors' old URLs for 5 to 10 minutes.

**Cause.** No failed transfer refreshed the charter.

**Fix.** A failed upload or download does, and so does an attestation that names a later charter.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
