# A read-only home omits packages

Found by an independent model-run check of the fix for large profiles.
With a search path of 64 to 128 KiB, a program found 780 of its closure's 1,000 modules. That fix caused it.

**Cause.** A path above 64 KiB needs a merged directory. If that cannot be created, the rest is dropped, although the whole list would fit.

**Fix.** None yet.

**Test.** The script of this name, as an expected failure.
