# log/signatures_of_wrong_checkpoints

Found by a model-run comparison with the C2SP specifications ([../specification-check.md](../../specification-check.md)).

| Fault | Cause | Fix |
|---|---|---|
| A replica with a wrong index signed its root | The leader proposed only a size | It proposes the root too. A replica with another root returns only that root, which still tells a leader that it has diverged. The leader's own signature leaves it only with a majority's |
| A restarted replica cosigned an old size | It had forgotten its served checkpoint | It signs no size below that of its first read barrier. Saving each signed size would have cost a flush for each checkpoint |
| A signature that Go rejects was accepted | Notes were verified under ZIP-215 | Notes use `ed25519-dalek`, whose `verify` is cofactorless and compares the bytes of `R`, as Go does |

**Cost.** If a restarted replica is needed for a majority and refuses the pending size, that checkpoint takes 1 s longer. The peer protocol changes.

**Test:** `a_replica_signs_neither_a_disputed_root_nor_an_old_size_after_a_restart` in crates/hearth-log/tests/replica/recovery.rs, and
`a_noncanonical_signature_is_invalid` in crates/hearth-tlog.
