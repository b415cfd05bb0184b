# Secrets in local sources

**Problem.** `publish` uploaded a checkout's `.git/config` and its ignored `.env`, and the log deletes nothing.

| Option | Result |
|---|---|
| Omit what Git ignores, as Nix flakes do | `info/exclude` and `core.excludesFile` differ between maintainers, so one recipe would have several hashes. An unpacked release would silently lose its generated `configure` |
| Publish only tracked files | needs a repository, which a toolchain or an export lacks, and silently omits a new file |
| **Refuse, and let the recipe exclude or allow** | the content depends only on the files and the recipe |

- `allow` has one list for each cause. With one list, allowing the keys in `tests/` would also publish `tests/.env`.
- Git ignores no tracked file. `git ls-files` tells which are, and runs only if a pattern has matched. If it fails, the source is refused.
- A pattern that ignores the recipe too does not count. Otherwise no collection below a directory with the pattern `*` would load.
- A key needs a line of base64 after its header, because parsers quote the header. ELF files are exempt: Debian 12's
  `libgnutls.so.30` embeds the keys of its self-tests, so every toolchain that has it would need `allow`.
- Base64, compressed files and archives are decoded and searched with the same patterns. Patterns for each encoding of a header would miss
  binary keys. A truncated stream is no error, because test data is often damaged on purpose and nobody can read the rest.
  The first version ignored every error of a container, and so published the key in a ZIP file that lacked only its last bytes.
- The next round found eight more ways through a container: see [containers in sources](source-containers.md).
- `hg status` lists Mercurial's ignored files. A parser of `.hgignore` would need Python's regular expressions, and could not tell tracked files.
- A source with excluded files is hard-linked into the cache, so the upload and the sandbox need no filter.

**Tests.** crates/hearth-collection/tests/secrets.rs and publisher/checkout_publishes_secrets.
