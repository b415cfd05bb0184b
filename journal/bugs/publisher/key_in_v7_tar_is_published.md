# A key in a v7 tar archive was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** Tar was recognized only by the `ustar` magic.

**Fix.** A valid checksum counts too. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
