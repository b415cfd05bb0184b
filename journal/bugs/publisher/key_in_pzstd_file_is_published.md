# A key in the output of `pzstd` was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** A skippable frame was no signature of zstd.

**Fix.** It is one. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
