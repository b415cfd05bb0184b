# `yank` selected the correction of a faulty patch

Found by an independent model-run test of publishing and Debian. After a release without the source, the yank of `+local1` covered
the corrected patch.

**Cause.** The command recomputed one machine's versions from a history that ended at the gap.

**Fix.** A revision names a release, which is read directly. A version without one is searched in all releases, and is refused if
several patches have it. The command prints its advisories. Cost: without a revision or `--release`, the command reads every
release.

**Test.** tests/system/debian/yank_selects_the_correction.sh (required in CI).
