# `--source` cancelled a stored `--no-mirrors`

Found by an independent model-run test of the client. A client that was set up to stay offline contacted the mirrors.

**Cause.** The absence of the flag was stored as a value.

**Fix.** Only the flag changes the setting.

**Cost.** Using mirrors again takes `init --force` or an edit of `settings.toml`.

**Test.** The script, which CI requires.
