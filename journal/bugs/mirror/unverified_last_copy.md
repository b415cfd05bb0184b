# Mirrors evicted their copies on the primary's word

**Found** by reading the code. A primary with unscrubbed damage, or one that lies, made the others delete the only intact copies. A model-run test also saw, once in 88 kills, a new primary lose confirmed files after a crash.

**Cause.** The primary confirmed a copy by its metadata, and before its row was flushed.

**Fix.** A mirror downloads and verifies the primary's copy before it evicts its own. The primary flushes its table before it confirms.

**Cost.** One download for each evicted copy.

**Test.** `a_confirmed_copy_counts_only_if_the_primary_serves_it_intact` and `the_row_of_a_confirmed_copy_is_on_disk`. tests/system/mirror/crash_after_handover_deletes_last_copy.py rarely hits the race.
