# `import cargo` copied a hidden file

Found by an independent model-run check of importers. The replicas served `.env`.

**Cause.** The directory walker let ripgrep's `.ignore` override its other filters.

**Fix.** The copy uses the rules by which `publish` finds ignored files, on the original tree. It fails if `git` cannot read the repository. It costs a few runs of `git`.

**Test.** The script.
