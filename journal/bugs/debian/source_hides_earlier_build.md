# A false listing hid an earlier build

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** apt installed the archive's unpatched file.
- **Cause.** The unsigned listing of an earlier release decided which packages it lacks.
- **Fix.** Each absence is queried, which the log confirms. For more than 64, the whole listing is checked against the release's root
  instead.
- **Cost.** More queries after a release that adds sources.
- **Test.** The script (required in CI).
