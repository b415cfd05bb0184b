# `import cargo` copied a file that Mercurial ignores

Found by an independent model-run check of clients. The replicas served a credentials file.

**Cause.** The directory walker knew no `.hgignore`.

**Fix.** The copy uses the rules by which `publish` finds ignored files, on the original tree. It fails if `git` cannot read the repository. It costs a few runs of `git`.

**Test.** The script.
