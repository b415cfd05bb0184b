# A dropped dependent kept a yanked patch

**Found by.** An independent model-run test of apt. It is a regression: c4c3401 offered the correction, and let apt remove the dependent.

**Symptom.** A yanked patch's correction was withheld with a warning, although the archive's file of its exact dependent fits.

**Cause.** `list_breaking_builds` accepted only an archive's file above the installed version of the dependent. A channel's build is
above that file by its revision, and no release rebuilds a dropped source.

**Fix.** archive_dependents.rs selects the archive's file of such a dependent, and of each dropped binary that must change with it. It
checks every relation from and to those files against the machine after the upgrade. If one fails, the correction is still held back.
The index carries the selected stanzas to `ArchiveOffers`, which raises them, so a failed second query cannot offer the correction alone.

**Cost.** The dependent loses its own patch, if it had one, with a warning. A dependent that is pending or has failed still holds the
correction back, since a release can still supply it.

**Test.** The script, `dropped_dependent_returns_to_the_archive_only_if_that_removes_nothing` and
`replacement_is_offered_above_the_installed_build`.
