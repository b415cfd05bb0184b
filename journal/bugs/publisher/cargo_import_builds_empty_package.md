# A crate became an empty package

Found by an independent model-run check of the importers. The import and the build exited 0.

**Cause.** `cargo install` only warns if each program lacks its `required-features`.

**Fix.** The build fails without a program. A check at import time would have to repeat Cargo's resolution of features.

**Cost.** The next import rewrites the template, which rebuilds its packages once.

**Test.** tests/system/publisher/cargo_import_builds_empty_package.sh, and `cargo_template_fails_without_program`.
