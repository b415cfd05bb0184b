# A patch of `debian/rules` set the version

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** `1.0-1+local1` hid `1.0-1+deb13u1`.
- **Cause.** The build checked only `debian/changelog`.
- **Fix.** A patched recipe lists the binaries that have the source's version in the archive, with any epoch, and the build fails if it gives one another. Other versions may depend on the root, so they stay unchecked, as does a patch that is added after its source has left the archive.
- **Cost.** Under `transitive`, the next import rebuilds each patched source.
- **Test.** The script, and `binary_must_have_the_archives_version`.
