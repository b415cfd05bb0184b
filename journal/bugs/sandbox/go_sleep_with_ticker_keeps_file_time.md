# A ticker hid a Go sleep from file times

Found by an independent model-run test of Go programs in the sandbox. Files before and after a sleep of 2 s had the same second.

**Cause.** The ticker divided the sleep into timeouts of 100 ms, and only one of a second counts as a sleep.

**Fix.** See sandbox/go_computation_advances_clock.md.

**Cost.** The same.

**Tests.** The script `sandbox/go_sleep_with_ticker_keeps_file_time`.
