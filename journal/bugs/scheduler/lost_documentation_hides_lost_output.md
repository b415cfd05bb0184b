# A lost `doc` output on the target hid a lost `out` from `promote`

**Found by.** An independent model-run test of the client. It is a regression of 84cbc40.

**Symptom.** `promote` exited with status 0, and the package was then uninstallable on the target.

**Cause.** With one platform only the release's report was compared, which calls a package unserved if any output is.

**Fix.** If both releases lack an output of a package, their `out` outputs are compared.

**Cost.** Up to two queries for each such package. One that is unanswered after 20 s counts as a regression.

**Test.** The script.
