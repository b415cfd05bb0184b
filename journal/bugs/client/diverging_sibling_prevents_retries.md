# A diverging sibling prevented new tries

**Found by.** A model-run reading of the code. The script then reproduced it.

**Symptom.** With such a sibling installed, an accepted package that needs both outputs failed without a build.

**Cause.** The install selected the cache entry of the diverging run, and could not delete it because a generation used
it.

**Fix.** An install that can use only a reproducing run selects an entry by the accepted outputs alone. That entry is
deleted if it diverges, and the installed one stays.

**Cost.** Three more builds for each such install. It must name the packages that use the old variant, as the hint says.

**Test.** The script, which CI requires.
