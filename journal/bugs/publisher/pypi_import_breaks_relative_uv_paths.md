# `import pypi` broke relative paths in uv's settings

Found by an independent model-run check of the importers, as a regression. With `find-links = ["wheels"]`, every package failed.

**Cause.** The settings are copied to a temporary file, against whose directory uv resolved the paths.

**Fix.** The paths of indexes become absolute against the directory of their own file. `cache-dir` stays, because uv resolves it against the working directory. No cost.

**Test.** The script, and `relative_paths_are_resolved_against_their_file`.
