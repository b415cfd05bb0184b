# `import npm` linked another program than npm

Found by an independent model-run check of the importers. A link that an install script had changed was restored, the first name in byte order won a conflict, and `env -S node "--option"` kept its quotes.

**Cause.** To displace an [indirect dependency's program](npm_import_links_transitive_program.md), the template replaced every link. It also dropped `env -S` before any single option.

**Fix.** The recipe lists the conflicting programs of indirect dependencies, and the template replaces only a link to one of those, or an absent one. It drops `env -S` only before a plain option. No cost.

**Test.** tests/system/publisher/npm_import_overrides_program_link.py, and `npm_template_replaces_only_the_links_of_indirect_dependencies`.
