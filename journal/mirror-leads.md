# Leads of the first test of the mirrors

An independent model-run test of 4ae497b left these leads.

| Lead | Result |
|---|---|
| Only the latest action's signers are asked for a lost output | Fixed: every recorded producer's signers are, and [every key of their operators](bugs/mirror/rotated_builder_key_blocks_restoration.md). |
| A record with a false size blocks a variant's replication | [Fixed](bugs/mirror/false_size_blocks_variant.md). |
| A start on a full disk keeps `max_unbound_bytes` near 0 | [Fixed](bugs/mirror/start_on_full_disk_refuses_failure_logs.md). |
| A speculative output that is absent for ten minutes is never rebuilt | It is given up, and listed as lost again once it is bound: `a_speculative_output_that_was_given_up_is_rebuilt_once_it_is_bound`, which takes ten minutes and needs `--ignored`. |
| An install requests only four large evicted outputs at a time | One install restored 100, in 22 and 28 s: tests/system/mirror/large_evicted_closure_is_installed.py. |
| Empty uploads suppress a repair | A peer's claim [expires](bugs/mirror/false_upload_claim_delays_rebuild.md). An operator that announces them at all three mirrors delayed a rebuild of 7 s beyond the 150 s that `mirror/empty_uploads_delay_rebuild` waits. By reading, the delay is about an hour at most. |
| Eviction alone stalls the runs that wait for an input | Three attempts of that test did not stall, and [the stall itself](bugs/mirror/waiting_runs_block_rebuild_of_input.md) is fixed. |
