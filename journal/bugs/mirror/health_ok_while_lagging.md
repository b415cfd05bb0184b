# A mirror that was cut off from the log stayed healthy

**Found** by an independent model-run test of the mirrors. After 60 s it lacked 15 accepted outputs and answered 200.

**Cause.** `/health` checked only the first catch-up.

**Fix.** It fails after 30 s without a new checkpoint. It uses no wall clock.

**Cost.** While the log is down, every mirror fails `/health`. They still serve reads.

**Test.** `a_mirror_without_a_new_checkpoint_fails_the_health_check`. The script is tests/system/mirror/health_ok_while_lagging.py.
