# A long interruption discards a partial copy

Found by an independent model-run check of mirrors.
After an interruption of 15 s, a mirror downloaded 12 of 20 MB again.

**Cause.** The partial file ends with its fetch, which gives up after 10 s.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
