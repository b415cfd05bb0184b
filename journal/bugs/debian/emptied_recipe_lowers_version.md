# An emptied recipe forgot the channel's package

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** `follow` replaced a security update with the version before it. A new patch for such a source was silently ignored.
- **Cause.** The file without a recipe recorded no version.
- **Fix.** It records the channel's version, as the lower bound of later imports, and the patch of the last import. If that patch is not the channel's, `import` fails. `follow` only warns, since a failure would stop the updates of all other sources.
- **Cost.** A file that an earlier version emptied has no bound until a failed publication makes `follow` read the channel's versions.
- **Test.** `emptied_recipe_lowers_version.sh`, `patch_of_unavailable_source_is_ignored.sh`, `emptied_recipe_returns_only_with_the_channels_version`, `patch_of_an_emptied_recipe_is_reported`.
