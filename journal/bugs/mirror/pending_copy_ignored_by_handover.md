# A mirror was healthy while only removed mirrors held a new output

**Found** when `a_mirror_is_healthy_only_once_it_has_copied_its_new_share_from_removed_mirrors` failed once at a load of about 100. The only listed mirror answered `/health` with 200 and lacked 5 of 24 outputs. An operator who had then retired the removed mirrors would have lost them.

**Cause.** The copy of a newly bound output does not count against `/health`. The scan after a change of mirrors found such a blob already queued, and left it so. By reading, the follower also adopted a charter before it had written the rows of the same page, so the scan could miss those blobs.

**Fix.** That scan makes every pending copy count as damage, and so a pending restoration for which the mirror is the primary. A charter is adopted only between pages.

**Cost.** After a start or a change of mirrors, `/health` also waits for the copies that are pending at that moment.

**Test.** `a_copy_that_is_pending_at_a_change_of_mirrors_fails_the_health_check`, which stops the only holder and so fails without the fix at any load. The order within a page has no test.
