# A damaged index made accepted packages pending

**Found** by an independent model-run test of the mirrors. After one zeroed block in an index run, or one flipped bit in `evidence/head`, `install --no-mirrors` said that too few operators had vouched.

**Cause.** No proof shows that a key is absent, and no reader checked the index.

**Fix.** The head and each bucket have a CRC-32, where released clients ignore it. A mismatch fails the request, and the mirror rebuilds its files. It also checks all of them every ten minutes. Hashing a run when it is opened was rejected: it misses later damage, and a remote reader has only ranges. A static copy made by an earlier version stays unchecked.

**Cost.** Runs are up to 1.6% larger, and a reader of static files makes one more request for each.

**Test.** `damage_to_an_index_entry_fails_the_lookup_and_hides_no_leaf`, and tests/system/mirror/evidence_damage_never_repaired.py.
