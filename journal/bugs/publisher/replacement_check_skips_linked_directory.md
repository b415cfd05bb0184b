# The check skipped a linked directory

Found by an independent model-run check of public bug reports. A fix pointed a symlink at a directory that lacked a file of the old one, and passed.

**Cause.** A symlink needed only an existing target.

**Fix.** Each pair of linked directories is compared once. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/replacement_check_skips_linked_directory.sh.
