# apt took another release's security update

- **Found by** an independent model-run test of the apt method.
- **Cause.** Each index got the priority of its version, so a release that shared a version with the default one counted as preferred.
- **Fix.** The preferred release is that of the index with the highest priority of its own.
- **Cost.** None.
- **Test.** The script, and `shared_version_does_not_make_another_release_preferred`.
