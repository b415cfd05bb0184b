# `follow` kept the URLs of a failed mirror

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** No update was published again, although the second mirror was complete.
- **Cause.** A recipe with an unchanged rebuild key was kept as text, even if its files had never been downloaded.
- **Fix.** Each import gives kept recipes the current URL of every file that the indexes have. No action depends on a URL, so nothing is rebuilt. The seeded test then showed the same stall for a mirror that keeps serving indexes without their files, so `follow` also repeats a failed import or download with the next mirror first.
- **Cost.** A change of the mirror rewrites every source's file, as it already did under `transitive`.
- **Test.** The script, `follow_converges_to_clean_import.sh`, and `kept_recipe_gets_the_urls_of_the_current_mirror`.
