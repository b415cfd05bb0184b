# A damaged index made accepted packages pending

An independent model-run test of the known issues found it with tests/system/client/damaged_source_denies_acceptance.py. [mirror/evidence_damage_never_repaired.md](../mirror/evidence_damage_never_repaired.md) has the cause, the fix and the test.
