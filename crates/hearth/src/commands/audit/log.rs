//! `hearth audit --log`: the monitor's command line.

use std::collections::HashSet;
use std::sync::Arc;

use hearth_client::{read_verified_state, record_fork};
use hearth_core::{ActionId, DerivationId, Entry};
use hearth_log::{AuditError, LogAudit, audit_log};
use hearth_state::{Event, MemoryStore, State, StoreError};
use parking_lot::Mutex;
use serde::Serialize;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_table};
use crate::network::{NetworkArguments, convert_log_error};

/// The number of operators in the text report.
const MAX_SHOWN_COUNT: usize = 50;

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    audit: LogAudit,
    /// The signed note, to compare with other monitors'.
    checkpoint: String,
    /// Scheduled actions that no release resolves to. Absent unless asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    unexplained_actions: Option<Vec<ActionId>>,
}

pub(super) fn run(
    network: &NetworkArguments,
    resolves_releases: bool,
    context: &Context,
) -> anyhow::Result<()> {
    let network = network.connect(context)?;
    let directories = context.get_directories()?;
    let network_id = network.genesis.compute_network_id();
    let known = read_verified_state(&directories, &network_id)
        .map_err(convert_client_error)?
        .checkpoint;
    let scratch_directory = tempfile::Builder::new().prefix("hearth-audit-").tempdir()?;
    let create_tracker =
        || State::open(&network.genesis, MemoryStore::default()).map(ActionTracker::new);
    let tracker = Arc::new(Mutex::new(resolves_releases.then(create_tracker)));
    let mut progress = context.create_progress_bar();
    let mut position = 0;
    let shared_tracker = tracker.clone();
    let visit = move |entries: Vec<Entry>, size| {
        let mut tracker = shared_tracker.lock();
        *tracker = tracker.take().map(|result| result?.apply_entries(&entries));
        position += entries.len() as u64;
        progress.update(
            position,
            size,
            &format!("{position} of {size} entries replayed"),
        );
    };
    let replay = audit_log(
        &network.log,
        &network.genesis,
        known,
        scratch_directory.path(),
        visit,
    );
    let (audit, checkpoint) = context
        .block_on(async { Ok(replay.await) })?
        .map_err(|error| match error {
            AuditError::Fork(proof) => {
                convert_client_error(record_fork(&directories, &network_id, &proof))
            }
            error => convert_audit_error(error),
        })?;
    let unexplained_actions = tracker
        .lock()
        .take()
        .map(|result| result?.list_unexplained_actions())
        .transpose()?;
    context.print_report(
        &Report {
            audit,
            checkpoint: checkpoint.to_string(),
            unexplained_actions,
        },
        format_report,
    )
}

/// Finds the scheduled actions that are no derivation's final one. Each is an extra draw: an honest
/// scheduler leaves one where a speculative input was refuted, and version 1 did not limit them.
struct ActionTracker {
    state: State<MemoryStore>,
    actions: Vec<ActionId>,
    derivations: HashSet<DerivationId>,
}

impl ActionTracker {
    fn new(state: State<MemoryStore>) -> Self {
        Self {
            state,
            actions: Vec::new(),
            derivations: HashSet::new(),
        }
    }

    fn apply_entries(mut self, entries: &[Entry]) -> Result<Self, StoreError> {
        for entry in entries {
            for event in self.state.apply_entry(entry)? {
                match event {
                    Event::Scheduled(action) => self.actions.push(action),
                    Event::Release { added, .. } => self.derivations.extend(added),
                    _ => {}
                }
            }
        }
        Ok(self)
    }

    fn list_unexplained_actions(mut self) -> Result<Vec<ActionId>, StoreError> {
        let mut final_actions = HashSet::<ActionId>::new();
        for id in &self.derivations {
            final_actions.extend(self.state.get_derivation(id)?.action);
        }
        self.actions
            .retain(|action| !final_actions.contains(action));
        Ok(self.actions)
    }
}

fn convert_audit_error(error: AuditError) -> anyhow::Error {
    let (status, hint) = match error {
        AuditError::Log(error) => return convert_log_error(error),
        AuditError::InvalidLeaf { .. } | AuditError::InvalidCheckpoint(_) => (
            ExitStatus::Refused,
            "at least one replica is faulty; report this message to the network's curators",
        ),
        AuditError::Fork(_) | AuditError::RolledBack { .. } => (
            ExitStatus::InconsistentLog,
            "the replicas lost or rewrote history; report this message to the network's curators",
        ),
        AuditError::UnknownRules { .. } => (ExitStatus::Failure, "upgrade `hearth`"),
        AuditError::MissingLeaf(_) => (ExitStatus::Unavailable, "retry later"),
        AuditError::Store(_) => (
            ExitStatus::Failure,
            "set TMPDIR to a disk with 400 bytes free for each entry",
        ),
    };
    status.wrap_with_hint(error, hint)
}

fn format_report(report: &Report) -> String {
    let audit = &report.audit;
    let mut text = format!(
        "The log of size {} follows every rule: {}, {}, {}\n",
        audit.leaf_count,
        format_count(audit.record_count as usize, "record"),
        format_count(audit.seed_count as usize, "seed"),
        format_count(audit.evidence_count as usize, "accepted action"),
    );
    if let Some(actions) = &report.unexplained_actions {
        text += &format!(
            "{} that no release resolves to\n",
            format_count(actions.len(), "scheduled action")
        );
    }
    text += &super::builds::format_inflated(&audit.inflated_packages);
    if audit.dissenters.is_empty() {
        return text + "No operator contradicts an accepted result";
    }
    let header = [
        "OPERATOR",
        "RECORDS",
        "OTHER OUTPUTS",
        "FAILURES",
        "FIRST ACTION",
    ]
    .map(str::to_owned);
    let rows = audit
        .dissenters
        .iter()
        .take(MAX_SHOWN_COUNT)
        .map(|dissenter| {
            [
                dissenter.operator.to_string(),
                dissenter.record_count.to_string(),
                dissenter.other_output_count.to_string(),
                dissenter.failure_count.to_string(),
                dissenter.first_action.to_string(),
            ]
        });
    text += &format!(
        "Accepted results are contradicted by {}:\n",
        format_count(audit.dissenters.len(), "operator")
    );
    text + &format_table([header].into_iter().chain(rows))
}
