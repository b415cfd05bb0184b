# A yanked patch returned with a security update

Found by an independent model-run test of publishing and Debian. `apt-get upgrade` installed it without a warning.

**Cause.** The advisory `VERSION+patch.DIGEST` matched only that version of the archive.

**Fix.** One matcher in `hearth-core`, `is_covered_by_yank`, compares only the suffix of such an advisory. Existing advisories
gain this meaning, and the log's rules do not change.

**Test.** `yank_of_a_patch_holds_after_an_update_but_not_for_its_correction`.
