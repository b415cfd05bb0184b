# A mirror with a new disk was healthy without the outputs of late peers

**Found** by an independent model-run test of the mirrors. It started 4 s before its peers, copied 0 of 9 old outputs and answered `/health` with 200.

**Cause.** The handover repeated its queries only for removed mirrors.

**Fix.** By [the rule of two copies](../../two-last-copies.md), the first handover of a table also waits for the listed mirrors whose answers matter.

**Cost.** Such a mirror fails `/health` while one of them is down.

**Test.** `a_new_table_waits_for_listed_mirrors_and_a_plain_restart_does_not`, and tests/system/mirror/replaced_disk_skips_outputs_of_late_peers.py.
