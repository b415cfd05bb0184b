# A failed patch moved dependents back by two patches

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** A library's documentation did not reproduce. When its third patch failed, apt upgraded a dependent from the second patch to the first.
- **Cause.** Only a patch that reproduced replaced the recorded previous one.
- **Fix.** `fallbacks.json` records that the current patch is accepted. The patch before it is dropped once the current one reproduces, fails or is replaced, [unless a dependent needs it](replaced_irreproducible_patch_drops_first_patch.md). To drop it on acceptance would take the first patch out of every dependent that the second makes irreproducible.
- **Cost.** One optional field.
- **Test.** The script, and `irreproducible_patch_is_the_fallback_of_the_next_one`.
