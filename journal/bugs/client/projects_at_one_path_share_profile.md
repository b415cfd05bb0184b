# A checkout ran another checkout's version

**Found by.** An independent model-run check of the client.

**Symptom.** Two containers with a shared home had different checkouts at one path. After the second one's `sync`, the first ran the second's version.

**Cause.** The path names the profile, and nothing compared it with the lock file.

**Fix.** `run`, `shell` and `env` with `--project` make that comparison, and so do the launchers of a profile with several checkouts. See [One build for each program](../../one-build-per-program.md).

**Cost.** Such checkouts must run `sync`, which works offline, whenever they alternate. So must a checkout whose lock file changed.

**Test.** The script, and `profile_of_two_checkouts_runs_only_the_locked_build_and_stays_for_both`.
