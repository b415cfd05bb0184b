# A `signalfd` record of a forwarded signal lacked fields

Found by a model-run review of the sandbox. `ssi_status` was wrong.

**Cause.** The kernel selects a record's fields by its code, and treats the tracer's internal code like that of `sigqueue`.

**Fix.** The tracer moves the fields of SIGCHLD and of a timer to their offsets, and adds the CPU times from its own copy. The timer and the CPU times have no test.

**Cost.** One more read of `/proc` for each forwarded SIGCHLD.

**Tests.** `signalfd_record_of_a_forwarded_signal_has_all_fields`.
