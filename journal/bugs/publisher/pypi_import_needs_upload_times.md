# `import pypi` failed through an index without upload times

Found by an independent model-run check of the importers. No build backend could be resolved.

**Cause.** `--exclude-newer` excludes each file without a time.

**Fix.** If the request has no solution at the wheel's time, it is resolved without one, still preferring the wheel's generator.

**Cost.** Up to two more runs of uv for a wheel that failed before.

**Test.** tests/system/publisher/pypi_import_needs_upload_times.sh.
