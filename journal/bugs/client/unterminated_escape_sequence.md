# The dashboard dropped the rest of a build log

- **Found by:** an independent model-run test of the dashboard in a browser.
- **Symptom:** Nothing was shown after an unterminated escape sequence.
- **Cause:** `strip_str` removes a control string up to its terminator, across lines.
- **Fix:** Each line is stripped separately. One with an unterminated sequence is shown whole, with its control characters escaped.
- **Test:** `unterminated_escape_sequence_removes_no_text` in `crates/hearth-dashboard/src/pages/blobs.rs`.
