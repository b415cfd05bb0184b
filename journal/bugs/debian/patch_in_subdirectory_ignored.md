# The patches of an import in a subdirectory were not checked

Found by an independent model-run test of publishing and Debian. A new patch was not published, without a message.

**Cause.** The check looked only at the top of the collection.

**Fix.** It runs for every generated template among the recipe files. Cost: one more listing of the collection.

**Test.** `patches_are_checked_wherever_the_import_is`.
