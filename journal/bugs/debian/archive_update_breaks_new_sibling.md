# The archive's sibling removed a raised update

Found by the model that fixed a related bug. `apt-get install plugin` removed `tool`, which had the security update as `+~r0`.

**Cause.** The archive's file was raised only for an installed binary.

**Fix.** It is raised above an offered build too; see `debian/raised_version_breaks_new_sibling.md`.

**Test.** tests/system/debian/archive_update_breaks_new_sibling.sh (required in CI).
