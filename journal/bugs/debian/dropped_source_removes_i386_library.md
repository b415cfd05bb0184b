# An install removed an i386 library after its source was dropped

- **Found by** an independent model-run test of the apt method.
- **Cause.** No amd64 file had the revision under which the i386 instance was installed.
- **Fix.** The archive's amd64 file is offered under that revision.
- **Cost.** None known.
- **Test.** The script (required in CI).
