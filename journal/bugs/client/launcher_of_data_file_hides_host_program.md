# A data file's launcher hid the host's program

**Found by.** An independent model-run check.

**Symptom.** With a data file `bin/env` in a package, the host's `env` no longer started.

**Cause.** Each name in `bin` got a launcher.

**Fix.** Only executable files and symlinks that may lead to one get it. `env`, `run` and `install` remove the others from an existing generation.

**Cost.** One `lstat` for each program in those commands.

**Test.** The script of this name.
