# A revision defeated `Replaces: NAME (<= VERSION)`

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** dpkg failed with "trying to overwrite".
- **Cause.** dpkg ignores `Provides` for `Replaces`.
- **Fix.** The replacing binary, from the channel or the archive, is offered with `+~x` and also replaces `NAME` without a version. The
  marker keeps the files of existing versions unchanged.
- **Failed attempt.** That alone left the script failing, because the method runs before apt has the archive's new lists. The same delayed
  every hidden security update by one `apt update`. A hook now updates the channel again when those lists have changed.
- **Cost.** Each `apt update` runs `apt-cache dumpavail`, and reads the channel twice if the archive has changed.
- **Tests.** `revision_hides_no_update_and_defeats_no_replaces`, the script, and `revision_defeats_replaces_in_channel.sh`.
