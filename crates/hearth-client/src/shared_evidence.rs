//! Keeps the evidence of the installed packages, which peers install from while no mirror is reachable.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hearth_core::{ChannelName, PackageName};
use hearth_evidence::PartialCopy;
use hearth_io::{CancellationToken, SourceLocation};
use hearth_transfer::run_blocking;
use hearth_verify::{CheckRelease, ClientState, Query, Verifier, get_check_name};
use tokio::sync::watch;

use crate::share::SCAN_INTERVAL;
use crate::{Client, Profile};

const FILE_NAME: &str = "shared-evidence";
/// A client refuses a copy that is older than its own checkpoint, and a copy shows no later yank.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const SOURCE_TIMEOUT: Duration = Duration::from_secs(300);

/// The installed packages of each channel, under its latest release and under the one that each came from.
type Selection = BTreeMap<(ChannelName, Option<u64>), BTreeSet<PackageName>>;

pub(crate) struct SharedEvidence {
    client: Client,
    path: PathBuf,
    pub(crate) copies: watch::Sender<Option<PartialCopy>>,
    is_saved: bool,
    /// What the latest refresh was for, and when it ended.
    selection: Selection,
    known_size: u64,
    refreshed_at: Option<Instant>,
}

impl Client {
    fn list_installed_roots(&self) -> anyhow::Result<Selection> {
        let mut selection = Selection::new();
        for profile in Profile::list_profiles(&self.directories)? {
            // `fsck` reports a damaged generation.
            let roots = profile
                .read_current()
                .into_iter()
                .flat_map(|current| current.manifest.roots);
            for (name, root) in roots {
                for sequence in [None, Some(root.release_sequence)] {
                    let names = selection
                        .entry((root.channel.clone(), sequence))
                        .or_default();
                    names.insert(name.package.clone());
                }
            }
        }
        Ok(selection)
    }

    /// Returns the queries for the checks of the releases of `selection` in `copy`. Only a check shows
    /// that a package is not replaced.
    fn list_check_queries(&self, copy: &PartialCopy, selection: &Selection) -> Vec<Query> {
        let mut queries = Vec::new();
        for (channel, release_sequence) in selection.keys() {
            let query = Query {
                release_sequence: *release_sequence,
                ..Query::new(channel.clone(), [])
            };
            let verifier = self.create_verifier(ClientState::default(), query);
            let bundle = copy.assemble_bundle(&verifier.create_request()).ok();
            let graph = bundle.and_then(|bundle| verifier.verify_bundle(&bundle).ok());
            let checks = graph.map(|graph| CheckRelease::list_from_release(&graph.release));
            queries.extend(checks.into_iter().flatten().map(|check| Query {
                release_sequence: Some(check.sequence),
                ..Query::new(check.channel, [get_check_name().clone()])
            }));
        }
        queries
    }

    fn create_verifier(&self, state: ClientState, query: Query) -> Verifier {
        Verifier::new(
            self.genesis.clone(),
            self.get_policy().clone(),
            state,
            query,
        )
    }
}

impl SharedEvidence {
    /// Starts from the copy of an earlier process. The caller holds the lock of the shared outputs.
    pub(crate) fn open(client: &Client) -> Self {
        let network = client.genesis.compute_network_id();
        let path = client
            .directories
            .cache
            .join(format!("{FILE_NAME}-{network:.16}"));
        let copy = PartialCopy::read_file(&path)
            .inspect_err(|error| tracing::debug!(%error, "starting without shared evidence"));
        Self {
            client: client.clone(),
            path,
            copies: watch::Sender::new(copy.ok()),
            is_saved: true,
            selection: Selection::new(),
            known_size: 0,
            refreshed_at: None,
        }
    }

    /// Updates the copy until `shutdown`, and then saves it. Cancels `first_update` after the first attempt.
    pub(crate) async fn follow_log(
        mut self,
        first_update: CancellationToken,
        shutdown: CancellationToken,
    ) {
        let update_forever = async {
            loop {
                if let Err(error) = self.update_copy().await {
                    tracing::warn!("cannot update the shared evidence: {error:#}");
                }
                first_update.cancel();
                tokio::time::sleep(SCAN_INTERVAL).await;
            }
        };
        shutdown.run_until_cancelled(update_forever).await;
        first_update.cancel();
        self.save_copy().await;
    }

    /// Refreshes the copy if it is due, or if a command has changed the packages or seen a later checkpoint.
    async fn update_copy(&mut self) -> anyhow::Result<()> {
        let client = self.client.clone();
        let (selection, state) = run_blocking(move || {
            anyhow::Ok((
                client.list_installed_roots()?,
                client.read_state()?.verified,
            ))
        })
        .await?;
        let known_size = state
            .checkpoint
            .as_ref()
            .map_or(0, |signed| signed.checkpoint.size);
        let is_changed = selection != self.selection || known_size != self.known_size;
        let is_due = self
            .refreshed_at
            .is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL);
        if !is_changed && !is_due {
            return Ok(());
        }
        self.selection = selection;
        self.known_size = known_size;
        let result = self.refresh_copy(state).await;
        self.refreshed_at = Some(Instant::now());
        // The file has tens of megabytes, and matters only for a start without the mirrors.
        if is_changed || result.is_err() {
            self.save_copy().await;
        }
        result
    }

    async fn refresh_copy(&mut self, state: ClientState) -> anyhow::Result<()> {
        let Some((channel, _)) = self.selection.keys().next() else {
            return Ok(());
        };
        let head_verifier = self
            .client
            .create_verifier(state, Query::new(channel.clone(), []));
        let mut result = Ok(());
        for source in self.client.list_evidence_sources()? {
            let copy =
                tokio::time::timeout(SOURCE_TIMEOUT, self.fetch_copy(&source, &head_verifier));
            match copy.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(copy) => {
                    self.copies.send_replace(Some(copy));
                    self.is_saved = false;
                    return Ok(());
                }
                Err(error) => result = Err(error.context(source.to_string())),
            }
        }
        result
    }

    /// Fails unless `head_verifier` accepts the checkpoint, and that is no older than the current copy's.
    async fn fetch_copy(
        &self,
        source: &SourceLocation,
        head_verifier: &Verifier,
    ) -> anyhow::Result<PartialCopy> {
        let previous = self.copies.borrow().clone();
        let mut head_request = head_verifier.create_request();
        head_request.min_size = previous.as_ref().map_or(0, PartialCopy::get_size);
        let mut requests = vec![head_request.clone()];
        let create_request = |query| {
            let verifier = self.client.create_verifier(ClientState::default(), query);
            verifier.create_request()
        };
        // A copy that reaches its limit omits the oldest releases.
        for ((channel, release_sequence), names) in self.selection.iter().rev() {
            let query = Query {
                release_sequence: *release_sequence,
                ..Query::new(channel.clone(), names.iter().cloned())
            };
            requests.push(create_request(query));
        }
        let http = &self.client.http;
        // The latest release needs its checks, so no limit may omit them for earlier releases.
        let add_checks = async |copy: Option<PartialCopy>| {
            let client = self.client.clone();
            let selection = self.selection.clone();
            let list_queries =
                move || copy.map(|copy| client.list_check_queries(&copy, &selection));
            let queries = run_blocking(list_queries).await.into_iter().flatten();
            Vec::from_iter(queries.map(create_request).chain(requests.iter().cloned()))
        };
        // A copy keeps only the ranges that it visits, so this one also visits the previous checks.
        let first_requests = add_checks(previous.clone()).await;
        let mut copy =
            PartialCopy::fetch_ranges(http, source, first_requests, previous.as_ref()).await?;
        let checked_requests = add_checks(Some(copy.clone())).await;
        if checked_requests.len() > requests.len() {
            copy = PartialCopy::fetch_ranges(http, source, checked_requests, Some(&copy)).await?;
        }
        let head_verifier = head_verifier.clone();
        run_blocking(move || {
            head_verifier.verify_bundle(&copy.assemble_bundle(&head_request)?)?;
            Ok(copy)
        })
        .await
    }

    async fn save_copy(&mut self) {
        let copy = self.copies.borrow().clone();
        if let Some(copy) = copy.filter(|_| !self.is_saved) {
            let path = self.path.clone();
            match run_blocking(move || copy.write_file(&path)).await {
                Ok(()) => self.is_saved = true,
                Err(error) => tracing::warn!(%error, "cannot save the shared evidence"),
            }
        }
    }
}
