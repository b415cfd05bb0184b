# An added binary of another build type was silently omitted

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The build succeeded without it and its files.
- **Cause.** Only built files were checked, and the build types come from the archive's binaries.
- **Fix.** Binaries in `debian/control` whose type is not built are checked too.
- **Test.** `binary_of_another_build_type_fails_the_build`.
