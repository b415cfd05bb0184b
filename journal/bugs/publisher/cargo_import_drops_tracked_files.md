# `import cargo` dropped tracked files

Found by an independent model-run check of importers. The source silently lacked them.

**Cause.** The directory walker applied ignore patterns to tracked files.

**Fix.** The copy uses the rules by which `publish` finds ignored files, on the original tree. It fails if `git` cannot read the repository. It costs a few runs of `git`.

**Test.** The script.
