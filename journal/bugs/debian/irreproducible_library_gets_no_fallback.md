# An irreproducible library got no fallback

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** A program that embedded it did not reproduce either, so apt never got the program's patch.
- **Cause.** `follow` read only the log's blockers. Such a package counts as accepted.
- **Fix.** `follow` verifies which outputs are built locally, and replaces such an input for the dependents that do not reproduce. See [the decision](../../debian-fallbacks.md#results-that-arrive-late).
- **Cost.** While the release has a local build, each poll queries a mirror for the packages that supply or take an input.
- **Test.** The script, and `irreproducible_input_is_replaced_only_for_irreproducible_dependents`.
