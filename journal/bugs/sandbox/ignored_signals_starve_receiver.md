# Ignored signals starved a thread that waited for a CPU

**Found by.** A timeout of `dynamic_program_gets_the_results_of_the_host` on a busy machine.

**Symptom.** With its main thread under `SCHED_BATCH` on a CPU with four busy loops, seed 3 had not finished after 54 s. Samples showed the same remainder of a `sendfile`.
Starving the whole build did not reproduce it in over 300 runs, because that slows the sender too.

**Cause.** A traced thread stops for an ignored signal. If its wait for a CPU then exceeds the interval between signals, the next one is always pending.

**Fix.** After every eighth signal, if that is ignored, the tracer resumes only the receiver until it sleeps, has computed for a tick or has stopped 64 times. A sender then stays at its next sleep.
The same test took 14 s in all. This changes only the order of stops, so version 3 has it too.

A wrong guess was that restarts extend the timeouts of `ppoll` and `select` without a bound: with three senders, waits of 3 ms took at most 125 ms. Blocking the signal was rejected by argument: the program
would see the changed mask, and its children would inherit it.

**Cost.** Other threads wait for at most 100 ms for each such stop. A sender that never stops, such as a loop of `kill` alone, is not slowed.

**Test.** `ignored_signals_do_not_starve_a_thread_that_waits_for_a_cpu`.
