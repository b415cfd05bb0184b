# The yank of a file that a patch left unchanged had no effect

Found by an independent model-run test of publishing and Debian. apt installed `1.0-1+~r1` after its yank.

**Cause.** The advisory `VERSION+build.ID` was compared with the version of a later, patched recipe.

**Fix.** One matcher in `hearth-core`, `is_covered_by_yank`, compares only the suffix of such an advisory. Existing advisories
gain this meaning, and the log's rules do not change.

**Test.** `yank_of_a_file_holds_in_later_versions_for_every_command`, `yank_of_a_file_or_a_patch_holds_in_every_version`.
