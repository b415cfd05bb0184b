# `verify` refused locks that npm wrote

Found by an independent model-run check of `verify`. It exited 2 for `../sibling/node_modules/X` and for the workspace `.github/action`.

**Cause.** Every component of a path had to be a package's name.

**Fix.** Only those below `node_modules` must. A package outside the project is `not covered`. No cost.

**Test.** The script, and `unsafe_paths_and_other_formats_are_refused`.
