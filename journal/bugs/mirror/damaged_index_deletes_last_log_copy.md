# A damaged index deletes the last copy of the log

Found by an independent model-run check of histories.
After the replicas had lost their disks, one flipped bit in an index made a mirror delete its intact leaves, and 3,000 acknowledged yanks were gone. A diverged mirror lost its history in the same way, and became healthy (`mirror/damaged_evidence_resets_diverged_mirror`).

**Cause.** Any mismatch removed the whole directory, on the assumption that the log still had every entry.

**Fix.** If the leaves match the signed checkpoint of either head, the mirror derives the other files from them, in place. It removes them only if they match neither, and then nothing proves them.

**Cost.** Two more passes over the leaves, in place of a download of the log.

**Test.** Both scripts, and `damage_to_a_derived_file_discards_no_leaf`. An earlier test expected an empty log after damage to a hash file, and now damages the leaves for that.
