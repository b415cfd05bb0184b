# --allow-yanked did not cover a locked check

Found by an independent model-run check of publishing. `sync --locked --allow-yanked` refused a closure whose check was yanked.

**Cause.** The plan never saw the option.

**Fix.** The constraint of a lock carries it. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/allow_yanked_ignored_for_locked_check.sh.
