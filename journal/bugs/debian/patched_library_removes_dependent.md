# A patched library removed a dependent whose rebuild had failed

- **Found by** an independent model-run test of the apt method.
- **Cause.** A build was held back only for the binaries of its own source.
- **Fix.** `list_breaking_builds` holds back a patch whose own version breaks a relation of such an installed binary.
- **Cost.** The patch does not reach that machine until the dependent is rebuilt or removed. `apt update` names it.
- **Test.** The script (required in CI).
