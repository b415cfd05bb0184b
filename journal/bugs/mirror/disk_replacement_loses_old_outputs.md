# Replacing disks lost outputs of an earlier sandbox

An independent model-run test of the mirrors replaced three disks, 82% full, one at a time, and lost outputs of 4ae497b.

A replay over `max_bound_bytes` drops each absent output of an earlier sandbox, and a mirror other than the primary copied it again only with a
quarter of its disk free. A replay that evicts now sets a marker in the table, and such a mirror copies each of these outputs that another stores.
The cost: it also copies those that it had evicted, so a small mirror beside a large one can fill its disk and fail `/health`.

That cost was removed later: [the rule of two copies](../../two-last-copies.md).

Tests: `a_replaced_disk_that_was_82_percent_full_has_space_for_its_copies_but_is_not_filled` for the threshold, `a_replay_expects_an_output_of_an_earlier_sandbox_only_if_a_mirror_stores_it` for the copy, and `tests/system/mirror/disk_replacement_loses_old_outputs.py`.
