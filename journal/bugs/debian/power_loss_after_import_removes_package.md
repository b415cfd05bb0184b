# A power loss after an import removed a package

Found by an independent model-run test of power losses. The recipe was empty, and `publish` omitted it.

**Cause.** Recipes were written without fsync, and an empty file is valid TOML.

**Fix.** Recipes and the bootstrap tree are synced before their rename. Loading a collection refuses an empty generated recipe.
Cost: two fsync calls for each changed recipe.

**Test.** `empty_recipe_is_an_error_until_the_next_import`; only the script, which needs a loop device, covers the sync.
