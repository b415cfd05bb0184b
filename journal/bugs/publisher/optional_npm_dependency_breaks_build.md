# A failing optional dependency failed the build

Found by an independent model-run check of the importers. npm omits such a package.

**Cause.** `npm rebuild` treats no package as optional.

**Fix.** The template records these failures and removes the packages. Its first version [repeated the other scripts](failed_optional_script_repeats_others.md).

**Test.** tests/system/publisher/optional_npm_dependency_breaks_build.py.
