# A promoted fix broke its new dependency

Found by an independent model-run check of publishing. A fix added a dependency of which the target had an uncompared build, and its other users were refused.

**Cause.** `promote` composed only the libraries, and clients composed closures without one.

**Fix.** `promote` composes the whole replaced set, and clients leave such closures alone. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promoted_fix_refuses_new_dependency.sh.
