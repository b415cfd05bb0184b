# A failing optional npm package repeated the other install scripts

Found by an independent model-run check of the importers. The build exited 0 without a healthy package whose script works only once, and with another script's effect doubled.

**Cause.** After a failure, the template ran `npm rebuild` again on the tree that the first run had changed.

**Fix.** It runs `npm rebuild` once, with a wrapper as `script-shell`. The wrapper records the failure of an optional package, and skips its later scripts. The template then removes that package and
those that require it, which the importer lists from the lock. Unpacking again after each failure would have repeated every native compilation.

**Cost.** One more shell for each script. The dependencies of a removed package stay, unlike with npm.

**Test.** tests/system/publisher/failed_optional_script_repeats_others.py, failed_optional_package_keeps_dependent.py, and `optional_dependents_end_at_an_optional_dependency`.
