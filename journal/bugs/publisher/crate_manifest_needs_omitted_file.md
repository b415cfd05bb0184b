# Another platform's crate with `links` failed the build

Found by an independent model-run check of the importers. Cargo refused a manifest with `links` and an inferred `build.rs`, or with `default-run` and an inferred program.

**Cause.** The recipe keeps only the manifest of such a crate, so Cargo could infer neither target.

**Fix.** That copy names the build script, which Cargo then does not look for, and has no `default-run`. No cost.

**Test.** tests/system/publisher/crate_manifest_needs_omitted_file.py.
