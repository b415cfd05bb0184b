# A patch that the series of a format 1.0 source lacked was ignored

Found by an independent model-run test of publishing and Debian. The binary had the patch's version without its fix.

**Cause.** The check of `series` ran only for `3.0 (quilt)`.

**Fix.** After the build, each new or changed patch must be in `.pc/applied-patches`, or apply in reverse. Cost: a build that
applies it in a copy of the tree fails; the next import rebuilds every Debian source.

**Test.** `quilt_patch_in_another_source_format_must_be_applied_by_the_build`.
