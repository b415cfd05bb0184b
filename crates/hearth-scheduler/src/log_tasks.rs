//! Reads the log into the state, and appends the planner's `Schedule` entries.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use borsh::BorshSerialize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::log::Rejection;
use hearth_api::{Backoff, LogError, LogFollower, LogPage};
use hearth_core::{Charter, Entry, MAX_SCHEDULE_BYTES, Schedule, Signed, Submission};
use hearth_planner::election::Duty;
use tokio::sync::mpsc;

use crate::election::PROBE_INTERVAL;
use crate::node::Node;

const STANDBY_DELAY: Duration = Duration::from_millis(50);
/// While the state waits for the disk, the next entries wait here and not on the driver thread.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(10);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Further items join one entry while this many are in flight.
const MAX_CONCURRENT_SCHEDULES: usize = 2;
/// An entry costs the log two commits and a round of VRF shares, so each of those in flight is
/// followed by the next no sooner than this.
const MIN_SCHEDULE_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn follow_log_forever(node: &Node) -> Infallible {
    let log = node.log.clone();
    let mut follower = node
        .driver
        .call(|driver| LogFollower::resume(log, &driver.state))
        .await;
    let mut page = follower.fetch_page().await;
    loop {
        // A standby needs no entry at once, and larger pages cost it and the log less.
        let is_delayed = page.is_last() && node.planner_url.borrow().is_some();
        let fetch_next_page = async {
            if is_delayed {
                tokio::time::sleep(STANDBY_DELAY).await;
            }
            follower.fetch_page().await
        };
        let apply_pages = async {
            for page in page.split_costly_entries() {
                apply_page(node, Arc::new(page)).await;
            }
        };
        ((), page) = tokio::join!(apply_pages, fetch_next_page);
    }
}

/// The driver applies a long page in several batches, and this task frees it.
async fn apply_page(node: &Node, page: Arc<LogPage>) {
    while page.entries.last().is_some_and(Entry::is_costly)
        && node
            .wait_for_driver(
                node.driver
                    .call(|driver| driver.state.get_store().is_backlogged()),
            )
            .await
    {
        tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
    }
    loop {
        let shared_page = page.clone();
        let result = node.driver.try_call(move |driver| {
            driver.apply_page(&shared_page)?;
            Ok((driver.state.get_size(), driver.get_current_charter()))
        });
        let (size, charter) = node.wait_for_driver(result).await;
        let get_sequence =
            |charter: &Option<Arc<Charter>>| charter.as_ref().map(|each| each.sequence);
        if get_sequence(&charter) != get_sequence(&node.charter.borrow()) {
            node.charter.send_replace(charter);
        }
        node.applied_size.send_replace(size);
        if !page.entries.is_empty() {
            node.election.record_progress(Duty::ReadLog);
        }
        if size >= page.start + page.entries.len() as u64 {
            return;
        }
    }
}

/// The planner repeats its items, which must not pile up behind a slow log. They are compared only
/// when the length reaches another power of two.
fn merge_schedules(pending: &mut Schedule, schedule: Schedule) {
    fn merge_items<T: BorshSerialize>(items: &mut Vec<T>, new_items: Vec<T>) {
        let earlier_length = items.len();
        items.extend(new_items);
        if earlier_length > 0 && items.len().ilog2() > earlier_length.ilog2() {
            let mut encodings = HashSet::new();
            items.retain(|item| encodings.insert(hearth_core::encode(item)));
        }
    }
    pending.log_size = schedule.log_size;
    merge_items(
        &mut pending.speculative_outputs,
        schedule.speculative_outputs,
    );
    merge_items(&mut pending.actions, schedule.actions);
    merge_items(
        &mut pending.abandoned_escalations,
        schedule.abandoned_escalations,
    );
}

/// Removes the first items of `pending` that fit in one entry.
fn split_schedule(pending: &mut Schedule) -> Schedule {
    fn take_items<T: BorshSerialize>(items: &mut Vec<T>, byte_count: &mut usize) -> Vec<T> {
        let has_room = |item: &&T| {
            *byte_count += borsh::object_length(item).unwrap_or(0);
            *byte_count <= MAX_SCHEDULE_BYTES
        };
        items
            .drain(..items.iter().take_while(has_room).count())
            .collect()
    }
    let byte_count = &mut hearth_core::encode(&Schedule::default()).len();
    Schedule {
        log_size: pending.log_size,
        speculative_outputs: take_items(&mut pending.speculative_outputs, byte_count),
        abandoned_escalations: take_items(&mut pending.abandoned_escalations, byte_count),
        actions: take_items(&mut pending.actions, byte_count),
    }
}

pub(crate) async fn append_schedules_forever(
    node: &Node,
    mut schedules: mpsc::UnboundedReceiver<[Schedule; 2]>,
) -> Infallible {
    // First and second draws never share an entry, and their queues alternate.
    let mut queues = <[Schedule; 2]>::default();
    let mut queue_indexes = (0..queues.len()).cycle();
    let mut appends = FuturesUnordered::new();
    let mut probe = Box::pin(probe_leader(node));
    loop {
        tokio::select! {
            Some(parts) = schedules.recv() => {
                for (pending, schedule) in queues.iter_mut().zip(parts) {
                    merge_schedules(pending, schedule);
                }
            }
            Some(((), ())) = appends.next() => {}
            // An empty append says nothing about one that is failing.
            () = &mut probe, if appends.is_empty() => probe.set(probe_leader(node)),
            else => return std::future::pending().await,
        }
        while appends.len() < MAX_CONCURRENT_SCHEDULES
            && let Some(index) = queue_indexes
                .by_ref()
                .take(queues.len())
                .find(|index| queues[*index].count_items() > 0)
        {
            let append = append_schedule(node, split_schedule(&mut queues[index]));
            appends.push(futures::future::join(
                append,
                tokio::time::sleep(MIN_SCHEDULE_INTERVAL),
            ));
        }
    }
}

async fn probe_leader(node: &Node) {
    tokio::time::sleep(PROBE_INTERVAL).await;
    if node.log.append_batch(&[]).await.is_ok() {
        node.election.record_progress(Duty::AppendToLog);
    }
}

/// A slow or full log delays the appends of any planner, so a leader that receives a request of the same
/// size counts as progress.
async fn probe_leader_forever(node: &Node, submission: &Submission) -> Infallible {
    loop {
        tokio::time::sleep(2 * PROBE_INTERVAL).await;
        let byte_count = borsh::object_length(submission).unwrap_or(0);
        if node.log.probe_leader(byte_count).await.is_ok() {
            node.election.record_progress(Duty::AppendToLog);
        }
    }
}

async fn append_schedule(node: &Node, schedule: Schedule) {
    node.metrics
        .scheduled_actions
        .inc_by(schedule.actions.len() as u64);
    let submission = Submission::Schedule(Signed::new(&node.network, &node.key, schedule));
    let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
    // After any failure but overload, only a commit is progress.
    let mut is_probing = true;
    while let Err(error) = tokio::select! {
        result = node.log.append(submission.clone()) => result,
        never = probe_leader_forever(node, &submission), if is_probing => match never {},
    } {
        is_probing = matches!(&error, LogError::Unavailable { source, .. }
            if source.get_status() == Some(StatusCode::TOO_MANY_REQUESTS));
        if matches!(error, LogError::Rejected(Rejection::RateLimited)) {
            node.election.record_progress(Duty::AppendToLog);
        } else {
            tracing::warn!("cannot append a schedule: {:#}", anyhow::Error::from(error));
        }
        // The next planner schedules these actions itself.
        if node.driver.call(|driver| driver.planner.is_none()).await {
            return;
        }
        backoff.wait().await;
    }
    node.election.record_progress(Duty::AppendToLog);
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, BlobRef, DerivationId};

    use super::*;

    #[test]
    fn repeated_items_do_not_accumulate() {
        let schedule = Schedule {
            abandoned_escalations: Vec::from_iter((0..100).map(|byte| ActionId([byte; 32]))),
            ..Schedule::default()
        };
        let mut pending = Schedule::default();
        for _ in 0..50 {
            merge_schedules(&mut pending, schedule.clone());
        }
        assert_eq!(pending, schedule);
    }

    #[test]
    fn a_large_schedule_is_split_into_entries_that_fit() {
        let action = ActionId([1; 32]);
        let mut pending = Schedule {
            log_size: 7,
            speculative_outputs: vec![(action, BlobRef::from_nar(b"output").into()); 1_000],
            actions: vec![(DerivationId([2; 32]), action); 3_000],
            abandoned_escalations: vec![action],
        };
        let mut item_count = 0;
        while pending.count_items() > 0 {
            let schedule = split_schedule(&mut pending);
            assert!(hearth_core::encode(&schedule).len() <= MAX_SCHEDULE_BYTES);
            item_count += schedule.count_items();
        }
        assert_eq!(item_count, 4_001);
    }
}
