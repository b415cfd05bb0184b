# A change of mode without a final newline was not applied

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** Import and publish succeeded, and the file kept its mode.
- **Cause.** GNU patch ignores a last header line without a newline, and exits 0.
- **Fix.** The build appends the newline to a header. A truncated line of a hunk is left to `patch`.
- **Cost.** None.
- **Test.** The script, and `last_git_header_needs_no_newline`.
