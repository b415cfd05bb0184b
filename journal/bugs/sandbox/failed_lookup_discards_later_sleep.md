# A failed lookup discarded a later deliberate sleep

**Found by.** An independent model-run test of the sandbox.

**Symptom.** After `job & [ -f result ] || wait; sleep 2; cat result`, later dates had the 2 s only if the job was fast.

**Cause.** Since 1ab4d68b a failed lookup backdates the watch of the next sleep. It did so even if the process had stopped looking for the file.

**Fix.** A successful status call or open removes the stub's latest failed lookup if the paths are equal. When the newest running child
of a single-threaded process exits after a write, and that process is blocked in a wait for it, the lookups of files that now exist are discarded.
Discarding them at every exit would restore the race of sandbox/file_appears_before_first_sleep.md, because a producer can exit before the loop's first sleep.

**Cost.** Up to three reads of `/proc` at the exit of a process that has written, and one pass over the path of a successful lookup.

**Test.** `sleep_counts_after_a_wait_for_the_producer_of_a_missing_file` and `sleep_counts_after_a_lookup_has_found_the_missing_file`.

**Open.** The sleep is still lost if the script waits through a pipe (sandbox/wait_on_pipe_discards_later_sleep), if the producer exits between the lookup
and the wait, or if a fork separates the failed lookup from the successful one.
