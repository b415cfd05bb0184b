# `export` described the first waiver's variant

Found by an independent model-run test of the client. The profile had that of the second.

**Cause.** As in [client/fallback_waiver_blocks_install](fallback_waiver_blocks_install.md).

**Fix.** `export` passes the installed variants to the resolver.

**Test.** `installed_variant_precedes_the_first_waiver` in crates/hearth/tests/client/variants.rs.
