# A builder missed a change of replicas before its first poll

**Found by.** An independent model-run test of the log.

**Symptom.** It kept the previous replicas' URLs.

**Cause.** The first answered poll's hash was taken as the baseline.

**Fix.** That hash also causes a refresh of the charter.

**Cost.** One request after each start of a builder.

**Test.** The script.
