# Busy threads starved an older thread under `serial`

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** The supervisor took one status at a time, and `waitid` prefers newer tasks.

**Fix.** Under `serial` of version 3, it collects every available status before it resumes a task.

**Cost.** One more `waitid` for each batch of stops.

**Test.** `tests/system/sandbox/serial_busy_thread_starves_main_thread.sh`.
