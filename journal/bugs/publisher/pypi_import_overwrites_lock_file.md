# `import pypi` overwrote the project's lock

Found by an independent model-run check of importers. `pylock.toml` then locked a build backend.

**Cause.** uv read `output-file` from the settings of the working directory.

**Fix.** uv gets a generated configuration with only the settings that reach the indexes, and no other `UV_*` variable. A backend other than the generator is tried only if uv finds no solution, not after an error of the index. No cost.

**Test.** The script.
