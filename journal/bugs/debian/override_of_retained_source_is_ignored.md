# An override of a removed source was ignored

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** `import` and `publish` succeeded, and the build lacked the option.
- **Cause.** The kept recipe was not rewritten, but the import recorded the new digest of `overrides.toml`.
- **Fix.** `template.toml` records the overrides with which each recipe was written. If those of a kept source differ, `import` fails and `follow` warns. They are not applied, because `extra_dependencies` and `buildinfo` need a new root.
- **Cost.** None known.
- **Test.** The script, and `changed_override_of_a_removed_source_is_reported`.
