# A withheld variant kept every mirror unhealthy

**Symptom.** After the removal of a dead mirror, the others failed `/health` without a time limit if one logged variant had never been uploaded.

**Cause.** A handover awaited silent mirrors for every missing blob, and no blob was given up while a handover waited.

**Failed attempt.** Awaiting no blob that every mirror had once denied left all three mirrors waiting. A mirror that becomes a holder
through the change has never asked, which is the likely cause.

**Fix.** A variant or a failure log is awaited for 60 s from the scan or the change of mirrors. Those of later records are not awaited, so a lying operator cannot extend the wait.

**Test.** mirror/withheld_variant_blocks_handover.
