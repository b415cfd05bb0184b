# Version 1 of Cargo.lock was refused

Found by an independent model-run check of the importers. The import said that a crate has no checksum.

**Cause.** That version has the checksums in the table `metadata`.

**Fix.** They are read from there too.

**Test.** tests/system/publisher/import_refuses_cargo_lock_v1.py.
