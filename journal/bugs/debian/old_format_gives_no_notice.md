# apt gave no notice of a release without a trust domain

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Only the command line had that warning.
- **Fix.** The method and the hook give it too.
- **Cost.** None.
- **Test.** The script, which needs the binary of f65d1ca.
