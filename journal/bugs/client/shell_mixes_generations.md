# A shell mixed two generations

**Found by.** An independent model-run check of the client.

**Symptom.** After `sync --update` inside `hearth shell`, Python loaded a new module with the old data file.

**Cause.** `/pkg` showed the pinned generation, and the variables followed `current`. A global program inside a project's environment had the same mix.

**Fix.** Both name the pinned generation, and `gc` keeps a generation that the environment of a process names. See [One build for each program](../../one-build-per-program.md).

**Cost.** A library that is installed inside `hearth shell` needs a new shell.

**Test.** The script, and `shell_keeps_its_generation_without_the_pin`.
