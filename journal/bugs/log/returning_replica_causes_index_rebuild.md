# A replica rebuilt its index after an accepted loss

Found by CI on efb1d7b, where log/paused_replica_returns_after_data_loss failed once.

**Symptom.** The returning replica archived its abandoned entries and served the same leaves as replica 1, but another replica rebuilt its index.

**Cause.** Unknown; the script does not keep the replicas' logs. 9f34d14 had just changed the timing of recovery.
The script then passed 70 of 70 runs with that commit and 70 of 70 without it, 20 to 40 at a time.

**Open.** The script is unchanged, and CI still requires it.
