# A binary without any fallback could not be installed beside its patched sibling

- **Found by** an independent model-run test of the apt method.
- **Symptom.** After a key's rotation, `apt-get install tool` failed on a new machine. A channel's first release has the same
  effect.
- **Cause.** The relations of a binary that is neither offered nor installed were not known, so its sibling was offered
  alone.
- **Fix.** archive_siblings.rs checks the offers against the archive's stanza of that binary. A replaced key's builds stay
  excluded. The patch is not withheld from an installed binary: one sibling that never builds reproducibly would then keep it
  from every machine.
- **Cost.** Two more runs of `apt-cache` while such a source exists. A new machine gets the archive's library first, and the
  patch with its next upgrade unless it has installed `tool`.
- **Test.** The script, and `missing_sibling_withholds_only_the_builds_that_exclude_its_archive_file`.
