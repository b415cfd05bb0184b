# A dependent did not fall back with its library

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** apt failed with "unmet dependencies".
- **Cause.** Only relations within a source were checked.
- **Fix.** A build is refused if it requires a version of another source's patched binary that neither the offer nor the imported version
  has. The search then resumes, until no such build is left.
- **Test.** The script (required in CI).
