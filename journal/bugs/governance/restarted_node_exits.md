# A restarted scheduler exited

**Found by** an independent model-run test of the scheduler.

**Symptom.** A scheduler that started right after a SIGTERM exited with "Database already open".

**Cause.** The old process released its directory while the driver thread still had the database open.

**Fix and cost.** That thread shares the lock, and releases it after the database. It has no cost.

**Tests.** `directory_stays_locked_until_the_database_is_closed`
