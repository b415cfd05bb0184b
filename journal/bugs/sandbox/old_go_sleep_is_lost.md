# Programs from Go before 1.18 kept the old clock

Found by a model-run review of the clock. With Go 1.17.8, a sleep of 3 s during I/O took no logical time.

**Cause.** The supervisor knew only the newer symbol table and calling convention.

**Fix.** It also reads the two older tables, and arguments on the stack. That covers every version that runs timers in its scheduler, from 1.14. Go 1.14 itself was not available. Earlier versions run them in a goroutine, which calls no function with the expired timer. There the breakpoints are in the three callbacks and in `stopTimer`, and a callback stands for the earliest due timer with its argument. Before 1.12 an I/O deadline is absolute, and before 1.11 the scheduler sleeps with `select` or `pselect6`. Go 1.10 and 1.13 were run. The version in which deadlines changed and the timer's layout before 1.10 were not checked against a toolchain.

**Cost.** None known.

**Test.** The script `sandbox/go_timers_advance_clock` with Go 1.15 to 1.17. `sandbox/old_go_sleep_is_lost` installs Go 1.13, and saw 0 ms before the fix.
