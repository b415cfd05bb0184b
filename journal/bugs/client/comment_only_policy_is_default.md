# A truncated policy file stood for the default policy

Found by an independent model-run test of the client. A strict policy file cut inside its leading comment let the client
install a package that the whole file refused.

**Cause.** The check for an empty file looked only for white space.

**Fix.** The parsed file must have a setting besides `version` and empty tables. A file that is meant as the default
needs `base = "default"`. A file cut after a complete setting is a valid file, and cannot be detected.

**Test.** `policy_file_without_a_setting_is_refused` in crates/hearth/tests/client/install.rs.
