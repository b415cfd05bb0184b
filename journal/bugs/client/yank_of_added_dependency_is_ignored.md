# The yank of a fix's new dependency was ignored

Found by an independent model-run check of publishing. `install` refused the closure, but `sync` of a new checkout took it, and `list` reported nothing.

**Cause.** Only packages of the old closure were tested.

**Fix.** Each package from the check's release is. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/yank_of_added_dependency_is_ignored.sh.
