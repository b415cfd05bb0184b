# `audit` missed a contested serial result

Found by an independent model-run check of suspected wrong answers. Four of seven operators contested an output that was accepted at the serial level, and `audit` exited 0.

**Cause.** The bundle for a remembered acceptance has no binding, and the first pass took the unknown level for the base level.

**Fix.** If the level is unknown and the action has a serial record, `audit` verifies the evidence of that output. See [the decision](../../signed-answers.md).

**Cost.** The evidence of every serial output, where before it was fetched for those with three dissenters.

**Test:** tests/system/client/audit_misses_contested_serial_result.py.
