# A source with the epoch 0 could not be patched

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** The build failed with "the patch gives tool the version 1.0-1 instead of 0:1.0-1".
- **Cause.** `dpkg-deb --field` omits that epoch, and the check compared text.
- **Fix.** It uses `dpkg --compare-versions`.
- **Cost.** None.
- **Test.** The script, and `binary_must_have_the_archives_version`.
