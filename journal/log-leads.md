# Leads of the tests of the log

Independent model-run tests left these leads. Each was tried on real processes, or has its own entry. Scripts are in tests/system/.

| Lead | Result |
|---|---|
| Declaring a retired replica lost, beside a restored and a lagging one, forks the log | [Reproduced, and partly fixed](bugs/log/declared_retired_replica_forks_log.md) |
| Releases stay pending after all nodes are replaced within minutes | [Fixed](bugs/governance/idle_builders_miss_all_replacements.md) |
| Two successive accepted losses | The second log won over both abandoned ones: log/successive_accepted_losses.py. It [needs a clock](bugs/log/forks_after_accepted_loss.md). |
| Source uploads are not relayed to a leader that the publisher cannot reach | The release was built: log/unreachable_leader_blocks_source.py. An upload needs any majority. With three of five unreachable, `publish` exits 4 and names them. |
| A kill between the copy of the log and the removal of the index keeps an abandoned index | The index is now removed first. 41 kills during such a recovery kept none: log/crash_keeps_abandoned_index.py. |
| `describe_blobs` counts a corrupt copy by its header | It does, but that copy is one of the tolerated disk failures. With a second failed disk of five, the source survived: log/corrupt_copy_counts_toward_majority.py. |
| A power loss during an upgrade | Nine power losses of all replicas, in the first 800 ms after an upgrade from 4ae497b, lost nothing: upgrade/power_loss_during_upgrade.py. Other roles were not tried. |
| A leader that sees its own forgotten ballot stays without a `leader_id` | Not seen in 81 rounds of random wipes, restores, partitions and amendments under load. It was not provoked on purpose. |
| A `rows.redb` above 1 GiB gets no integrity check | [Fixed](bugs/log/damaged_index_key_wrong_verdict.md) |
| A record of size 0 | [Fixed](bugs/mirror/record_of_size_zero_fails_mirror_health.md) |
| `declare-lost` as root leaves an unreadable file | [Fixed](bugs/log/declare_lost_stops_service_replica.md) |
| `is_failing` | [Fixed](bugs/scheduler/wait_ends_during_recovered_build.md) |
| `forget_blob`, `is_receiving`, `compute_limit` | See [mirror-leads.md](mirror-leads.md) |
| File names that `diff` quotes | See [debian-leads.md](debian-leads.md) |

These suspect no loss of confirmed data, and were not run again: the quota of an invalid release, `rebuild_count` (which a day without damage now resets),
a single early exit of `status --wait`, the `[checkpoint]` policy in `audit --log`, and a builder that cannot write a record to its outbox.
