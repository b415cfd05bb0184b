# A yanked check stopped every install without the log

Found by an independent model-run check of publishing. Packages without the library exited 4.

**Cause.** The unconfirmed yank failed every requested package.

**Fix.** It fails only closures with a library of a listed check. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/yanked_check_stops_installs_without_log.sh.
