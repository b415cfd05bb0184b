# A package without the library came from a base

Found by an independent model-run check of publishing. A package that needs only a dependency of the library got its earlier build.

**Cause.** Any changed package of the replaced set counted.

**Fix.** A closure is replaced only if it has a library of the check. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/package_without_library_comes_from_base.sh.
