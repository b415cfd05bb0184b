# Fallbacks and raised builds removed or hid exact dependents

- **Found by** an independent model-run test of the apt method (four scripts of clients14), and by reading
  (debian/dependent_misses_library_fallback).
- **Symptom.** `full-upgrade` removed a dependent after a second patch, a removed patch or the library's fallback. A library
  returned to the archive because its sibling had a later build. A machine missed a consistent earlier release.
- **Cause.** The check used a dependent's fallback even below its installed version, and skipped current dependents and
  raised builds. The archive's version counted although a fallback hid it. A skipped dependent stayed skipped after its
  library fell back.
- **Fix.** Each decision uses the higher of the installed and the offered build. A raised build is held back as a patched one
  is. Every hold-back reconsiders the skipped dependents.
- **Cost.** A removed patch stays installed, with a warning, until its exact dependents have a build without it.
- **Test.** The scripts, and relation_tests.rs. Only the script of debian14 covers the reconsidered dependents, so CI
  requires it.
