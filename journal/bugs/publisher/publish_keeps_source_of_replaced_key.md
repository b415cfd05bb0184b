# `publish` signed the source bytes of a stolen key's release

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Without the check of the latest release's signer, the blob ids of uncached downloads came from a replaced key.
- **Fix.** They count only if a current publisher signed that release.
- **Cost.** After a key rotation, uncached sources are downloaded again. `publish NAME` before a whole publication still
  signs the other packages with their sources, which later publications then trust.
- **Later.** `publisher/named_publish_signs_packages_of_replaced_key.md` restores the check, with a hint that works.
- **Test.** The script (required in CI).
