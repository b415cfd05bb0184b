# One failed probe disabled a builder's sandbox profile until its restart

**Found** by a model-run search for the cause of a set-up failure of tests/system/scheduler/builder_power_loss_loses_accepted_output.py. Under overload, a restarted builder
logged "refusing builds in this profile". A nearly full disk at the start does the same on every run. On three operators, no release of a command then finishes.

**Cause.** The builder probed each profile once, and took every error for a lack of support, also a pause of the sandbox or a shortage of space.

**Fix.** It repeats a probe that failed with any error but `Unsupported`, after 1 s and then at doubling intervals of up to 30 s, and offers the profile from its next poll on.
Waiting at the start instead would have delayed the uploads of the outbox.

**Cost.** A machine whose probes never pass, as without user namespaces, repeats them every 30 s.

**Tests.** `a_profile_is_added_once_a_temporary_error_of_its_probe_ends`, and tests/system/scheduler/failed_probe_disables_builder.py, which fails without the fix.
