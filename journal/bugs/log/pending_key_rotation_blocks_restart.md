# An outage during a key rotation needs a declaration (open)

**Found by.** An independent model-run test of the log.

**Symptom.** If a majority restarts between a replacement at the same URL and the change of the key, the log waits for `declare-lost`.

**Cause.** Recovery waits for every learner (log/wiped_retired_replica_hides_learner.md), and two replicas cannot answer at one URL.

**Why no safe rule resumes.** Take a second run in which replica 4 replaced replica 3 on a new machine under the same name, while replica 2
was down. Replicas 1 and 4 acknowledge an entry, and replica 1 is restored from a backup. The name then resolves to the old machine again.
Replicas 1 to 3 have the same disks and messages in both runs. In the second, only one current disk is lost, and to resume forks the log.

**Test.** The script, which is expected to fail.
