# The channel's stanza was taken for the archive's

- **Found by** an independent model-run test of the apt method.
- **Symptom.** With a patch that has the version of Debian's next upload, the upgrade failed with "Hash Sum mismatch".
- **Cause.** `apt-cache show NAME=VERSION` prints only the first source's stanza. Filtering its output, as a first attempt
  did, leaves none.
- **Fix.** `apt-cache show` and `apt-get download` run with a `sources.list.d` of symlinks that omits the channel.
- **Cost.** One run of `apt-config` for each.
- **Test.** The script (required in CI).
