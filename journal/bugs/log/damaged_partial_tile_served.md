# log/damaged_partial_tile_served

Found by an independent model-run test of the log. A damaged hash was served in a partial tile.

**Cause.** Only requests for the full width were checked.

**Fix.** Every width is checked, against the parent hash or a copy of the last tile in memory.

**Cost:** 255 hashes for each partial read of a full tile.

**Test:** `a_damaged_hash_is_found_at_every_tile_width` in crates/hearth-log/src/storage/leaves.rs.
