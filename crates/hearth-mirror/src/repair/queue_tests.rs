use hearth_core::ActionId;
use hearth_evidence::fixture::derive_key;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const PEER: CopySource = CopySource::Peer(0);

fn create_output(number: usize) -> MissingBlob {
    let mut id = BlobId([0; 32]);
    id.0[..size_of::<usize>()].copy_from_slice(&number.to_be_bytes());
    MissingBlob {
        blob: BlobRef { id, size: 100 },
        retention: Retention::Recomputable(ActionId(id.0)),
    }
}

fn get_key(number: u32) -> PublicKey {
    derive_key(&number.to_string()).public_key()
}

/// Advances `now` by `duration`, and ends every query with `failure`. Returns the blobs given up.
fn fail_queries(
    queue: &mut RepairQueue,
    now: &mut Instant,
    duration: Duration,
    failure: Failure,
) -> Vec<BlobRef> {
    let end = *now + duration;
    let mut abandoned = Vec::new();
    while let Some(due_at) = queue.get_next_query_time().filter(|time| *time <= end) {
        let blob = queue.begin_query(due_at).unwrap().blob;
        abandoned.extend(
            queue
                .record_query_failure(due_at, blob.id, failure)
                .then_some(blob),
        );
        if queue.find_unaddressed_blob(blob.id).is_some() {
            let signer = (KeyIndex(0), OperatorId(0));
            queue.add_keys(vec![(get_key(0), signer)]);
            queue.set_signers(blob.id, vec![signer]);
        }
    }
    *now = end;
    abandoned
}

fn list_lost_blobs(queue: &RepairQueue) -> Vec<BlobRef> {
    Vec::from_iter(
        queue
            .list_lost_outputs(BlobId([0; 32]))
            .iter()
            .map(|lost| lost.output),
    )
}

#[test]
fn builders_are_asked_before_the_scheduler_and_not_during_an_upload() {
    let mut queue = RepairQueue::new(100);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Damage);
    fail_queries(&mut queue, &mut now, 600 * SECOND, Failure::Receiving);
    assert_eq!(queue.list_missing_blobs(Some(get_key(0)), 0).blobs, []);
    fail_queries(&mut queue, &mut now, 4 * SECOND, Failure::Absent);
    let page = queue.list_missing_blobs(Some(get_key(0)), 0);
    assert_eq!(
        (page.blobs, list_lost_blobs(&queue)),
        (vec![output.blob], vec![])
    );
    assert_eq!(
        queue
            .list_missing_blobs(Some(get_key(0)), page.cursor)
            .blobs,
        []
    );
    assert_eq!(
        queue.list_missing_blobs(Some(get_key(0)), u64::MAX).blobs,
        [output.blob]
    );
    fail_queries(&mut queue, &mut now, 3 * SECOND, Failure::Absent);
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
    fail_queries(&mut queue, &mut now, RELISTING_INTERVAL, Failure::Absent);
    assert_eq!(
        queue
            .list_missing_blobs(Some(get_key(0)), page.cursor)
            .blobs,
        [output.blob]
    );
}

#[test]
fn a_peer_that_always_claims_an_upload_only_delays_the_rebuild() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Damage);
    fail_queries(
        &mut queue,
        &mut now,
        RECEIVING_TIMEOUT + 10 * SECOND,
        Failure::Receiving,
    );
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
}

#[test]
fn no_rebuild_is_requested_while_builders_restore_other_blobs() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    (0..20).for_each(|number| queue.add_blob(now, create_output(number), Cause::Damage));
    for number in 1..20 {
        fail_queries(&mut queue, &mut now, 2 * SECOND, Failure::Absent);
        assert_eq!(list_lost_blobs(&queue), []);
        queue.record_arrival(now, create_output(number).blob.id);
    }
    fail_queries(&mut queue, &mut now, 6 * SECOND, Failure::Absent);
    assert_eq!(list_lost_blobs(&queue), [create_output(0).blob]);
    assert_eq!(queue.count_damaged_blobs(), 1);
}

#[test]
fn no_rebuild_is_requested_during_a_slow_upload_of_another_damaged_blob() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    (0..2).for_each(|number| queue.add_blob(now, create_output(number), Cause::Damage));
    fail_queries(&mut queue, &mut now, 2 * SECOND, Failure::Absent);
    for _ in 0..60 {
        now += SECOND;
        queue.record_failure(now, create_output(0).blob.id, Failure::Receiving);
        queue.record_failure(now, create_output(1).blob.id, Failure::Absent);
    }
    assert_eq!(list_lost_blobs(&queue), []);
}

#[test]
fn a_withheld_variant_is_no_damage_and_is_given_up_once_every_peer_has_answered() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let retention = Retention::Variant([0; 32], OperatorId(0));
    let variant = MissingBlob {
        retention,
        ..create_output(0)
    };
    queue.add_blob(now, variant, Cause::Damage);
    assert_eq!(
        fail_queries(
            &mut queue,
            &mut now,
            2 * OPTIONAL_BLOB_TIMEOUT,
            Failure::Unavailable
        ),
        []
    );
    assert_eq!(
        (queue.count_damaged_blobs(), queue.count_lost_outputs()),
        (0, 0)
    );
    assert_eq!(
        fail_queries(&mut queue, &mut now, SECOND, Failure::Absent),
        [variant.blob]
    );
}

#[test]
fn new_blobs_are_copied_before_damaged_ones() {
    let mut queue = RepairQueue::new(0);
    let now = Instant::now();
    queue.add_blob(now, create_output(0), Cause::Damage);
    queue.add_blob(now + SECOND, create_output(1), Cause::Replication);
    (0..2).for_each(|number| queue.record_source(now + SECOND, create_output(number).blob.id, 0));
    assert_eq!(
        queue.begin_copy(PEER, Cause::Damage),
        Some(create_output(1))
    );
    assert_eq!(queue.begin_copy(PEER, Cause::Replication), None);
    assert_eq!(
        queue.begin_copy(PEER, Cause::Damage),
        Some(create_output(0))
    );
}

#[test]
fn a_blob_that_waits_for_a_slot_is_queried_and_goes_to_the_first_free_source() {
    let mut queue = RepairQueue::new(0);
    let now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Request);
    queue.schedule_copy(now, output.blob.id);
    assert_eq!(queue.begin_query(now + MIN_QUERY_DELAY), Some(output));
    assert_eq!(queue.begin_copy(CopySource::Unknown, Cause::Damage), None);
    queue.record_source(now, output.blob.id, 1);
    assert_eq!(queue.begin_copy(PEER, Cause::Damage), None);

    assert_eq!(queue.begin_query(now + 5 * SECOND), Some(output));
    queue.record_source(now + 5 * SECOND, output.blob.id, 0);
    assert_eq!(queue.begin_copy(PEER, Cause::Damage), Some(output));
    assert_eq!(queue.begin_copy(CopySource::Peer(1), Cause::Damage), None);
    assert_eq!(queue.get_next_query_time(), None);
}

#[test]
fn a_holder_that_answers_no_query_is_asked_for_a_new_blob_once() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Replication);
    queue.set_silent_holder(output.blob.id, true);
    for expected in [Some(output), None] {
        assert_eq!(queue.begin_query(now), Some(output));
        queue.record_query_failure(now, output.blob.id, Failure::Unavailable);
        assert_eq!(
            queue.begin_copy(CopySource::Unknown, Cause::Damage),
            expected
        );
        queue.record_failure(now, output.blob.id, Failure::Unavailable);
        now += SECOND;
    }
}

#[test]
fn a_blob_that_a_batch_has_not_delivered_is_copied_singly() {
    let mut queue = RepairQueue::new(0);
    let now = Instant::now();
    let outputs = [0, 1].map(create_output);
    for output in outputs {
        queue.add_blob(now, output, Cause::Replication);
        queue.record_source(now, output.blob.id, 0);
    }
    assert_eq!(queue.begin_batch(PEER), outputs.map(|output| output.blob));
    queue.record_failure(now, outputs[0].blob.id, Failure::Unavailable);
    queue.record_source(now, outputs[0].blob.id, 0);
    assert_eq!(queue.begin_batch(PEER), []);
    assert_eq!(queue.begin_copy(PEER, Cause::Replication), Some(outputs[0]));
}

#[test]
fn a_copy_lags_only_while_a_peer_may_store_the_blob() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let [first, second] = [0, 1].map(create_output);
    queue.add_blob(now, first, Cause::Replication);
    queue.record_source(now, first.blob.id, 0);
    assert_eq!(queue.begin_copy(PEER, Cause::Damage), Some(first));
    assert_eq!(queue.find_excessive_lag(now + 29 * SECOND), None);
    assert!(queue.find_excessive_lag(now + 30 * SECOND).is_some());

    queue.record_failure(now, first.blob.id, Failure::Unavailable);
    fail_queries(&mut queue, &mut now, 600 * SECOND, Failure::Receiving);
    assert_eq!(queue.find_excessive_lag(now), None);

    queue.record_source(now, first.blob.id, 0);
    queue.add_blob(now + 15 * SECOND, second, Cause::Replication);
    now += 30 * SECOND;
    queue.record_heartbeat(now);
    assert_eq!(queue.find_excessive_lag(now), Some(30 * SECOND));
    queue.record_arrival(now, first.blob.id);
    assert_eq!(queue.find_excessive_lag(now), Some(15 * SECOND));
    queue.record_arrival(now, second.blob.id);
    assert_eq!(queue.find_excessive_lag(now), None);
}

#[test]
fn a_full_queue_admits_a_blob_only_in_exchange_for_a_lost_output() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    queue.add_blob(now, create_output(0), Cause::Damage);
    fail_queries(&mut queue, &mut now, 10 * SECOND, Failure::Absent);
    for number in 1..MAX_ENTRY_COUNT + 2 {
        queue.add_blob(now, create_output(number), Cause::Damage);
    }
    let is_queued = |number| queue.entries.contains_key(&create_output(number).blob.id);
    assert_eq!(
        [0, MAX_ENTRY_COUNT, MAX_ENTRY_COUNT + 1].map(is_queued),
        [false, true, false]
    );
}

#[test]
fn withheld_variants_take_a_bounded_share_of_the_queue() {
    let mut queue = RepairQueue::new(0);
    let now = Instant::now();
    let mut add_variants = |operator: u32| {
        for number in 0..2 * MAX_OPERATOR_ENTRY_COUNT {
            let variant = MissingBlob {
                retention: Retention::Variant([0; 32], OperatorId(operator)),
                ..create_output((operator as usize + 1) << 20 | number)
            };
            queue.add_blob(now, variant, Cause::Replication);
        }
        queue.count_entries()
    };
    assert_eq!(add_variants(0), MAX_OPERATOR_ENTRY_COUNT);
    assert_eq!(
        (1..100).map(add_variants).max(),
        Some(MAX_RECORD_ENTRY_COUNT)
    );
    queue.add_blob(now, create_output(0), Cause::Replication);
    assert_eq!(queue.count_entries(), MAX_RECORD_ENTRY_COUNT + 1);
    assert!(!queue.is_congested());
}

#[test]
fn an_output_that_no_rebuild_reproduces_stays_listed_but_is_no_lasting_damage() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    (0..2).for_each(|number| queue.add_blob(now, create_output(number), Cause::Damage));
    fail_queries(
        &mut queue,
        &mut now,
        2 * RESTORATION_TIMEOUT,
        Failure::Unavailable,
    );
    assert_eq!(queue.count_repairable_blobs(now), 2);
    fail_queries(
        &mut queue,
        &mut now,
        RESTORATION_TIMEOUT / 2,
        Failure::Absent,
    );
    queue.record_arrival(now, create_output(1).blob.id);
    fail_queries(
        &mut queue,
        &mut now,
        RESTORATION_TIMEOUT - SECOND,
        Failure::Absent,
    );
    assert_eq!(queue.count_repairable_blobs(now), 1);
    assert_eq!(queue.count_repairable_blobs(now + SECOND), 0);
    assert_eq!(list_lost_blobs(&queue), [create_output(0).blob]);
}

#[test]
fn a_later_request_for_an_evicted_output_starts_another_copy() {
    let mut queue = RepairQueue::new(0);
    let now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Restoration);
    assert_eq!(
        queue.begin_copy(CopySource::Unknown, Cause::Request),
        Some(output)
    );
    queue.record_failure(now, output.blob.id, Failure::Unavailable);
    for (delay, expected) in [(SECOND, None), (REQUEST_INTERVAL, Some(output))] {
        queue.add_blob(now + delay, output, Cause::Request);
        assert_eq!(
            queue.begin_copy(CopySource::Unknown, Cause::Request),
            expected
        );
    }
}

#[test]
fn refused_uploads_delay_the_report_of_a_loss() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Damage);
    for _ in 0..30 {
        queue.record_overload(now, create_output(1).blob.id);
        fail_queries(&mut queue, &mut now, SECOND, Failure::Absent);
    }
    assert_eq!(list_lost_blobs(&queue), []);
    fail_queries(&mut queue, &mut now, 2 * REFILL_TIMEOUT, Failure::Absent);
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
}

#[test]
fn an_output_is_not_lost_for_as_long_as_its_upload_is_refused() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Damage);
    for _ in 0..30 {
        queue.record_overload(now, output.blob.id);
        fail_queries(&mut queue, &mut now, 10 * SECOND, Failure::Absent);
    }
    assert_eq!(list_lost_blobs(&queue), []);
    fail_queries(&mut queue, &mut now, BUSY_TIMEOUT, Failure::Absent);
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
}

#[test]
fn builders_are_asked_although_a_peer_claims_an_upload() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Damage);
    for (seconds, expected_count) in [(5, 0), (10, 1), (600, 1)] {
        for _ in 0..seconds {
            queue.record_notice(now, &get_key(0));
            fail_queries(&mut queue, &mut now, SECOND, Failure::PeerReceiving);
        }
        let page = queue.list_missing_blobs(Some(get_key(0)), 0);
        assert_eq!(
            (page.blobs.len(), list_lost_blobs(&queue)),
            (expected_count, vec![])
        );
    }
    for _ in 0..RECEIVING_TIMEOUT.as_secs() {
        queue.record_notice(now, &get_key(0));
        fail_queries(&mut queue, &mut now, SECOND, Failure::PeerReceiving);
    }
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
}

#[test]
fn a_claim_that_no_signer_corroborates_expires_within_a_minute() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    let variant = MissingBlob {
        retention: Retention::Variant([0; 32], OperatorId(0)),
        ..create_output(1)
    };
    queue.add_blob(now, output, Cause::Damage);
    queue.add_blob(now, variant, Cause::Damage);
    queue.add_keys(vec![(get_key(1), (KeyIndex(1), OperatorId(1)))]);
    for second in 0..75 {
        if second == 5 || second >= 15 {
            let page = queue.list_missing_blobs(Some(get_key(0)), 0);
            assert_eq!(page.blobs.contains(&output.blob), second >= 15);
        }
        queue.record_notice(now, &get_key(1));
        fail_queries(&mut queue, &mut now, SECOND, Failure::PeerReceiving);
    }
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
    let page = queue.list_missing_blobs(Some(get_key(0)), 0);
    assert!(page.blobs.contains(&variant.blob));
}

#[test]
fn builders_get_time_to_poll_this_mirror_while_another_holder_is_silent() {
    let mut queue = RepairQueue::new(0);
    let mut now = Instant::now();
    let output = create_output(0);
    queue.add_blob(now, output, Cause::Replication);
    queue.set_silent_holder(output.blob.id, true);
    queue.record_failure(now, output.blob.id, Failure::Unavailable);
    fail_queries(&mut queue, &mut now, 14 * SECOND, Failure::Unavailable);
    assert_eq!(list_lost_blobs(&queue), []);
    fail_queries(&mut queue, &mut now, 3 * SECOND, Failure::Unavailable);
    assert_eq!(list_lost_blobs(&queue), [output.blob]);
}

#[test]
fn a_stall_of_this_mirror_restarts_the_wait_for_builders_for_a_limited_time() {
    for (stall_seconds, stall_count) in [(4, 15), (600, 1)] {
        let mut queue = RepairQueue::new(0);
        let mut now = Instant::now();
        let output = create_output(0);
        queue.add_blob(now, output, Cause::Damage);
        fail_queries(&mut queue, &mut now, 2 * SECOND, Failure::Absent);
        queue.record_heartbeat(now);
        for index in 0..stall_count + 2 {
            assert!(index > stall_count || list_lost_blobs(&queue).is_empty());
            now += stall_seconds * SECOND;
            queue.record_failure(now, output.blob.id, Failure::Absent);
            assert!(queue.find_unaddressed_blob(output.blob.id).is_some());
            queue.record_heartbeat(now);
            queue.record_failure(now, output.blob.id, Failure::Absent);
        }
        assert_eq!(list_lost_blobs(&queue), [output.blob]);
    }
}

#[test]
fn a_handover_awaits_silent_mirrors_without_a_timeout_only_for_a_required_blob() {
    let output = create_output(0);
    let id = output.blob.id;
    let failure_log = MissingBlob {
        retention: Retention::FailureLog(ActionId(id.0), OperatorId(0)),
        ..output
    };
    for (missing, is_required) in [(output, true), (failure_log, false)] {
        for cause in [Cause::Damage, Cause::Replication] {
            let mut queue = RepairQueue::new(0);
            let mut now = Instant::now();
            queue.add_blob(now, missing, cause);
            assert_eq!(
                queue.awaits_silent_mirrors(now, id),
                is_required || cause == Cause::Damage
            );
            now += OPTIONAL_HANDOVER_TIMEOUT;
            assert_eq!(queue.awaits_silent_mirrors(now, id), is_required);
            queue.mark_pending_copies(now, |_| true);
            assert!(queue.awaits_silent_mirrors(now, id));
            now += OPTIONAL_HANDOVER_TIMEOUT;
            assert_eq!(queue.awaits_silent_mirrors(now, id), is_required);
        }
    }
}
