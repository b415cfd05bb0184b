# A rebuilt base hides a replacement

Found by an independent model-run check of histories.
During a second fix, `install` exits 3 although a base has an accepted build with the first fix. 0.2.0 has it too.

**Cause.** By reading: `compose_candidate` drops a closure without a replaced package, and no older base is tried.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
