# `import cargo` obeys the working directory's `[patch]` (open)

Found by a model-run review of the importers. For a crate without Cargo.lock, the recipe lacks the registry's archive of a patched dependency.

**Cause.** Cargo runs in the caller's directory, so that it finds the user's registry settings. It then reads the rest of that `.cargo/config.toml` too.

**Not fixed.** Stable Cargo cannot read only a part of its configuration, and running it elsewhere would lose a project's registry mirror.

**Test.** tests/system/publisher/cargo_import_obeys_patch_of_working_directory.py, which fails.
