# A proxy can repeat an amendment's refusal

Found by an independent model-run check of the log's answers.
A command exits 3 with the proxy's text, although the cause of the refusal has ended.

**Cause.** The leader confirms each amendment that it has ever refused.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
