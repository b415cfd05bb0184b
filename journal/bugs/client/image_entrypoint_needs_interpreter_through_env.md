# An entrypoint that used `env` exited 127

**Found by.** An independent model-run check.

**Symptom.** The export succeeded although the closure lacked the interpreter that `env` searches for.

**Cause.** The check followed only the first word of a `#!` line.

**Fix.** It also searches the image's `PATH` for the program of `env`, unless an option, a quote or an expansion selects it.

**Test.** The script, and `env_starts_its_first_plain_word`.
