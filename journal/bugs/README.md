# Bugs by root cause

`AREA/NAME.md` gives one bug's cause, its fix and the cost of that fix. Its script, if it has one, is `tests/system/AREA/NAME`.
This index names the causes that recur, with examples of each. The grouping is model-labelled.

## An error is taken for a fact

A failed read counts as damage, and silence or a 429 as absence. **Rule:** Keep "unknown" apart from "no". Delete nothing after an error that says nothing about the content.

- [client/fsck_full_disk_deletes_unions](client/fsck_full_disk_deletes_unions.md)
- [client/io_error_deletes_local_build](client/io_error_deletes_local_build.md)
- [log/transient_read_error_truncates_log](log/transient_read_error_truncates_log.md)
- [mirror/read_error_deletes_evidence](mirror/read_error_deletes_evidence.md)
- [mirror/output_of_silent_mirrors_shows_as_lost](mirror/output_of_silent_mirrors_shows_as_lost.md)
- [scheduler/failed_probe_disables_builder](scheduler/failed_probe_disables_builder.md)

## One replica or source is believed

An unsigned or stale answer decides a command's result. **Rule:** Verify the answer, or have a majority attest it ([attestations](../attestations.md)). A checkpoint proves no absence.

- [client/source_hides_yank](client/source_hides_yank.md)
- [client/replayed_state_misleads_commands](client/replayed_state_misleads_commands.md)
- [log/follower_discards_builder_records](log/follower_discards_builder_records.md)
- [log/one_replica_fails_log_audit](log/one_replica_fails_log_audit.md)
- [publisher/promote_signs_forged_release](publisher/promote_signs_forged_release.md)
- [scheduler/scheduler_adopts_unsigned_amendment](scheduler/scheduler_adopts_unsigned_amendment.md)

## A stale charter is used

A program keeps the genesis charter, or refreshes it only after a failure. **Rule:** Store the latest signed chain, and learn amendments from every role.

- [log/all_replicas_replaced](log/all_replicas_replaced.md)
- [log/status_omits_new_replica](log/status_omits_new_replica.md)
- [governance/builder_forgets_charter](governance/builder_forgets_charter.md)
- [governance/idle_builders_miss_all_replacements](governance/idle_builders_miss_all_replacements.md)
- [scheduler/builders_ignore_added_scheduler](scheduler/builders_ignore_added_scheduler.md)

## Two histories share one identity

After a loss, a restore or a redeployment, terms and positions do not tell the logs apart. **Rule:** Bind each message and each disk to its history and its members ([recovery](../recovery.md)).

- [log/abandoned_replicas_adopt_new_epoch](log/abandoned_replicas_adopt_new_epoch.md)
- [log/accepted_loss_from_backups_keeps_epoch](log/accepted_loss_from_backups_keeps_epoch.md)
- [log/founder_of_grown_log_forks](log/founder_of_grown_log_forks.md)
- [log/last_forked_founder_joins_log](log/last_forked_founder_joins_log.md)
- [log/returning_replica_erases_new_entries](log/returning_replica_erases_new_entries.md)

## A change is not checked against the running network

A valid amendment names nodes that are down or have other keys. **Rule:** Refuse it unless a majority of the new set answers.

- [governance/wrong_replica_keys_stop_network](governance/wrong_replica_keys_stop_network.md)
- [log/majority_replacement_stops_log](log/majority_replacement_stops_log.md)
- [log/removal_without_live_majority_stops_log](log/removal_without_live_majority_stops_log.md)

## A link is assumed to work in both directions

Heartbeats pass while requests do not, or two majorities differ. **Rule:** Count both directions over the same majority, and relay.

- [log/unreachable_leader](log/unreachable_leader.md)
- [log/opposite_one_way_cuts_stop_log](log/opposite_one_way_cuts_stop_log.md)
- [log/partial_partition_refuses_sources](log/partial_partition_refuses_sources.md)
- [log/size_is_not_relayed](log/size_is_not_relayed.md)
- [scheduler/unreachable_planner_behind_partition](scheduler/unreachable_planner_behind_partition.md)

## A write is not durable, or a read is not checked

A name is synced before its content, or a database verifies no page. **Rule:** Sync the content before anything refers to it, and checksum keys and pages too.

- [scheduler/builder_power_loss_loses_accepted_output](scheduler/builder_power_loss_loses_accepted_output.md)
- [client/power_loss_drops_symlinks](client/power_loss_drops_symlinks.md)
- [debian/power_loss_after_import_removes_package](debian/power_loss_after_import_removes_package.md)
- [log/restart_after_failed_flush_loses_entries](log/restart_after_failed_flush_loses_entries.md)
- [log/damaged_index_key_wrong_verdict](log/damaged_index_key_wrong_verdict.md)
- [mirror/misplaced_page_hides_rows](mirror/misplaced_page_hides_rows.md)

## State lives only in memory

A restart or a failover forgets a budget, a request or a duty. **Rule:** Derive it from the log, or store it.

- [scheduler/failover_resets_budget](scheduler/failover_resets_budget.md)
- [scheduler/restart_shrinks_budget](scheduler/restart_shrinks_budget.md)
- [scheduler/restart_builds_unbuildable_actions_past_budget](scheduler/restart_builds_unbuildable_actions_past_budget.md)
- [mirror/fsck_reports_requested_output](mirror/fsck_reports_requested_output.md)
- [mirror/restart_discards_uploads](mirror/restart_discards_uploads.md)

## A timeout ignores progress

A slow, honest transfer is cut off, a trickle never is, or timeouts add up. **Rule:** Give an operation one deadline, and extend it only for verified progress.

- [log/slow_uplink_never_commits](log/slow_uplink_never_commits.md)
- [log/streaming_follower_stops_network](log/streaming_follower_stops_network.md)
- [mirror/cache_never_reaches_healthy_upstream](mirror/cache_never_reaches_healthy_upstream.md)
- [publisher/wait_overruns_timeout](publisher/wait_overruns_timeout.md)
- [publisher/status_wait_restarts_timeout](publisher/status_wait_restarts_timeout.md)

## A shared resource has no owner or no reserve

One client takes every slot, queue or byte of a disk. **Rule:** Limit each owner, reserve before use, and keep space for what cannot wait.

- [mirror/one_operator_occupies_cache](mirror/one_operator_occupies_cache.md)
- [mirror/mirror_queries_stall_releases](mirror/mirror_queries_stall_releases.md)
- [mirror/oversized_upload_fills_disks](mirror/oversized_upload_fills_disks.md)
- [mirror/cache_fills_exceed_monthly_limit](mirror/cache_fills_exceed_monthly_limit.md)
- [scheduler/two_stalled_requests_block_large_polls](scheduler/two_stalled_requests_block_large_polls.md)
- [log/etcd-22326-stderr-not-drained](log/etcd-22326-stderr-not-drained.md)

## Mirrors disagree on who keeps a copy

Each evicts or retires on its own estimate of the others. **Rule:** Verify the other copies before a deletion ([two last copies](../two-last-copies.md)).

- [mirror/unverified_last_copy](mirror/unverified_last_copy.md)
- [mirror/second_amendment_skips_removed_mirror](mirror/second_amendment_skips_removed_mirror.md)
- [mirror/replaced_disks_lose_compressible_outputs](mirror/replaced_disks_lose_compressible_outputs.md)
- [mirror/pending_copy_ignored_by_handover](mirror/pending_copy_ignored_by_handover.md)
- [upgrade/upgrade_fills_small_mirror](upgrade/upgrade_fills_small_mirror.md)

## A long build looks like a hung one

Preemption estimates a duration from other packages. **Rule:** Check each change of the estimate with the [liveness seeds](../liveness.md).

- [scheduler/first_builds_count_as_hung](scheduler/first_builds_count_as_hung.md)
- [scheduler/small_releases_restart_resource_holder](scheduler/small_releases_restart_resource_holder.md)
- [scheduler/late_success_restarts_healthy_runs](scheduler/late_success_restarts_healthy_runs.md)
- [scheduler/removed_hung_recipe_keeps_idle_slots](scheduler/removed_hung_recipe_keeps_idle_slots.md)

## An id is coarser than what it identifies

Variants share a closure id, and a patch's builds share a version. **Rule:** Compare blobs, and match versions in one function.

- [client/audit_passes_removed_waiver](client/audit_passes_removed_waiver.md)
- [client/sync_takes_unwitnessed_sibling](client/sync_takes_unwitnessed_sibling.md)
- [client/waiver_mixes_variants](client/waiver_mixes_variants.md)
- [sandbox/local_inputs_mixed](sandbox/local_inputs_mixed.md)
- [debian/hook_installs_variant_of_removed_waiver](debian/hook_installs_variant_of_removed_waiver.md)
- [debian/yanked_file_returns_after_rebuild](debian/yanked_file_returns_after_rebuild.md)

## apt's order of versions is emulated

An offered version depends on what is installed, and on siblings, dependents and architectures. **Rule:** Derive the version from the archive's alone ([versions](../debian-versions.md)).

- [debian/epoch_patch_hides_security_update](debian/epoch_patch_hides_security_update.md)
- [debian/equal_version_hides_archive_update](debian/equal_version_hides_archive_update.md)
- [debian/revision_breaks_sibling](debian/revision_breaks_sibling.md)
- [debian/patched_library_removes_dependent](debian/patched_library_removes_dependent.md)
- [debian/i386_only_library_hides_security_update](debian/i386_only_library_hides_security_update.md)

## Text stands in for a result

A patch counts as applied because of a file name or a message. **Rule:** Check the resulting tree.

- [debian/unlisted_quilt_patch_ignored](debian/unlisted_quilt_patch_ignored.md)
- [debian/patch_hunk_applied_twice](debian/patch_hunk_applied_twice.md)
- [debian/upstreamed_patch_applied_twice](debian/upstreamed_patch_applied_twice.md)
- [debian/patch_without_directory_content_accepted](debian/patch_without_directory_content_accepted.md)

## The host's fault is signed as the build's result

The sandbox does not see a failed call, or attributes an outside signal to the build. **Rule:** Void the run unless the build itself explains the event ([sandbox process](../sandbox-process.md)).

- [sandbox/failed_read_is_signed](sandbox/failed_read_is_signed.md)
- [sandbox/disk_quota_is_not_noticed](sandbox/disk_quota_is_not_noticed.md)
- [sandbox/cpu_limit_hides_outside_kill](sandbox/cpu_limit_hides_outside_kill.md)
- [sandbox/sigwait_hides_outside_signal](sandbox/sigwait_hides_outside_signal.md)
- [sandbox/input_lock_shared](sandbox/input_lock_shared.md)

## Emulation differs from Linux

A repeated call, a forwarded signal or a logical timer has other effects than the real one. **Rule:** Compare the program's behavior [with the host's](sandbox/differential_test.md).

- [sandbox/repeated_write_raises_sigpipe](sandbox/repeated_write_raises_sigpipe.md)
- [sandbox/socket_timeout_restarts_in_full](sandbox/socket_timeout_restarts_in_full.md)
- [sandbox/forwarded_child_signal_is_lost](sandbox/forwarded_child_signal_is_lost.md)
- [sandbox/concurrent_seek_extends_read](sandbox/concurrent_seek_extends_read.md)
- [sandbox/go_computation_advances_clock](sandbox/go_computation_advances_clock.md)

## A path is resolved in the wrong view

A symlink is not followed, or is followed on the host. **Rule:** Resolve each path in the root that uses it.

- [client/symlinked_bin_has_no_launchers](client/symlinked_bin_has_no_launchers.md)
- [client/alias_hides_files_from_find](client/alias_hides_files_from_find.md)
- [sandbox/linked_directory_need_missed](sandbox/linked_directory_need_missed.md)
- [sandbox/random_device_behind_link_denied](sandbox/random_device_behind_link_denied.md)
- [sandbox/symlinked_directory_not_searched](sandbox/symlinked_directory_not_searched.md)

## Old data lacks what new code assumes

A released version recorded less, or in another table. **Rule:** Test with the data that each release wrote.

- [upgrade/upgraded_last_copy_not_handed_over](upgrade/upgraded_last_copy_not_handed_over.md)
- [upgrade/fsck_rejects_old_replica](upgrade/fsck_rejects_old_replica.md)
- [upgrade/upgrade_after_replica_key_rotation](upgrade/upgrade_after_replica_key_rotation.md)
- [upgrade/format_2_output_of_4ae497b_is_lost](upgrade/format_2_output_of_4ae497b_is_lost.md)
- [client/other_network_takes_old_yanks](client/other_network_takes_old_yanks.md)
