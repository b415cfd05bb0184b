# Busy threads starved an older thread of a sealed build

**Found by.** The sandbox's tests on two CPUs beside four busy loops.

**Symptom.** `signalfd_record_of_a_forwarded_signal_has_all_fields` exceeded its limit of 120 s.

**Cause.** `waitid` prefers newer tasks. Only `serial` and `isolated` collected every status before resuming a task.

**Fix.** Every profile of version 3 does so. The test then took 7 to 9 s under that load.

**Cost.** One more `waitid` for each batch of stops.

**Test.** sandbox/busy_threads_starve_main_thread.
