# A mirror or cache that was restarted right after a kill exited

**Found** by an independent model-run test of the mirrors. It reported "Address already in use".

**Cause.** A killed process holds its port until the kernel has released its memory.

**Fix.** Every listener retries for 5 s.

**Cost.** A port that another program uses is reported 5 s later.

**Test.** `bind_waits_for_the_previous_owner_of_the_port`. The script is tests/system/mirror/restart_after_kill_exits.py.
