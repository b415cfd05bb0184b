# A sibling with its own version, or from the archive, removed a raised binary

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** `apt-get install plugin` removed `tool`, also in `dropped_source_sibling_removes_raised_binary.sh`.
- **Cause.** The bound of `Breaks: tool (>> VERSION)` was derived from the binary's own raised version, which an epoch outranks and the
  archive's file lacks.
- **Fix.** A version can carry the bound, after `+~w`, so the rewritten file still depends only on its version. Each file of the channel or
  the archive that breaks a sibling only because of its revision gets one.
- **Cost.** Those versions are long.
- **Tests.** `binary_that_would_break_a_raised_sibling_is_raised_too`, `sibling_from_the_archive_accepts_a_revision`, and both scripts.
