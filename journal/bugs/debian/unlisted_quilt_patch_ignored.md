# A quilt patch for a source without quilt was ignored

Found by an independent model-run test of publishing and Debian. The binary had the patch's version without its fix.

**Cause.** The substring `patch` in debian/rules counted as proof that it applies patches.

**Fix.** After the build, each new or changed patch must be in `.pc/applied-patches`, or apply in reverse. Cost: a build that
applies it in a copy of the tree failed, until `debian/patch_applied_in_build_tree_refused.md`; the next import rebuilds every Debian source.

**Test.** `quilt_patch_in_another_source_format_must_be_applied_by_the_build`.
