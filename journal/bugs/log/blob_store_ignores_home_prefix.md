# log/blob_store_ignores_home_prefix

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of configurations. A replica with `blob_store = "~/store"` did not start.

**Cause.** The option is a string, because it can be a URL, and so missed the parser of paths.

**Fix.** A value without `://` goes through that parser.

**Test.** The script.
