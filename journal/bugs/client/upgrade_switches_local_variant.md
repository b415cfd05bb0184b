# An upgrade switched the variant of a local build

Found by an independent model-run test of the client. On a machine that does not reproduce an accepted sibling,
`upgrade` of unchanged packages asked for builds, and a later install failed.

**Cause.** The copy of an action was selected by all outputs that the builds of one command mount, so it depended on
which packages the command named.

**Fix.** A client passes over its copy only if that does not reproduce an installed output. A new copy still gets three
attempts to reproduce every mounted output. The cost is that a later build may mount a sibling from this machine's run
that differs from the accepted one, without further attempts. Builders select as before.

**Test.** `install_keeps_its_variant_whichever_siblings_a_build_mounts` in crates/hearth-executor/tests/execution.rs.
