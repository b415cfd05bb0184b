# `follow` kept the URLs of a failed mirror

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** No update was published again, although the second mirror was complete.
- **Cause.** A recipe with an unchanged rebuild key was kept as text, even if its files had never been downloaded.
- **Fix.** Each import gives kept recipes the current URL of every file that the indexes have. No action depends on a URL, so nothing is rebuilt.
- **Cost.** A change of the mirror rewrites every source's file, as it already did under `transitive`.
- **Test.** The script, and `kept_recipe_gets_the_urls_of_the_current_mirror`.
