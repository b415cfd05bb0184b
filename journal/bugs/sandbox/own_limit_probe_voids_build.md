# A build's own probe of a limit voided it

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** An accepted build that asks `io_setup` for 2,097,152 events could no longer be rebuilt.

**Cause.** [Every refusal at a shared limit](inotify_refusal_is_signed.md) voided the run.

**Fix.** A request above Linux's default limit is the build's own doing. A build that exhausts such a limit in several calls is still void, because their number depends on the host.

**Tests.** The script, and `exhausted_shared_limit_voids_the_run_unless_the_descriptor_limit_explains_it`.
