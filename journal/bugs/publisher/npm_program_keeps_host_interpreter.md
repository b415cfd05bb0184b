# A program with `env -S` kept the host's interpreter

Found by an independent model-run check of the importers. The built program started the `node` in `PATH`.

**Cause.** The template rewrote only `env node`.

**Fix.** It rewrites `env -S` too. With several options, the line keeps `env` and names the runtime's `node`.

**Test.** tests/system/publisher/npm_program_keeps_host_interpreter.py.
