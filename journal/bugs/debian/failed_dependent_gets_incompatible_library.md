# A dependent that fails to rebuild runs with a later library (open)

- **Found by** an independent model-run test of the apt method.
- **Symptom.** A machine keeps `application` of release 1 beside the library of release 3, against which it does not build.
- **Cause.** A patch sets no version, so no relation separates the library's builds.
- **No fix.** The only states without that pair hold the library back, or remove the dependent. The first lets one failed build hide a
  security patch, and `dependent_misses_library_fallback.sh` requires the opposite after the same steps. No code was tried; see
  [the decision](../../debian-versions.md#a-patch-does-not-set-the-version).
- **Test.** `failed_dependent_gets_incompatible_library.sh`, an expected failure.
