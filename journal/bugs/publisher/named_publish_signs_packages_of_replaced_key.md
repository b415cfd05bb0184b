# The new key signed a stolen key's packages

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** `publish NAME` and `promote` reused the latest release whoever had signed it.
- **Fix.** Both refuse a release of a replaced key. A whole publication now signs again even if nothing changed, so the hint works;
  its failure to do so was why an earlier check was removed.
- **Cost.** One whole publication after each rotation.
- **Test.** The script (required in CI).
