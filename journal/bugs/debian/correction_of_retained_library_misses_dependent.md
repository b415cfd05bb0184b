# The corrected patch of a retained library misses its dependents (open)

- **Found by** an independent model-run check of the fixes of retained sources.
- **Symptom.** After the yank, dependents stay on the archive's library until its source can be imported again.
- **Cause.** [The yank gives them a new recipe](dependent_keeps_yanked_patch_of_retained_library.md), and no new recipe can name a retained source.
- **Fix.** None was built. The old recipe and its inputs would have to be saved and restored. Undoing the earlier fix would leave the yanked patch embedded, which is worse.
- **Test.** The script, which is expected to fail.
