# A new machine got no earlier build after 64 releases

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** apt installed the archive's unpatched file.
- **Cause.** One limit bounded both the search for revisions and that for an installable build.
- **Fix.** The second has no limit. The history records the releases that it has passed, so later updates skip them.
- **Cost.** The first update reads every release that has a package which never built.
- **Tests.** `search_reaches_the_newest_accepted_build_at_any_depth` and the script.
