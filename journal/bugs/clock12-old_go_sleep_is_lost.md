# Programs from Go before 1.18 kept the old clock

Found by a model-run review of the clock. With Go 1.17.8, a sleep of 3 s during I/O took no logical time.

**Cause.** The supervisor knew only the newer symbol table and calling convention.

**Fix.** It also reads the two older tables, and arguments on the stack. That covers every version that runs timers in its scheduler, from 1.14. Go 1.14 itself was not available. Earlier versions run them in a goroutine, and are not done.

**Cost.** None known.

**Test.** The script `clients2/go_timers_advance_clock` with Go 1.15 to 1.17. `clock12/old_go_sleep_is_lost` fails with Go 1.13.
