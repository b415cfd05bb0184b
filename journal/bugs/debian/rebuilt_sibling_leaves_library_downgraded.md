# A raised update satisfied relations that its content does not

- **Found by** an independent model-run test of the apt method, and by reading for another source
  (debian/update_breaks_dependent_of_patch).
- **Symptom.** `tool` 1.3, or a dependent that was built against a `+local1` patch, stayed beside a library that had returned
  to the archive.
- **Cause.** Offered builds were left out of the decision that an upstream release returns as a whole. More generally, apt
  compares `>= 1.3` with the raised version `1.3-1+~r0`.
- **Fix.** That decision covers the highest build of each binary. `replace_incompatible_builds` also offers the archive's
  file of every build whose relation fails for the built version of a raised file. Once that is installed, the build's stanza
  is omitted, so upgrades end.
- **Cost.** Such a dependent loses its own patch too until the next import, with a warning.
- **Test.** Both scripts, and `one_full_upgrade_installs_compatible_files_and_every_i386_rebuild`, which also passed with
  5,000 seeds.
