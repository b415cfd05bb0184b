# A revision made siblings conflict

Found by an independent model-run test of publishing and Debian. `Breaks: data (>> VERSION)` in an unrevised file excluded the
corrected `data`.

**Cause.** Only revised files had that bound rewritten.

**Fix.** A file with such a bound always gets a revision. Bounds on the source's version are covered too. Raised versions
were covered only if both siblings were raised; `debian/raised_version_breaks_new_sibling.md` has the rest.
Cost: one more download of such binaries.

**Test.** `patched_binary_gets_a_revision_unless_the_patch_sets_its_version`.
