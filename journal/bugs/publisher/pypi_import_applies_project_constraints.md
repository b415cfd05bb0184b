# `import pypi` applied the project's constraints

Found by an independent model-run check of importers. The recipe had another backend than the wheel's generator, so `verify` said `differs`.

**Cause.** uv read the settings of the working directory.

**Fix.** uv gets a generated configuration with only the settings that reach the indexes, and no other `UV_*` variable. A backend other than the generator is tried only if uv finds no solution, not after an error of the index. No cost.

**Test.** The script.
