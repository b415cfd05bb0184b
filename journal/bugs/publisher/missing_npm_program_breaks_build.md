# An absent `bin` file failed the build

Found by an independent model-run check of the importers. npm installs such a package.

**Cause.** The template edited each listed program.

**Fix.** It skips an absent file, as npm does.

**Test.** tests/system/publisher/missing_npm_program_breaks_build.py.
