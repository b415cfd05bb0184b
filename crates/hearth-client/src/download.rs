//! Fills the staging directory with the trees that an install lacks.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{BlobId, BlobRef, ChannelName, Charter};
use hearth_io::{CancellationToken, SourceLocation};
use hearth_transfer::{
    DeltaBase, Destination, FetchOptions, Fetcher, Source, SourceReport, SourceRole, run_blocking,
};
use hearth_verify::ClosurePackage;

use crate::discovery::PeerSearch;
use crate::lost_outputs::LossMonitor;
use crate::store::StoreWriter;
use crate::{Client, ClientError, Manifest, Reporter, Store};

/// How long an install waits for an output that no source holds and a mirror is restoring. It covers
/// the rebuild of a typical package.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long an install waits if every source stalls, unless the user has set a network timeout.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(8);
/// If half of a load balancer's servers lack a blob, all attempts miss once in a million.
const MISSING_RETRY_COUNT: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// From this size on, the disk writes while the download runs.
const MIN_WRITEBACK_BYTES: u64 = 64 << 20;

/// The downloads of one install. Nothing that it stages is visible before the install commits.
pub(crate) struct Downloader<'a> {
    client: &'a Client,
    writer: Arc<StoreWriter>,
    /// The current generation, whose outputs are the delta bases.
    installed: &'a Manifest,
    fetcher: Fetcher,
    /// The trees that are complete in the staging directory.
    staged_ids: HashSet<BlobId>,
    /// Whether `staged_ids` is known to be all that the staging directory holds.
    is_staging_known: bool,
    /// Whether a later closure may need what an interrupted command has staged.
    pub(crate) has_later_query: bool,
    /// `None` until the first query or download.
    peer_search: Option<PeerSearch>,
    /// The sources that were slow to send evidence. The next download asks them last.
    pub(crate) slow_sources: Vec<SourceLocation>,
    /// The value of [`LossMonitor::release`].
    pub(crate) release: Option<(ChannelName, Option<u64>)>,
    /// Makes the running download and every later one fail.
    pub(crate) cancellation: CancellationToken,
}

impl Client {
    fn create_fetch_options(&self) -> FetchOptions {
        let timeout = self.http.get_network_timeout().unwrap_or(REFUSAL_TIMEOUT);
        FetchOptions {
            retry_window: timeout,
            refusal_timeout: timeout,
            missing_retry_count: MISSING_RETRY_COUNT,
            ..FetchOptions::default()
        }
    }

    pub fn create_fetcher(&self, sources: Vec<Source>) -> Fetcher {
        let options = FetchOptions {
            pending_window: RESTORE_TIMEOUT,
            ..self.create_fetch_options()
        };
        Fetcher::with_options(self.http.clone(), sources, options)
    }

    /// Returns a fetcher with the sources and the peers that an install would use.
    pub async fn create_output_fetcher(&self, charter: &Charter) -> Fetcher {
        let mut sources = self.list_blob_sources(charter);
        let mut search = PeerSearch::start(self, &self.settings.peers);
        add_new_sources(&mut sources, search.list_peers().await);
        let fetcher = self.create_fetcher(sources.clone());
        let updated_fetcher = fetcher.clone();
        tokio::spawn(async move {
            while search.wait_for_new_peer().await {
                add_new_sources(&mut sources, search.list_peers().await);
                updated_fetcher.set_sources(sources.clone());
            }
        });
        fetcher
    }

    /// Returns the configured sources, followed by the nodes of `charter` if mirrors are in use.
    pub fn list_blob_sources(&self, charter: &Charter) -> Vec<Source> {
        let (role, nodes) = if self.settings.use_mirrors {
            (
                SourceRole::Nearby,
                Source::list_nodes(charter, str::to_owned),
            )
        } else {
            (SourceRole::General, Vec::new())
        };
        let create_source = |location| Source {
            location,
            role: role.clone(),
        };
        let locations = self.settings.list_locations(&self.directories);
        let mut sources: Vec<_> = locations.into_iter().map(create_source).collect();
        add_new_sources(&mut sources, nodes);
        sources
    }
}

/// Appends the `candidates` whose locations are not among `sources`.
fn add_new_sources(sources: &mut Vec<Source>, candidates: impl IntoIterator<Item = Source>) {
    for candidate in candidates {
        if sources
            .iter()
            .all(|source| source.location != candidate.location)
        {
            sources.push(candidate);
        }
    }
}

impl<'a> Downloader<'a> {
    pub(crate) fn new(
        client: &'a Client,
        writer: Arc<StoreWriter>,
        installed: &'a Manifest,
    ) -> Self {
        let fetcher = client.create_fetcher(Vec::new());
        Self {
            client,
            writer,
            installed,
            fetcher,
            staged_ids: HashSet::new(),
            is_staging_known: false,
            has_later_query: false,
            peer_search: None,
            slow_sources: Vec::new(),
            release: None,
            cancellation: CancellationToken::new(),
        }
    }

    /// Makes later downloads fail instead of waiting for a mirror to restore an output.
    pub(crate) fn disable_waiting(&mut self) {
        let options = self.client.create_fetch_options();
        self.fetcher = Fetcher::with_options(self.client.http.clone(), Vec::new(), options);
    }

    /// Returns the search for peers, which the first call starts.
    pub(crate) fn start_peer_search(&mut self) -> &mut PeerSearch {
        self.peer_search
            .get_or_insert_with(|| PeerSearch::start(self.client, &self.client.settings.peers))
    }

    pub(crate) fn get_source_reports(&self) -> Vec<SourceReport> {
        self.fetcher.get_source_reports()
    }

    /// Returns whether the staging directory holds only the trees `blobs`.
    pub(crate) fn has_only(&self, blobs: &BTreeSet<BlobRef>) -> bool {
        self.is_staging_known && self.staged_ids.len() == blobs.len()
    }

    /// Stages each output of `closure` that the store lacks, and returns those outputs. It may be
    /// called again with another closure, also after an error.
    pub(crate) async fn stage_closure(
        &mut self,
        closure: &[ClosurePackage],
        charter: &Charter,
        reporter: &dyn Reporter,
    ) -> Result<Vec<BlobRef>, ClientError> {
        loop {
            let restart = self.cancellation.child_token();
            let result = self
                .stage_from_known_sources(closure, charter, reporter, &restart)
                .await;
            let has_failed = matches!(&result, Err(error @ ClientError::Download { .. }) if error.get_io_error().is_none());
            // The next attempt resumes this one, with the peers that have answered since.
            let is_repeated = has_failed
                && !self.cancellation.is_cancelled()
                && (restart.is_cancelled() || self.start_peer_search().wait_for_new_peer().await);
            if !is_repeated {
                return result;
            }
        }
    }

    /// Cancels `restart`, and then fails, if a further peer answers during the download.
    async fn stage_from_known_sources(
        &mut self,
        closure: &[ClosurePackage],
        charter: &Charter,
        reporter: &dyn Reporter,
        restart: &CancellationToken,
    ) -> Result<Vec<BlobRef>, ClientError> {
        let store = Store::new(&self.client.directories.data);
        let mut seen_ids = HashSet::new();
        let missing_blobs: Vec<_> = closure
            .iter()
            .filter(|package| !package.is_built_locally)
            .filter_map(|package| package.output)
            .filter(|blob| seen_ids.insert(blob.id) && !store.contains(blob.id))
            .collect();
        if !missing_blobs.is_empty() && !self.is_staging_known {
            let writer = self.writer.clone();
            let own_ids = self.staged_ids.clone();
            let keeps_other_trees = self.has_later_query;
            self.staged_ids =
                run_blocking(move || writer.recover_staged(&seen_ids, &own_ids, keeps_other_trees))
                    .await?;
            self.is_staging_known = !keeps_other_trees;
        }
        let mut blobs = missing_blobs.clone();
        blobs.retain(|blob| !self.staged_ids.contains(&blob.id));
        if blobs.is_empty() {
            return Ok(missing_blobs);
        }
        let mut sources = self.client.list_blob_sources(charter);
        add_new_sources(&mut sources, self.start_peer_search().list_peers().await);
        self.fetcher.set_sources(sources);
        for source in self.slow_sources.drain(..) {
            self.fetcher.demote_source(&source);
        }
        let bases = self.find_bases(&store, closure);
        let monitor = LossMonitor {
            client: self.client,
            charter,
            release: self.release.clone(),
            outputs: closure
                .iter()
                .filter_map(|each| Some((each.action, each.output?)))
                .collect(),
        };
        let fetcher = self.fetcher.clone();
        let (result, loss_reasons) = monitor
            .watch_download(&fetcher, self.fetch_blobs(&blobs, bases, reporter, restart))
            .await;
        // A failed fetch may have completed trees that it did not report.
        self.is_staging_known &= result.is_ok();
        // An upgrade continues with its other roots, and must not wait again for each of them.
        if result.as_ref().is_err_and(|error| error.is_pending()) {
            self.disable_waiting();
        }
        result.map_err(|source| {
            let package = closure
                .iter()
                .find(|package| package.output == Some(source.get_blob()));
            loss_reasons.create_error(package.unwrap_or(&closure[0]).name.clone(), source)
        })?;
        Ok(missing_blobs)
    }

    /// Maps each output of `closure` to the installed output of the same name, if there is one.
    fn find_bases(&self, store: &Store, closure: &[ClosurePackage]) -> HashMap<BlobRef, DeltaBase> {
        let installed_blobs: HashMap<_, _> = self
            .installed
            .packages
            .values()
            .filter(|package| package.local_run.is_none())
            .filter_map(|package| Some(((&package.name, &package.output_name), package.output?)))
            .collect();
        let find_base = |package: &ClosurePackage| {
            let blob = *installed_blobs.get(&(&package.name, &package.output_name))?;
            let path = store.get_path(blob.id);
            Some((package.output?, DeltaBase { blob, path }))
        };
        closure
            .iter()
            .filter_map(find_base)
            .filter(|(blob, base)| *blob != base.blob)
            .collect()
    }

    async fn fetch_blobs(
        &mut self,
        blobs: &[BlobRef],
        bases: HashMap<BlobRef, DeltaBase>,
        reporter: &dyn Reporter,
        restart: &CancellationToken,
    ) -> Result<(), hearth_transfer::FetchError> {
        let create_job = |blob: &BlobRef| {
            (
                *blob,
                Destination::Resumable(self.writer.get_staging_path(blob.id)),
            )
        };
        let jobs = blobs.iter().map(create_job).collect();
        let total_bytes = blobs
            .iter()
            .fold(0u64, |sum, blob| sum.saturating_add(blob.size));
        let initial_bytes = self.fetcher.get_verified_bytes();
        let wait_for_peer = async {
            if let Some(search) = &mut self.peer_search
                && search.wait_for_new_peer().await
            {
                restart.cancel();
            }
            std::future::pending().await
        };
        let report_progress = async {
            loop {
                reporter.report_download(
                    self.fetcher.get_verified_bytes() - initial_bytes,
                    total_bytes,
                );
                tokio::time::sleep(PROGRESS_INTERVAL).await;
            }
        };
        let _writeback =
            (total_bytes >= MIN_WRITEBACK_BYTES).then(|| self.writer.start_writeback(total_bytes));
        let record_blob = |index: usize| {
            self.staged_ids.insert(blobs[index].id);
        };
        let fetch = self
            .fetcher
            .fetch_until_cancelled(restart, jobs, bases, record_blob);
        tokio::select! {
            result = fetch => result,
            never = report_progress => never,
            never = wait_for_peer => never,
        }
    }
}
