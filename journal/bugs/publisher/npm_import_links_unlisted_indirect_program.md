# `import npm` linked an indirect dependency's program that the recipe did not list

Found by an independent model-run check of the importers. The build exited 0 with the wrong `bin/tool`, for a recipe without `conflicts` whose template a later import had rewritten,
and for an indirect dependency with `directories.bin` whose lock entry has no `bin`.

**Cause.** The template [replaced only the links in `conflicts`](npm_import_overrides_program_link.md).

**Fix.** The importer always writes `conflicts`. Without that file, the template replaces each link that has a FILE, as it did when the recipe was imported.
It also replaces a link into another package that has `directories.bin`. A recipe without FILE keeps npm's links.

A link that an install script has changed stays, also if the script is an indirect dependency's. `npm ci` gives the same, and the template cannot tell whose script changed it.

**Cost.** Up to three short processes for each program.

**Test.** `npm_template_replaces_the_links_of_unlisted_conflicts`, and tests/system/publisher/npm_import_links_unlisted_indirect_program.py.
