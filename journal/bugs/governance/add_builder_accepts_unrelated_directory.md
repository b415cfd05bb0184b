# `add-builder` accepted an unrelated directory

Found by an independent model-run check of [the configured trust file](add_builder_needs_trust_file_copy.md), which caused it.
It wrote a key and logged a delegation for a directory with another program's `config.toml`.

**Cause.** A missing setting or file counted as a match.

**Fix.** `trust_file` is required. Only an absolute path may be absent, and then the directory's copy is checked if there is one.

**Test.** The script.
