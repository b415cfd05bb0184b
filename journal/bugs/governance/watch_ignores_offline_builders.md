# `watch` ignores offline builders

Found by an independent model-run check of the operators' tools.
With every builder stopped, a new release gave no report.

**Cause.** Actions that wait for operators count as `building`, and only `unbuildable` ones were a finding.

**Fix.** The planner's report says `lacks_operators` when an action waits for operators and none of the release is being built. `watch` reports that as `builders`.

**Cost.** One optional field of JSON. An earlier planner omits it.

**Test.** The script of this name.
