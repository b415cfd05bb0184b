# An epoch counted as a later upstream release

- **Found by** an independent model-run test of the apt method.
- **Symptom.** `1:1.0-1+local1` hid `1.0-1+deb13u1`. A unit test showed that `2-1+local1`, as a patch of version 1, hid
  `2-1+deb13u1`.
- **Cause.** Upstream versions were compared as text with the epoch, and only with the version to which the patch was
  applied.
- **Fix.** They are ordered without the epoch, and a later release stays only until the archive has it.
- **Cost.** None known.
- **Test.** The script, `offered_upstream_release_stays_only_until_the_archive_has_it`, and an epoch in the seeded model.
