# A new target policy invalidates a signed admission

Found by an independent model-run check of the operators' tools.
The log refuses the admission after the curators have changed `max_colluding_fraction`.

**Cause.** Every change states a weight cap, and `resolve_change` refuses a stale one even if the change left it alone. Another result needs a new version of the rules.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
