# A revision defeated `Replaces: NAME (<= VERSION)`

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** dpkg failed with "trying to overwrite".
- **Cause.** dpkg ignores `Provides` for `Replaces`.
- **Fix.** The replacing binary, from the channel or the archive, is offered with `+~x` and also replaces `NAME` without a version. The
  marker keeps the files of existing versions unchanged.
- **Cost.** Each `apt update` runs `apt-cache dumpavail`.
- **Tests.** `revision_hides_no_update_and_defeats_no_replaces` and the script. Neither covers a replacing binary from the channel.
