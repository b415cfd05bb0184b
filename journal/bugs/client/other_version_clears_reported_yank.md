# Another version's advisory cleared a reported yank

**Found by.** A model-run reading of the code.

**Symptom.** While the log was silent, a source could hide a reported yank and show a later advisory for another version, and the client forgot the report.

**Cause.** A report names no version, and any later advisory of the package counted as its [replacement](withdrawn_unseen_yank_refuses_install.md).

**Fix.** A later advisory lifts the refusal only for its own version. The report stays until a source shows that entry or the log confirms the package.

**Cost.** If the unseen yank was withdrawn, the other versions stay refused until the log answers once, or with `--allow-yanked`.

**Test.** `only_an_advisory_of_the_version_covers_a_reported_yank`.
