# A crate for another platform failed the build

Found by an independent model-run check of the importers. Cargo could not parse its manifest.

**Cause.** The recipe keeps only the manifest, and Cargo looks for the file of a target without `path`.

**Fix.** Such targets are removed from that copy.

**Test.** tests/system/publisher/crate_of_other_platform_breaks_build.py.
