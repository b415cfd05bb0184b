//! What the clients of a fault run sent and received, and the state that the network ended in.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use hearth_core::{ActionId, BlobRef, Entry, PackageName, Record, Release, Signed};
use hearth_tlog::Hash;
use parking_lot::Mutex;
use serde::Serialize;

use crate::workload::write_json_lines;

/// A package of a closure that a client reported as installed.
#[derive(Debug, Clone, Serialize)]
pub struct InstalledPackage {
    pub action: ActionId,
    pub output: BlobRef,
    /// The hash of the tree in the store, or `None` if it is unreadable.
    pub stored: Option<BlobRef>,
}

#[derive(Debug, Clone, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Event {
    Fault {
        description: String,
    },
    /// A node's process ended by itself.
    NodeExited {
        description: String,
    },
    RecordAcknowledged {
        index: u64,
        record: Signed<Record>,
    },
    ReleaseAcknowledged {
        index: u64,
        release: Release,
        sources: Vec<BlobRef>,
    },
    /// A replica served these committed leaves.
    LeavesRead {
        replica: usize,
        start: u64,
        hashes: Vec<Hash>,
    },
    CheckpointRead {
        replica: usize,
        size: u64,
        root: Hash,
    },
    /// A replica gave a verdict. `accepted` is `None` for any verdict but `accepted`.
    Queried {
        replica: usize,
        action: ActionId,
        min_size: Option<u64>,
        checkpoint_size: u64,
        accepted: Option<BlobRef>,
    },
    Installed {
        client: usize,
        sequence: u64,
        checkpoint_size: u64,
        packages: Vec<InstalledPackage>,
    },
    /// The client's policy refused `action`.
    Refused {
        client: usize,
        package: PackageName,
        status: hearth_verify::Status,
        action: ActionId,
    },
    ForkReported {
        client: usize,
    },
    Fetched {
        expected: BlobRef,
        received: BlobRef,
    },
    /// An operation gave no answer, which breaks no promise while faults last.
    Unavailable {
        operation: &'static str,
        cause: String,
    },
}

#[derive(Debug, Clone, Serialize)]
pub struct Operation {
    pub start_us: u64,
    pub end_us: u64,
    #[serde(flatten)]
    pub event: Event,
}

/// All times come from one monotonic clock.
pub struct Recorder {
    origin: Instant,
    operations: Mutex<Vec<Operation>>,
}

impl Default for Recorder {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            operations: Mutex::default(),
        }
    }
}

impl Recorder {
    /// Records an operation that began at `start` and has just ended.
    pub fn record_event(&self, start: Instant, event: Event) {
        let to_micros = |time: Instant| time.duration_since(self.origin).as_micros() as u64;
        let operation = Operation {
            start_us: to_micros(start),
            end_us: to_micros(Instant::now()),
            event,
        };
        self.operations.lock().push(operation);
    }

    pub(super) fn record_failure(
        &self,
        start: Instant,
        operation: &'static str,
        error: impl Into<anyhow::Error>,
    ) {
        self.record_event(
            start,
            Event::Unavailable {
                operation,
                cause: format!("{:#}", error.into()),
            },
        );
    }

    pub fn take_operations(&self) -> Vec<Operation> {
        std::mem::take(&mut self.operations.lock())
    }
}

/// One replica's data after healing.
#[derive(Debug, Clone, Default)]
pub struct ReplicaState {
    pub entries: Vec<Entry>,
    pub leaf_hashes: Vec<Hash>,
    /// The acknowledged sources that it serves intact.
    pub sources: Vec<BlobRef>,
}

#[derive(Debug, Clone, Default)]
pub struct FinalState {
    pub replica_count: usize,
    /// The replicas that answered, by index.
    pub replicas: BTreeMap<usize, ReplicaState>,
    /// For each node, the time from healing until it answered with everything shown before, or why it did not.
    pub catch_ups: BTreeMap<String, Result<u64, String>>,
    /// The outcome of installing the last release from the mirrors.
    pub install_error: Option<String>,
    /// The outcome of fetching its outputs with the bad sources listed first.
    pub fetch_error: Option<String>,
    /// From healing until all work was complete and the last release was installed.
    pub completion_time: Duration,
}

impl FinalState {
    pub(super) fn get_longest_log(&self) -> &[Entry] {
        let logs = self
            .replicas
            .values()
            .map(|replica| replica.entries.as_slice());
        logs.max_by_key(|entries| entries.len()).unwrap_or_default()
    }
}

/// Writes `history.jsonl` and `log.jsonl`.
pub fn write_history(
    directory: &Path,
    operations: &[Operation],
    state: &FinalState,
) -> anyhow::Result<()> {
    write_json_lines(&directory.join("history.jsonl"), operations)?;
    write_json_lines(&directory.join("log.jsonl"), state.get_longest_log())
}
