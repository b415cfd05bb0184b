# `import npm` reverted a script's link to a platform package

Found by an independent model-run check of [the fix for unlisted conflicts](npm_import_links_unlisted_indirect_program.md), which caused it.
The build exited 0 with a stub in `bin`, where `npm ci` has the native program.

**Cause.** Any link into a package with `directories.bin` counted as a conflict.

**Fix.** Only a link with its target's name does, because npm names those links so.

**Test.** The script. The fixture of `npm_template_replaces_the_links_of_unlisted_conflicts` had a link that npm cannot make; it now has both kinds.
