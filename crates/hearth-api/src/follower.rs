//! Follows the log from any index, and keeps a follower's state on disk.

use std::error::Error;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use futures::FutureExt;
use hearth_core::{Charter, DecodeError, Entry};
use hearth_state::State;
use hearth_store::{DiskStore, Key, Store, StoreError};
use hearth_tlog::{Frontier, hash_leaf};
use tokio::task::JoinHandle;

use crate::log::EntryPage;
use crate::snapshot::{SnapshotRows, is_snapshot_faster};
use crate::{Backoff, LogClient, LogError};

/// How long one replica is asked for a new entry before another is.
const POLL_WAIT: Duration = Duration::from_secs(1);
/// A follower leaves its replica if entries arrive this much later than another replica has them.
const MAX_LAG: Duration = Duration::from_millis(500);
/// For this long it then ignores the preference for the leader, which every append renews.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(30);
/// No page of an idle log shows that its leaves have changed, so the roots are compared this often.
const ROOT_CHECK_INTERVAL: Duration = Duration::from_secs(3);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Consecutive committed entries.
#[derive(Debug)]
pub struct LogPage {
    /// The index of the first entry.
    pub start: u64,
    pub entries: Vec<Entry>,
    /// The encoding of each entry.
    pub leaves: Vec<Vec<u8>>,
    /// The number of entries that the answering replica has.
    pub log_size: u64,
}

impl LogPage {
    /// Whether the page ends at the answering replica's last entry.
    pub fn is_last(&self) -> bool {
        self.start + self.entries.len() as u64 >= self.log_size
    }

    /// Splits the page after each entry that [`Entry::is_costly`]. Returns at least one page.
    pub fn split_costly_entries(self) -> Vec<Self> {
        let create_page = |start| Self {
            start,
            entries: Vec::new(),
            leaves: Vec::new(),
            log_size: self.log_size,
        };
        let mut pages = Vec::new();
        let mut page = create_page(self.start);
        for (index, (entry, leaf)) in (self.start..).zip(self.entries.into_iter().zip(self.leaves))
        {
            if page.entries.last().is_some_and(Entry::is_costly) {
                pages.push(std::mem::replace(&mut page, create_page(index)));
            }
            page.entries.push(entry);
            page.leaves.push(leaf);
        }
        pages.push(page);
        pages
    }
}

#[derive(Debug)]
pub struct LogFollower {
    log: LogClient,
    charter: Charter,
    next_index: u64,
    requires_attestation: bool,
    /// The leaves before `next_index`, which every page must extend, if the follower was resumed.
    tree: Option<Frontier>,
    is_tree_confirmed: bool,
    root_check: Option<JoinHandle<()>>,
    /// Gives a replica's index and its size, [`MAX_LAG`] after it had that size.
    lag_check: Option<JoinHandle<Option<(usize, u64)>>>,
    check_count: usize,
    /// The index of the replica that has replaced a late one, and since when.
    replacement: Option<(AtomicUsize, Instant)>,
}

impl LogFollower {
    /// `charter` is the one in force after `next_index` entries, or a later one.
    pub fn new(log: LogClient, charter: &Charter, next_index: u64) -> Self {
        log.update_replicas(charter);
        Self {
            log,
            charter: charter.clone(),
            next_index,
            requires_attestation: true,
            tree: None,
            is_tree_confirmed: false,
            root_check: None,
            lag_check: None,
            check_count: 0,
            replacement: None,
        }
    }

    /// By default a majority attests each page. Without that, the caller must check the leaves against
    /// a checkpoint, and pass each new charter to [`LogClient::update_replicas`].
    pub fn set_attestation(&mut self, requires_attestation: bool) {
        self.requires_attestation = requires_attestation;
    }

    /// Continues after the last entry that `state` has applied.
    pub fn resume(log: LogClient, state: &State<impl Store>) -> Self {
        Self {
            tree: read_applied_tree(state).ok().flatten(),
            ..Self::new(log, state.get_registry().get_charter(), state.get_size())
        }
    }

    /// A replica that keeps answering gets no hedged request, however late its entries are. So the
    /// follower compares it with each of the others in turn.
    async fn fetch_leaves(&mut self) -> Result<EntryPage, LogError> {
        if let Some(tree) = &self.tree
            && (!self.is_tree_confirmed || self.log.check_divergence().is_err())
        {
            self.log
                .confirm_applied_tree(tree.size(), tree.compute_root())
                .await?;
            self.is_tree_confirmed = true;
        }
        self.replacement
            .take_if(|(_, since)| since.elapsed() > REPLACEMENT_DURATION);
        let replica_index = self.replacement.as_ref().map(|(index, _)| index);
        let start = self.next_index;
        let started_at = Instant::now();
        let page = if self.requires_attestation {
            self.log
                .fetch_attested_leaves(replica_index, start, self.tree.as_mut(), POLL_WAIT)
                .await?
        } else {
            self.log
                .fetch_leaves_from(replica_index, start, POLL_WAIT)
                .await?
                .0
        };
        if page.leaves.is_empty() {
            self.start_root_check();
        }
        if let Some(check) = self.lag_check.take_if(|check| check.is_finished())
            && let Some(Ok(Some((index, size)))) = check.now_or_never()
            && (page.log_size < size || start < size && started_at.elapsed() > MAX_LAG)
        {
            self.replacement = Some((index.into(), Instant::now()));
        }
        if self.lag_check.is_none() && !page.leaves.is_empty() {
            self.check_count += 1;
            let log = self.log.clone();
            let index = self.check_count;
            self.lag_check = Some(tokio::spawn(async move {
                // A slow replica's page is current when it leaves, so only a later size shows the delay.
                tokio::time::sleep(MAX_LAG / 5).await;
                let size = log.fetch_replica_size(index, MAX_LAG).await;
                tokio::time::sleep(MAX_LAG).await;
                Some((index, size?))
            }));
        }
        Ok(page)
    }

    /// Compares `tree` with the log in the background, so that the next entry does not wait for a
    /// majority. [`LogClient::check_divergence`] has the verdict.
    fn start_root_check(&mut self) {
        if let Some(tree) = &self.tree
            && self.root_check.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let log = self.log.clone();
            let size = tree.size();
            let root = tree.compute_root();
            self.root_check = Some(tokio::spawn(async move {
                let _ = log.confirm_applied_tree(size, root).await;
                tokio::time::sleep(ROOT_CHECK_INTERVAL).await;
            }));
        }
    }

    /// Returns the next entries, or an empty page after a second without any. Cancelling the call
    /// loses nothing.
    pub async fn try_fetch_page(&mut self) -> Result<LogPage, LogError> {
        let mut page = self.fetch_leaves().await?;
        let entries = decode_known_entries(self.next_index, &page.leaves)?;
        page.leaves.truncate(entries.len());
        for entry in &entries {
            if let Entry::Amendment(amendment) = entry
                && self.requires_attestation
                && amendment.body.previous == self.charter.compute_hash()
            {
                self.charter = self.charter.apply_change(amendment.body.change.clone())?;
                self.log.update_replicas(&self.charter);
            }
        }
        let start = self.next_index;
        self.next_index += entries.len() as u64;
        Ok(LogPage {
            start,
            entries,
            leaves: page.leaves,
            log_size: page.log_size,
        })
    }

    /// [`Self::try_fetch_page`], with failures logged and retried for ever.
    pub async fn fetch_page(&mut self) -> LogPage {
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            match self.try_fetch_page().await {
                Ok(page) => return page,
                Err(error) => {
                    tracing::warn!(
                        error = &error as &dyn Error,
                        index = self.next_index,
                        "cannot read the log"
                    );
                }
            }
            backoff.wait().await;
        }
    }
}

/// Ends with the first entry that fails [`Entry::check_rules`]. A later leaf may have an unknown
/// encoding, and that error would hide the cause.
fn decode_known_entries(start: u64, leaves: &[Vec<u8>]) -> Result<Vec<Entry>, DecodeError> {
    let mut entries = Vec::with_capacity(leaves.len());
    for (index, leaf) in (start..).zip(leaves) {
        let entry: Entry = hearth_core::decode(leaf)?;
        let is_last = entry.check_rules(index).is_err();
        entries.push(entry);
        if is_last {
            break;
        }
    }
    Ok(entries)
}

/// The tables from this one on are not those of [`State`].
const FIRST_ROLE_TABLE: u8 = 128;

#[derive(borsh::BorshSerialize)]
struct AppliedTreeKey;

impl Key for AppliedTreeKey {
    const TABLE: u8 = 255;
    type Row = Frontier;
}

/// Returns `None` unless [`record_applied_leaves`] got every leaf of `state`.
fn read_applied_tree(state: &State<impl Store>) -> Result<Option<Frontier>, StoreError> {
    let tree = AppliedTreeKey
        .read_row(state.get_store())?
        .unwrap_or_default();
    Ok((tree.size() == state.get_size()).then_some(tree))
}

/// Saves the hashes of the `leaves` that `state` has just applied, so that [`LogFollower::resume`]
/// can check that the log still has them.
pub fn record_applied_leaves(
    state: &mut State<impl Store>,
    leaves: &[Vec<u8>],
) -> Result<(), StoreError> {
    if !leaves.is_empty() {
        let mut tree = AppliedTreeKey
            .read_row(state.get_store())?
            .unwrap_or_default();
        leaves.iter().for_each(|leaf| tree.push(hash_leaf(leaf)));
        AppliedTreeKey.write_row(state.get_store_mut(), &tree);
    }
    Ok(())
}

/// As [`open_state`], but it also replaces a state that lacks the hashes of its leaves.
pub fn open_follower_state(path: &Path, genesis: &Charter) -> Result<State<DiskStore>, StoreError> {
    let state = open_state(path, genesis)?;
    if read_applied_tree(&state)?.is_some() {
        return Ok(state);
    }
    drop(state);
    std::fs::remove_file(path)?;
    open_state(path, genesis)
}

/// Replaces the state at `path` by a snapshot of the replicas, if it lacks more than `min_lag` entries
/// and the copy is faster than their replay. The role's own tables are then empty. After a failure the
/// state is unchanged.
pub async fn import_newer_snapshot(
    log: &LogClient,
    path: &Path,
    min_lag: u64,
) -> Result<(), StoreError> {
    let state = open_follower_state(path, log.get_genesis())?;
    log.update_replicas(state.get_registry().get_charter());
    let own_size = state.get_size();
    let own_tree = read_applied_tree(&state)?.unwrap_or_default();
    drop(state);
    let is_faster = |size| is_snapshot_faster(own_size, size, min_lag);
    let Some(log_size) = log.probe_log_size(is_faster).await else {
        return Ok(());
    };
    // A follower that has diverged keeps its state for the operator.
    log.confirm_applied_tree(own_size, own_tree.compute_root())
        .await
        .map_err(std::io::Error::other)?;
    let description = log.request_snapshot(log_size).await?;
    if !is_faster(description.tree.size()) {
        return Ok(());
    }
    tracing::info!(
        own_size,
        size = description.tree.size(),
        "copying a snapshot"
    );
    let tree_row = (
        AppliedTreeKey.to_row_key(),
        borsh::to_vec(&description.tree)?,
    );
    let path = path.to_owned();
    let import = move |rows: SnapshotRows| {
        let rows = rows.filter(|row| !matches!(row, Ok((key, _)) if key[0] >= FIRST_ROLE_TABLE));
        DiskStore::import_rows(&path, rows.chain([Ok(tree_row)])).map(drop)
    };
    log.import_snapshot_rows(&description, import).await
}

/// Opens the state in the file at `path`. A corrupt or outdated file is replaced by an empty one,
/// which the follower fills from the log again.
pub fn open_state(path: &Path, genesis: &Charter) -> Result<State<DiskStore>, StoreError> {
    let open = || State::open(genesis, DiskStore::open(path)?);
    match open() {
        Err(error @ StoreError::Corrupt(_)) => {
            tracing::warn!(path = %path.display(), "rebuilding the state from the log: {error}");
            std::fs::remove_file(path)?;
            open()
        }
        result => result,
    }
}

/// A size that is not applied after this long is compared with that of one more replica.
const SIZE_HEDGE_DELAY: Duration = Duration::from_millis(200);

impl LogClient {
    /// Returns whether, within `timeout`, a follower's `applied_size` covers every entry that was
    /// committed before the call.
    pub async fn wait_until_applied(
        &self,
        mut applied_size: tokio::sync::watch::Receiver<u64>,
        timeout: Duration,
    ) -> bool {
        // A follower relays the leader's attestation if only that follower can be reached.
        let mut receiver = applied_size.clone();
        let wait_for_attested_size = async move {
            tokio::time::sleep(SIZE_HEDGE_DELAY).await;
            let log_size = self.fetch_attested_size().await?;
            receiver
                .wait_for(|size| *size >= log_size)
                .await
                .ok()
                .map(drop)
        };
        // One replica may understate or overstate the size, so the second smallest counts.
        let size_index = usize::from(self.get_charter().replicas.len() > 1);
        let wait = async {
            let mut sizes = Vec::new();
            let mut replica_ids = Vec::new();
            loop {
                let required_size = sizes.get(size_index).copied();
                let fetch = async {
                    if required_size.is_some() {
                        tokio::time::sleep(SIZE_HEDGE_DELAY).await;
                    }
                    self.fetch_other_size(&replica_ids).await
                };
                let is_applied = |size: &u64| Some(*size) >= required_size;
                let applied = applied_size
                    .wait_for(is_applied)
                    .map(|result| result.ok().map(drop));
                let (size, id) = tokio::select! {
                    result = applied, if required_size.is_some() => return result,
                    Some(response) = fetch => response,
                    else => return None,
                };
                replica_ids.push(id);
                sizes.push(size);
                sizes.sort_unstable();
            }
        };
        let wait = async {
            tokio::select! {
                Some(()) = wait => Some(()),
                Some(()) = wait_for_attested_size => Some(()),
                else => None,
            }
        };
        tokio::time::timeout(timeout, wait).await == Ok(Some(())) && self.check_divergence().is_ok()
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{LATEST_RULES_VERSION, encode};

    use super::*;

    #[test]
    fn an_unknown_encoding_does_not_hide_the_rules_that_introduce_it() {
        let decode_after =
            |version| decode_known_entries(0, &[encode(&Entry::Rules(version)), vec![1, 255]]);
        assert!(decode_after(LATEST_RULES_VERSION).is_err());
        let version = LATEST_RULES_VERSION + 1;
        assert_eq!(decode_after(version).unwrap(), [Entry::Rules(version)]);
    }
}
