# A patch without a hunk was refused

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** `git diff` of a changed mode failed the import.
- **Cause.** The parser required a hunk.
- **Fix.** Git's headers for a mode, an empty file, a rename and a copy count as a change.
- **Cost.** None known.
- **Test.** The script, and `git_diff_needs_no_hunk`.
