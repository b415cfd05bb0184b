# Colluders' records make an accepted package uninstallable

**Found** by an independent model-run test. 40 of 400 operators appended their allowed records to 30 bound actions, and the bundle exceeded 128 MiB.

**Cause.** A bundle held about 900 of their records for each disputed action, although none could change its status.

**Fix.** Only records that can decide a status are required. The others share a budget. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/mirror/colluders_records_make_bundle_too_large.py, and in CI `colluders_records_enlarge_an_install_by_at_most_their_votes_on_a_local_output`.
