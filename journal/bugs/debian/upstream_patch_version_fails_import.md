# An upstream `+patch1` was taken for a patch

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** With an emptied recipe of such a source, each import reported a changed patch.
- **Cause.** Four functions split a version at any `+patch`, three of them for apt's offers.
- **Fix.** All use `split_patch_suffix`, which requires the digest, as yanks do.
- **Cost.** None.
- **Test.** The script, and `only_a_digest_is_the_suffix_of_a_patch`.
