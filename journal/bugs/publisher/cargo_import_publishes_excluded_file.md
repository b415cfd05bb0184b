# `import cargo` copied a file that Git excludes

Found by an independent model-run check of importers. The replicas served a credentials file.

**Cause.** The directory walker read no included Git configuration.

**Fix.** The copy uses the rules by which `publish` finds ignored files, on the original tree. It fails if `git` cannot read the repository. It costs a few runs of `git`.

**Test.** The script.
