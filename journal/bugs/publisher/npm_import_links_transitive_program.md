# `import npm` linked a dependency's program

Found by an independent model-run check of the importers. `bin/tool` was another package's.

**Cause.** `npm rebuild` links the first program of a name among all top-level packages.

**Fix.** The recipe names each program's file. Earlier recipes work with the new template.

**Cost.** The next import rewrites the template, which rebuilds its packages once.

**Test.** tests/system/publisher/npm_import_links_transitive_program.sh, and `npm_template_replaces_only_the_links_of_indirect_dependencies`.
