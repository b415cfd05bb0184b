# Dependents kept the yanked patch of a source that keeps its recipe

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** While the archive had a new source of a library but no binary, `follow` rebuilt nothing after the yank.
- **Cause.** Yanks replaced only the builds of planned sources, and a kept dependent ignores its inputs from a retained one.
- **Fix.** A recipe is not kept if it names a yanked build of a retained source: the final one, the stage 1 or the previous patch.
- **Cost.** Those dependents get the archive's binaries until the source can be imported again, even if the yank is undone or [the patch is corrected](correction_of_retained_library_misses_dependent.md).
- **Test.** The script, and `yanked_patch_of_a_retained_source_supplies_no_root`.
