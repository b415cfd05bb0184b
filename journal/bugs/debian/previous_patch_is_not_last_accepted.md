# The fallback had an older patch, or none

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** A dependent returned to the first patch although the second was accepted. After the maintainer had restored an accepted patch, it was built without any.
- **Cause.** A changed patch was imported before the results of the one that it replaced were read. A restored patch inherited the failure of the replaced one, and had no previous patch.
- **Fix.** Each import first reads which pending patches the latest release has accepted, with their versions. A restored patch takes the result of its private build. See [the decision](../../debian-fallbacks.md#results-that-arrive-late).
- **Cost.** If such an acceptance is found, `follow` downloads the release's recipes once.
- **Test.** `previous_patch_is_not_last_accepted.sh`, `reverted_patch_leaves_dependents_unpatched.sh`, `previous_patch_is_the_one_that_the_release_has_accepted`, `restored_patch_takes_the_result_of_its_private_build`.
