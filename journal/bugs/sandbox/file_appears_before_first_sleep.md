# A file that appeared just before a loop's first sleep advanced the clock

**Found by.** CI, where `probe-polling` of tests/interop/sealed.sh once printed 1704067200.112002000 instead of .012002000.

**Symptom.** One sleep of a polling loop reached later programs. A copy of the probe that also prints its iteration counts
showed it in 1 of 132 builds, under `nice` on one CPU beside one or two busy loops. Python had slept exactly once in that build.

**Cause.** Sleeps counted as a polling loop only if the file had changed after the first sleep began. A file that appeared
between the failed check and that sleep made the sleep look deliberate. The released versions have the same rule. Starvation
delays the first check until the producer has almost finished, and widens the interval.

**Fix.** The stub records the last eight paths for which a status call or an open failed with ENOENT. The supervisor collects
them at a fork, at the end of a sleep and at `exit_group`, and passes a child's on to its parent. If such a path names a file
after a sleep, the watch starts at that file's change time. A lookup is discarded once the process, or a child that it created
afterwards, changes any file, so `[ -f a ] || touch a; sleep 1; cat a` keeps its sleep.

Rejected by argument: starting the watch at the process's previous write, because writes to an open descriptor are not reported;
and counting every file of a concurrent process, because a pipe may order it before a deliberate sleep.

**Cost.** One more stop for each process of sandbox version 3. Version 2 is unchanged.

**Test.** `file_that_appears_between_the_first_check_and_the_first_sleep_ends_a_polling_loop`, and for the reverse
`sleep_counts_after_the_script_has_created_a_missing_file`.

**Open.** A loop that waits for other content in an existing file has no failed lookup. Its single iteration makes the same calls
as a program that reads a file, sleeps deliberately and reads it again, and only a stop at every read could date the first check.
`content_that_changes_between_the_first_check_and_the_first_sleep_ends_a_polling_loop` is the expected failure.
