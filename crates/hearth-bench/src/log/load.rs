//! The closed-loop and the open-loop load.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use hearth_api::LogClient;
use hearth_core::{Record, Signature, Signed, Submission};
use hearth_tlog::SignedCheckpoint;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::cluster::Cluster;

/// An order-independent summary of which record is at which index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Tally {
    pub record_count: u64,
    /// One more than the largest index.
    pub log_size: u64,
    checksum: u128,
}

impl Tally {
    pub(super) fn add_record(&mut self, index: u64, signature: &Signature) {
        let hash = blake3::Hasher::new()
            .update(&index.to_le_bytes())
            .update(&signature.0)
            .finalize();
        let checksum = u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        self.add(Self {
            record_count: 1,
            log_size: index + 1,
            checksum,
        });
    }

    pub(super) fn add(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.log_size = self.log_size.max(other.log_size);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

pub(super) async fn append_records(log: &LogClient, records: &[Signed<Record>]) -> Result<Tally> {
    let submissions: Vec<_> = records.iter().cloned().map(Submission::Record).collect();
    let mut tally = Tally::default();
    for (result, record) in log
        .append_batch(&submissions)
        .await?
        .into_iter()
        .zip(records)
    {
        tally.add_record(result?.index, &record.signature);
    }
    Ok(tally)
}

pub(super) async fn append_at_full_speed(
    log: &LogClient,
    records: Vec<Signed<Record>>,
    batch_length: usize,
    connection_count: usize,
) -> Result<Tally> {
    let shared = Arc::new((records, AtomicUsize::new(0)));
    let mut tasks = JoinSet::new();
    for _ in 0..connection_count {
        let log = log.clone();
        let shared = shared.clone();
        tasks.spawn(async move {
            let (records, next_batch) = &*shared;
            let mut tally = Tally::default();
            while let Some(batch) = records
                .chunks(batch_length)
                .nth(next_batch.fetch_add(1, Relaxed))
            {
                tally.add(append_records(&log, batch).await?);
            }
            anyhow::Ok(tally)
        });
    }
    let mut total = Tally::default();
    for tally in tasks.join_all().await {
        total.add(tally?);
    }
    Ok(total)
}

#[derive(Default)]
pub(super) struct Latencies {
    pub tally: Tally,
    pub ack_ms: Vec<f64>,
    pub visible_ms: Vec<f64>,
}

/// Returns each checkpoint size that `replica` served and when, until it reaches `final_size`.
async fn record_checkpoints(
    replica: LogClient,
    final_size: watch::Receiver<u64>,
) -> Result<Vec<(u64, Instant)>> {
    let mut timeline = Vec::new();
    let mut size = 0;
    loop {
        let mut final_size = final_size.clone();
        tokio::select! {
            text = replica.fetch_checkpoint(Some(size + 1), Duration::from_secs(5)) => {
                size = SignedCheckpoint::parse(&text?)?.checkpoint.size;
                timeline.push((size, Instant::now()));
            }
            _ = final_size.wait_for(|final_size| *final_size <= size) => return Ok(timeline),
        }
    }
}

/// Sends each batch when it is due, whether or not earlier ones were answered.
pub(super) async fn append_at_rate(
    cluster: &Cluster,
    records: Vec<Signed<Record>>,
    batch_length: usize,
    rate: u32,
) -> Result<Latencies> {
    let final_size = watch::Sender::new(u64::MAX);
    let mut watchers = JoinSet::new();
    let mut requests = JoinSet::new();
    for replica in &cluster.replicas {
        watchers.spawn(record_checkpoints(replica.clone(), final_size.subscribe()));
    }
    let start_time = Instant::now();
    for (index, batch) in records.chunks(batch_length).enumerate() {
        let due_time =
            start_time + Duration::from_secs_f64((index * batch_length) as f64 / f64::from(rate));
        tokio::time::sleep_until(due_time).await;
        let log = cluster.log.clone();
        let batch = batch.to_vec();
        requests.spawn(async move {
            anyhow::Ok((
                append_records(&log, &batch).await?,
                due_time,
                due_time.elapsed(),
            ))
        });
    }
    let responses: Vec<_> = requests
        .join_all()
        .await
        .into_iter()
        .collect::<Result<_>>()?;
    let mut latencies = Latencies::default();
    responses
        .iter()
        .for_each(|(tally, ..)| latencies.tally.add(*tally));
    final_size.send_replace(latencies.tally.log_size);
    let timelines: Vec<_> = watchers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<_>>()?;
    for (tally, due_time, ack_duration) in responses {
        let find_time = |timeline: &Vec<(u64, Instant)>| {
            timeline[timeline.partition_point(|(size, _)| *size < tally.log_size)].1
        };
        latencies.ack_ms.push(ack_duration.as_secs_f64() * 1e3);
        latencies.visible_ms.extend(
            timelines
                .iter()
                .map(find_time)
                .max()
                .map(|time| (time - due_time).as_secs_f64() * 1e3),
        );
    }
    Ok(latencies)
}
