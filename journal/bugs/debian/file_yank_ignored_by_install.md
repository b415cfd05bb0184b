# Only apt knew the yank of a file

Found by an independent model-run test of publishing and Debian. `install` added the file, `audit` exited 0 and `status` showed no
yank.

**Cause.** Each component compared versions itself, and only the apt method knew `+build.ID`.

**Fix.** One matcher in `hearth-core`, `is_covered_by_yank`, compares only the suffix of such an advisory. Existing advisories
gain this meaning, and the log's rules do not change. The verifier, the client and `YankFinder` pass it the blob of each output.

**Test.** `yank_of_a_file_holds_in_later_versions_for_every_command`, `yank_of_a_file_or_a_patch_holds_in_every_version`.
