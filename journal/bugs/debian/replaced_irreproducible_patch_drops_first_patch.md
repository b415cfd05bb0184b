# Replacing an irreproducible patch took the first one out of its dependents

- **Found by** an independent model-run check of the fix of [fallback_skips_irreproducible_patch](fallback_skips_irreproducible_patch.md).
- **Symptom.** A program had fallen back to a library's first patch, because the second did not reproduce. With a third, it got no patch.
- **Cause.** The second patch became the previous one, which that program could not use either.
- **Fix.** The previous patch stays while a dependent uses it in order to reproduce.
- **Cost.** Meanwhile, if the third patch fails, the other dependents also return to the first: a source has one previous build.
- **Test.** The script, and `previous_patch_stays_while_it_makes_a_dependent_reproduce`.
