# A raised version hid updates once its source was dropped

Found by an independent model-run test of the fixes to publishing and Debian. The machine kept the vulnerable file, without a
warning.

**Cause.** The method looked for hidden updates only among the latest release's binaries.

**Fix.** It checks every installed binary and every offered one. Only a raised one costs a run of `apt-cache`.

**Test.** tests/system/debian/dropped_source_hides_security_update.sh (required in CI).
