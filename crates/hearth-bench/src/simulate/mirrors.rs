//! The model of the mirrors' content, and of uploads. The vouchers of an output each upload a part
//! of it, as fast as their links allow.

use std::collections::{BTreeSet, HashMap, HashSet};

use hearth_core::{BlobId, BlobRef, KeyIndex, Record};
use hearth_planner::protocol::NodeIndex;
use hearth_planner::{Millis, Replication};

use super::builder::{Publication, truncate_id};
use super::network::Endpoint;
use super::transfer::CHUNK_BYTES;
use super::world::{Event, World};
use crate::link::Direction;

/// How long the real builder holds a record back for its upload.
const MAX_RECORD_DELAY_MS: Millis = 1_000;

/// Blobs are keyed by [`truncate_id`].
#[derive(Debug, Default)]
pub(super) struct Mirrors {
    pub stored_blobs: HashSet<u64>,
    /// Bound outputs that are not stored.
    missing_outputs: BTreeSet<BlobId>,
    partial_uploads: HashMap<u64, PartialUpload>,
    /// What the planners have asked about blobs that are not stored.
    open_queries: HashMap<u64, BTreeSet<(NodeIndex, Replication)>>,
}

#[derive(Debug, Default)]
struct PartialUpload {
    /// The bytes that are received or in flight, and the number of chunks in flight.
    claimed_bytes: u64,
    chunk_count: usize,
}

#[derive(Debug)]
pub(super) struct Upload {
    key: KeyIndex,
    /// A restart of the builder ends the upload.
    start_count: u32,
    publication: Publication,
    /// Uploaded from last to first.
    blobs: Vec<BlobRef>,
    has_chunk_in_flight: bool,
    /// The record, and when it is appended at the latest.
    record: Option<(Record, Millis)>,
}

impl Mirrors {
    pub(super) fn has_blob(&self, id: &BlobId) -> bool {
        self.stored_blobs.contains(&truncate_id(id))
    }

    pub(super) fn has_every_output(&self) -> bool {
        self.missing_outputs.is_empty()
    }

    pub(super) fn require_blobs(&mut self, blobs: impl Iterator<Item = BlobRef>) {
        let ids = blobs.map(|blob| blob.id);
        self.missing_outputs
            .extend(ids.filter(|id| !self.stored_blobs.contains(&truncate_id(id))));
    }

    pub(super) fn lose_output(&mut self, id: BlobId) {
        self.stored_blobs.remove(&truncate_id(&id));
        self.missing_outputs.insert(id);
    }

    pub(super) fn list_lost_outputs(&self) -> Vec<BlobId> {
        let is_receiving = |id: &BlobId| {
            self.partial_uploads
                .get(&truncate_id(id))
                .is_some_and(|upload| upload.chunk_count > 0)
        };
        self.missing_outputs
            .iter()
            .copied()
            .filter(|id| !is_receiving(id))
            .collect()
    }
}

impl World<'_> {
    pub(super) fn store_blob(&mut self, blob: BlobRef) {
        if self.mirrors.stored_blobs.insert(truncate_id(&blob.id)) {
            self.mirrors.missing_outputs.remove(&blob.id);
            self.mirrors.partial_uploads.remove(&truncate_id(&blob.id));
            self.observer.observe_stored_blob(self.now, &blob.id);
            let queries = self.mirrors.open_queries.remove(&truncate_id(&blob.id));
            for (node, replication) in queries.unwrap_or_default() {
                self.query_blob(node, blob, replication);
            }
        }
    }

    /// A copy to the other mirrors takes one more round trip, and a sync as long as the log's.
    pub(super) fn query_blob(&mut self, node: NodeIndex, blob: BlobRef, replication: Replication) {
        if self.get_round_trip_outage_ms(Endpoint::Scheduler(node), Endpoint::Mirrors) > 0 {
            return;
        }
        if self.mirrors.has_blob(&blob.id) {
            let round_trip_ms = 2 * self.sample_latency_ms();
            let copy_ms = Millis::from(replication == Replication::Complete)
                * (round_trip_ms + self.options.log_latency_ms);
            let event = Event::ConfirmBlob(node, Box::new(blob), replication);
            self.push_event(round_trip_ms + copy_ms, event);
        } else {
            let queries = self.mirrors.open_queries.entry(truncate_id(&blob.id));
            queries.or_default().insert((node, replication));
        }
    }

    /// Uploads the blobs that `record` names, and appends `record`.
    pub(super) fn start_upload(&mut self, key: KeyIndex, record: Record, publication: Publication) {
        self.continue_upload(Box::new(Upload {
            key,
            start_count: self.builders[key.0 as usize].start_count,
            publication,
            blobs: record.outcome.list_blobs(),
            has_chunk_in_flight: false,
            record: Some((record, self.now + MAX_RECORD_DELAY_MS)),
        }));
    }

    pub(super) fn continue_upload(&mut self, mut upload: Box<Upload>) {
        let builder = &self.builders[upload.key.0 as usize];
        let machine = Endpoint::Machine(upload.key);
        let is_online = builder.is_online && builder.start_count == upload.start_count;
        let outage_ms = self.get_round_trip_outage_ms(machine, Endpoint::Mirrors);
        let mut delay_ms = 0;
        while delay_ms == 0
            && let Some(&blob) = upload.blobs.last()
        {
            let had_chunk_in_flight = std::mem::take(&mut upload.has_chunk_in_flight);
            if !self.mirrors.has_blob(&blob.id) {
                let partial = self
                    .mirrors
                    .partial_uploads
                    .entry(truncate_id(&blob.id))
                    .or_default();
                partial.chunk_count -= usize::from(had_chunk_in_flight);
                let byte_count = CHUNK_BYTES.min(blob.size - partial.claimed_bytes);
                if (byte_count, partial.chunk_count) == (0, 0) {
                    self.store_blob(blob);
                } else if !is_online || outage_ms > 0 {
                    break;
                } else if byte_count > 0 {
                    partial.claimed_bytes += byte_count;
                    partial.chunk_count += 1;
                    upload.has_chunk_in_flight = true;
                    delay_ms = self.reserve_chunk(upload.key, Direction::Upload, byte_count);
                    continue;
                }
            }
            upload.blobs.pop();
        }
        if !is_online {
            return;
        }
        let is_due = |(_, deadline): &mut (_, Millis)| {
            delay_ms + outage_ms == 0 || self.now + delay_ms + outage_ms > *deadline
        };
        if let Some((record, _)) = upload.record.take_if(is_due) {
            self.reserve_message(upload.key, Direction::Upload, &record);
            self.append(
                self.get_outage_ms(machine, Endpoint::Log) + 2 * self.options.network_latency_ms,
                Event::AppendRecord(upload.key, Box::new(record), upload.publication.clone()),
            );
        }
        if delay_ms + outage_ms > 0 {
            self.push_event(delay_ms + outage_ms, Event::Upload(upload));
        }
    }
}
