# An image had the unfixed library

Found by an independent model-run check of publishing. Under a promoted replacement, `install` gave the fix and `export oci` the old library.

**Cause.** The export never read the trailer.

**Fix.** It plans replacements as an install does, and refuses a replaced package. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/export_oci_ignores_promoted_replacement.sh.
