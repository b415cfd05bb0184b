# A damaged index deletes the last copy of the log

Found by an independent model-run check of histories.
After the replicas had lost their disks, one flipped bit in an index made a mirror delete its intact leaves, and 3,000 acknowledged yanks were gone. A diverged mirror lost its history in the same way, and became healthy (`mirror/damaged_evidence_resets_diverged_mirror`).

**Cause.** Any mismatch removed the whole directory, on the assumption that the log still had every entry.

**Fix.** If the leaves match the signed checkpoint of either head, the mirror derives the other files from them, in place. That precedes a return to `synced-head`, which would discard the latest leaves.
Leaves that match neither head are removed only once a majority attests the head, since one flipped bit leaves the rest of a last copy intact.

**Cost.** Two more passes over the leaves, in place of a download of the log, also after a power loss that cost only an unsynced index run. Replacing damaged leaves takes a second check and 1 s more.

**Test.** Both scripts, `damage_to_a_derived_file_discards_no_leaf` and `damage_to_an_unsynced_hash_discards_no_leaf`. An earlier test expected an empty log after damage to a hash file. It now damages the leaves, and expects them to be kept.
