# gc deleted the local input of an installed package

Found by an independent model-run test of the client. On a machine that does not reproduce an accepted sibling,
`upgrade` after `gc` had to rebuild an unchanged package.

**Cause.** The package was built against a second copy of its input, and `gc` keeps only the first copy of an input that
is not installed.

**Fix.** Such an input has one copy; see client/upgrade_switches_local_variant.md.

**Test.** `install_keeps_its_variant_whichever_siblings_a_build_mounts` in crates/hearth-executor/tests/execution.rs.
