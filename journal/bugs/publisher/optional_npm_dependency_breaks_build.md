# A failing optional dependency failed the build

Found by an independent model-run check of the importers. npm omits such a package.

**Cause.** `npm rebuild` treats no package as optional.

**Fix.** After a failure, the template runs each optional package's script alone, removes those that fail, and rebuilds the rest.

**Cost.** Scripts then run up to three times. The dependents of a removed package stay, unlike with npm.

**Test.** tests/system/publisher/optional_npm_dependency_breaks_build.py.
