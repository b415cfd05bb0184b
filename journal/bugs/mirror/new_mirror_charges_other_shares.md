# A new mirror charged the shares of the others

**Found** by an independent model-run check of mirrors. After three mirrors were replaced with six, superseded outputs had under three copies, although each share fitted in its budget.

**Cause.** The charters of the replayed history did not list the new mirror, and an unlisted mirror holds every blob. Nothing released those charges once it was listed.

**Fix.** The charges of absent blobs that are placed elsewhere are released before the eviction that ends a replay, and after each change of the mirrors.
The script then still failed in one of four runs, in which two mirrors stored more than their share. By reading, the replay's last page was queued before its charter was adopted, so that page is now left to the scan.

**Cost.** One more pass over the table at each start and each such change.

**Tests:** `mirror/new_mirror_charges_other_shares`, and `a_replay_ends_with_charges_only_for_the_blobs_that_are_placed_here` in crates/hearth-mirror/src/eviction_tests.rs.
