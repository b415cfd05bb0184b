# The archive's 1.2+deb13u1 replaced a patch's 1.2.1

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** The suffix `.1` of a native version counted as a local version.
- **Fix.** A dot and a digit start a later upstream release, unless they extend a Debian revision.
- **Cost.** None known.
- **Test.** The script.
