# A re-import withdrew the yank of a file

Found by an independent model-run test of publishing and Debian. After a `+b1` of its sibling, the identical file was offered
again.

**Cause.** The advisory `VERSION+build.ID` matched only that recipe version.

**Fix.** One matcher in `hearth-core`, `is_covered_by_yank`, compares only the suffix of such an advisory. Existing advisories
gain this meaning, and the log's rules do not change.

**Test.** `yank_of_a_file_holds_in_later_versions_for_every_command`, `yank_of_a_file_or_a_patch_holds_in_every_version`.
