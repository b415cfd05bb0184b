# Two consecutive diffs lost their changelog entries

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The build had no version of its own.
- **Cause.** The last hunk's old version was compared with the archive's.
- **Fix.** The first hunk gives the old version.
- **Test.** `consecutive_diffs_span_both_changelog_entries`.
