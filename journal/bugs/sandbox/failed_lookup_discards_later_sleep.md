# A failed lookup discarded a later deliberate sleep

**Found by.** An independent model-run test of the sandbox.

**Symptom.** After `job & [ -f result ] || wait; sleep 2; cat result`, later dates had the 2 s only if the job was fast.

**Cause.** Since 1ab4d68b a failed lookup backdates the watch of the next sleep. It did so even if the process had stopped looking for the file.

**Fix.** A successful status call or open removes the stub's latest failed lookup if the paths are equal. When the newest running child
of a single-threaded process exits after a write, and that process is blocked in a wait for it, the lookups of files that now exist are discarded.
Discarding them at every exit would restore the race of sandbox/file_appears_before_first_sleep.md, because a producer can exit before the loop's first sleep.

**Cost.** Up to three reads of `/proc` at the exit of a process that has written, and one pass over the path of a successful lookup.

**Test.** `sleep_counts_after_a_wait_for_the_producer_of_a_missing_file` and `sleep_counts_after_a_lookup_has_found_the_missing_file`.

## A wait through a pipe

The sleep was still lost if the script waited through a pipe. Removing the record of failed lookups would restore [the race that failed CI](file_appears_before_first_sleep.md).
Instead a failed lookup backdates the watch only for the program that made it: a loop repeats its check, and `[ -f result ]` followed by `cat result` is no loop.
A polling loop that ends also stops the watches that its sleeps started in its ancestors.

**Tests.** `sleep_counts_if_another_program_reads_the_missing_file`, `sleep_counts_after_the_polling_loop_of_a_child`, and the scripts sandbox/wait_on_pipe_discards_later_sleep and sandbox/polling_child_discards_later_sleep.

**Open.** `[ -f result ]; read line <pipe; sleep 2; [ -f result ]` still loses its sleep after a failed first check. One iteration of `until [ -f result ]; do read line <pipe; sleep 2; done`
makes the same calls, so no rule serves both.
