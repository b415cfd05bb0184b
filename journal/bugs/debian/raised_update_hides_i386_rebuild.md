# An installed version without an offer hid a rebuild for i386

- **Found by** an independent model-run test of the apt method; also debian/dropped_patch_hides_i386_rebuild and
  debian/native_rebuild_hides_equal_i386_rebuild.
- **Symptom.** An i386-only `+b1` was never installed above `+local1+~r0`, above the patch of a dropped source, or after the
  `+b1` of amd64.
- **Cause.** Only an offered build was raised for it. The installed i386 file was identified by `Provides`, which has the
  amd64 version too.
- **Fix.** The i386 file has its archive version in `Hearth-Archive-Version`. dropped_builds.rs offers the installed build
  again if policy, yanks and its signer allow that, so amd64 keeps its patch. Otherwise the archive's amd64 file is raised.
  The model also showed that a second `apt update` made the history forget an installed raised version; it now keeps that.
- **Cost.** The unchanged amd64 file is installed again.
- **Test.** The scripts, debian/i386_rebuild_of_dropped_patch (required in CI), and
  `one_full_upgrade_installs_compatible_files_and_every_i386_rebuild`.
