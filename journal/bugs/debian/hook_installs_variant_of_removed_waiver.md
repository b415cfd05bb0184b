# apt installed a former waiver's variant from its cache

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The hook passed a file that the policy no longer permits.
- **Cause.** It checked that the policy accepts some blob of the output, not which.
- **Fix.** It compares that blob with the build's.
- **Test.** The script.
