# `challenge` excused every mismatch of version 4

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** It called a differing result of any existing package no evidence against an operator.

**Cause.** The hint applied to every version but the latest, and version 5 was added.

**Fix.** It names the last version whose results depend on the machine, which is 3.

**Tests.** The script, and `only_an_earlier_sandbox_explains_a_difference`.
