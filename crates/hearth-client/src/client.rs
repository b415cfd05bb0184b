//! A client of one network: its configuration, and queries whose answers never go backward.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hearth_api::{LogClient, format_trust_file, read_trust_file};
use hearth_core::{Charter, KeyIndex};
use hearth_evidence::{FetchError, GraphFetcher, Preview, Recency};
use hearth_io::{HttpClient, SourceLocation, build_client};
use hearth_transfer::run_blocking;
use hearth_verify::{Detail, Freshness, Policy, Query, VerifiedGraph, Verifier};
use rand::seq::SliceRandom;

use crate::discovery::PeerSearch;
use crate::state::{
    SavedState, StateDirectory, create_log_client, get_state_directory, read_state,
};
use crate::yanks::migrate_profile_yanks;
use crate::{ClientError, Directories, Discovery, Settings, load_policy};

/// How long a client whose query has failed looks for newer mirrors and replicas.
const CHARTER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a log that has just answered is asked for revocations. It covers a leader election.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Clones share the connection pool.
#[derive(Debug, Clone)]
pub struct Client {
    pub(crate) directories: Directories,
    pub(crate) genesis: Charter,
    pub(crate) settings: Settings,
    policy: Policy,
    pub(crate) http: HttpClient,
}

impl Client {
    /// Stores the trust file and the settings, after checking the policy. Unless
    /// `replaces_network` is set, fails if `directories` already belong to another network.
    pub fn initialize(
        directories: &Directories,
        genesis: &Charter,
        settings: &Settings,
        replaces_network: bool,
    ) -> Result<Self, ClientError> {
        let trust_path = directories.get_trust_path();
        if !replaces_network && trust_path.try_exists()? {
            let existing = read_trust_file(&trust_path)?;
            if existing != *genesis {
                return Err(ClientError::OtherNetwork(existing.compute_network_id()));
            }
        }
        let client = Self::new(directories, genesis.clone(), settings.clone())?;
        // Damaged files of the previous network must not prevent its replacement.
        let is_replaced = |trusted: &_| *trusted != genesis.compute_network_id();
        if let Err(error) = migrate_profile_yanks(directories, is_replaced) {
            tracing::warn!("cannot save the yanks of the previous network: {error}");
        }
        hearth_io::fs::write_user_file(&trust_path, format_trust_file(genesis).as_bytes())?;
        settings.write(directories)?;
        Ok(client)
    }

    /// Reads the files that [`Self::initialize`] wrote.
    pub fn open(directories: &Directories) -> Result<Self, ClientError> {
        for path in [
            directories.get_trust_path(),
            Settings::get_path(directories),
        ] {
            if !path.try_exists()? {
                return Err(ClientError::NotInitialized(path));
            }
        }
        let genesis = read_trust_file(&directories.get_trust_path())?;
        Self::new(directories, genesis, Settings::read(directories)?)
    }

    /// Creates a client without reading or writing the trust file and the settings.
    pub fn new(
        directories: &Directories,
        genesis: Charter,
        settings: Settings,
    ) -> Result<Self, ClientError> {
        let policy = load_policy(&settings.policy, &directories.config)?;
        let http = build_client(&settings.create_http_options())
            .map_err(|error| ClientError::HttpClient(format!("{error:#}")))?;
        Ok(Self {
            directories: directories.clone(),
            genesis,
            settings,
            policy,
            http,
        })
    }

    #[must_use]
    pub fn with_policy(self, policy: Policy) -> Self {
        Self { policy, ..self }
    }

    #[must_use]
    pub fn with_http(self, http: HttpClient) -> Self {
        Self { http, ..self }
    }

    pub fn get_directories(&self) -> &Directories {
        &self.directories
    }

    pub fn get_genesis(&self) -> &Charter {
        &self.genesis
    }

    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Changes to the channel and the sources apply to this value only, and are not stored.
    pub fn get_settings_mut(&mut self) -> &mut Settings {
        &mut self.settings
    }

    pub fn get_policy(&self) -> &Policy {
        &self.policy
    }

    pub fn get_http(&self) -> &HttpClient {
        &self.http
    }

    /// Returns the configured sources, followed by the mirrors of the newest known charter.
    pub fn list_evidence_sources(&self) -> Result<Vec<SourceLocation>, ClientError> {
        Ok(self.create_evidence_sources(&self.read_charter()?))
    }

    /// Returns the newest charter that this client has verified.
    pub fn read_charter(&self) -> Result<Charter, ClientError> {
        Ok(self.read_state()?.get_charter(&self.create_log_client()))
    }

    fn create_log_client(&self) -> LogClient {
        create_log_client(self.http.clone(), &self.genesis, &self.directories)
    }

    /// Reads the state without its lock, so another process may advance it at any time.
    pub(crate) fn read_state(&self) -> Result<SavedState, ClientError> {
        read_state(&get_state_directory(
            &self.directories,
            &self.genesis.compute_network_id(),
        ))
    }

    fn create_evidence_sources(&self, charter: &Charter) -> Vec<SourceLocation> {
        let mut locations = self.settings.list_locations(&self.directories);
        let mut mirrors: Vec<_> = charter
            .services
            .mirror_urls
            .iter()
            .map(|url| SourceLocation::parse(url))
            .filter(|mirror| self.settings.use_mirrors && !locations.contains(mirror))
            .collect();
        // Evidence comes from the first source that delivers, so a fixed order would load only one.
        mirrors.shuffle(&mut rand::rng());
        locations.extend(mirrors);
        locations
    }

    /// Fetches and verifies the build graph of `query` under this client's policy. The newest
    /// checkpoint, release and accepted results are on stable storage before it returns.
    /// A refusal that the log has not confirmed has the status `NotKnown`.
    pub async fn fetch_graph(&self, query: Query) -> Result<VerifiedGraph, ClientError> {
        self.fetch_graph_with_recency(query, Recency::PreferConfirmed)
            .await
    }

    /// [`Self::fetch_graph`] for a caller that needs more or less than a brief request to the log.
    pub async fn fetch_graph_with_recency(
        &self,
        query: Query,
        recency: Recency,
    ) -> Result<VerifiedGraph, ClientError> {
        self.fetch_graph_with_preview(query, |_| recency, |_, _| {})
            .await
    }

    /// `on_preview` receives closures whose signatures are not checked yet, each with the newest
    /// charter that was known before the query.
    pub(crate) async fn fetch_graph_with_preview(
        &self,
        mut query: Query,
        get_recency: impl Fn(&VerifiedGraph) -> Recency,
        on_preview: impl Fn(Preview, &Charter) + Clone + Send + Sync + 'static,
    ) -> Result<VerifiedGraph, ClientError> {
        loop {
            let graph = self
                .query_sources(query.clone(), &get_recency, on_preview.clone())
                .await?;
            if query.revoked_keys.is_empty() {
                query.revoked_keys = self.fetch_unseen_revocations(&graph, query.detail).await?;
                if !query.revoked_keys.is_empty() {
                    continue;
                }
            }
            return Ok(graph);
        }
    }

    /// Returns the keys that the log reports as revoked and `graph` does not, among those that decide
    /// a waiver or that `detail` shows. A confirmation lists no revocation. If the log has confirmed
    /// `graph` and then gives no answer, no waiver holds.
    async fn fetch_unseen_revocations(
        &self,
        graph: &VerifiedGraph,
        detail: Detail,
    ) -> Result<BTreeSet<KeyIndex>, ClientError> {
        let detailed_packages = graph.list_roots().filter(|_| detail != Detail::Minimal);
        let keys: BTreeSet<_> = graph
            .list_waived()
            .chain(detailed_packages)
            .flat_map(|package| &package.records)
            .filter(|record| !record.is_revoked)
            .map(|record| record.key_index)
            .collect();
        let has_log_answered =
            matches!(graph.freshness, Freshness::Confirmed | Freshness::Outdated);
        if keys.is_empty() || !has_log_answered {
            return Ok(BTreeSet::new());
        }
        let log = self.create_log_client().with_timeout(REVOCATION_TIMEOUT);
        log.update_replicas(&graph.charter);
        match log.fetch_revoked_keys(&Vec::from_iter(keys)).await {
            Ok(revoked_keys) => Ok(BTreeSet::from_iter(revoked_keys)),
            Err(error) if graph.list_waived().next().is_some() => {
                Err(ClientError::UnknownRevocations(error.into()))
            }
            Err(error) => {
                tracing::warn!(
                    "it is not known whether a key was revoked after {}: {error}",
                    graph.cosigned_at
                );
                Ok(BTreeSet::new())
            }
        }
    }

    async fn query_sources(
        &self,
        query: Query,
        get_recency: impl Fn(&VerifiedGraph) -> Recency,
        on_preview: impl Fn(Preview, &Charter) + Clone + Send + Sync + 'static,
    ) -> Result<VerifiedGraph, ClientError> {
        let directories = self.directories.clone();
        let network = self.genesis.compute_network_id();
        let (state, saved_yanks, directory) = run_blocking(move || {
            migrate_profile_yanks(&directories, |trusted| *trusted == network)?;
            let directory = StateDirectory::lock(get_state_directory(&directories, &network))?;
            Ok::<_, ClientError>((
                directory.read_state()?,
                directory.read_saved_yanks()?,
                directory,
            ))
        })
        .await?;
        let get_recency = |graph: &VerifiedGraph| {
            if saved_yanks.has_uncovered_yank(graph) {
                Recency::RequireConfirmed
            } else {
                get_recency(graph)
            }
        };
        let log = self.create_log_client();
        let charter = state.get_charter(&log);
        // Retired replicas must not sign the evidence. A source may lag behind any other amendment
        // that a command has stored.
        let has_new_replicas =
            charter.replicas != state.charter.as_ref().unwrap_or(&self.genesis).replicas;
        let verifier = Verifier::new(
            self.genesis.clone(),
            self.policy.clone(),
            state.verified.clone(),
            query,
        );
        let verifier =
            Arc::new(verifier.with_later_charter(has_new_replicas.then(|| charter.clone())));
        let log_charter = self.settings.use_mirrors.then(|| charter.clone());
        let mut fetcher = GraphFetcher::new(&self.http, verifier, log_charter);
        let bind_charter = |charter: Charter| {
            let on_preview = on_preview.clone();
            move |preview| on_preview(preview, &charter)
        };
        let sources = self.create_evidence_sources(&charter);
        let mut result = fetcher
            .fetch_graph(&sources, &get_recency, bind_charter(charter.clone()))
            .await;
        let may_have_newer_mirrors = match &result {
            Ok(graph) => graph.freshness == Freshness::Outdated,
            Err(error) => matches!(
                error,
                FetchError::Unavailable(_) | FetchError::NotKnown { .. }
            ),
        };
        if may_have_newer_mirrors
            && let Some(charter) = self.fetch_newer_charter(&charter, &mut fetcher).await
        {
            let sources = self.create_evidence_sources(&charter);
            result = match fetcher
                .fetch_graph(&sources, &get_recency, bind_charter(charter))
                .await
            {
                Err(FetchError::Unavailable(_)) if result.is_ok() => result,
                newer_result => newer_result,
            };
        }
        if let Err(FetchError::Unavailable(failures)) = &result
            && let peers = self.list_evidence_peers().await
            && !peers.is_empty()
        {
            result = match fetcher
                .fetch_graph(&peers, &get_recency, bind_charter(charter))
                .await
            {
                Err(FetchError::Unavailable(peer_failures)) => Err(FetchError::Unavailable(
                    [&failures[..], &peer_failures].concat(),
                )),
                peer_result => peer_result,
            };
        }
        let mut next = SavedState {
            verified: fetcher.get_state().clone(),
            charter: state.charter.clone(),
        };
        run_blocking(move || {
            if let Ok(graph) = &mut result {
                let mut next_yanks = saved_yanks.clone();
                next_yanks.merge_graph(graph);
                if next_yanks != saved_yanks {
                    directory.write_saved_yanks(&next_yanks)?;
                }
                if graph.charter.sequence > log.get_charter().sequence {
                    log.adopt_amendments(graph.amendments.clone())?;
                    directory.write_amendments(&log)?;
                }
                next.verified.record_graph(graph);
                next.charter = Some(graph.charter.clone());
            }
            if next != state {
                directory.write_state(&next)?;
            }
            result.or_else(|error| {
                Err(match error {
                    FetchError::Fork(proof) => {
                        ClientError::InconsistentLog(directory.write_fork_proof(&proof)?)
                    }
                    error => ClientError::Evidence(error),
                })
            })
        })
        .await
    }

    /// Returns the peers that are asked after every source has failed. Without mirrors there are none:
    /// the log is not asked then, so a peer's omissions would cause no warning.
    async fn list_evidence_peers(&self) -> Vec<SourceLocation> {
        let method = self.settings.peers.get(&Discovery::Mdns);
        let mut search = PeerSearch::start(self, method.filter(|_| self.settings.use_mirrors));
        while search.wait_for_new_peer().await {}
        let peers = search.list_peers().await;
        peers.into_iter().map(|peer| peer.location).collect()
    }

    /// Returns the current charter if it lists other mirrors or replicas than `known`, so that an old
    /// trust file outlives the nodes that it names. `fetcher` gets it only if the log confirms it.
    async fn fetch_newer_charter(
        &self,
        known: &Charter,
        fetcher: &mut GraphFetcher<'_>,
    ) -> Option<Charter> {
        if !self.settings.use_mirrors {
            return None;
        }
        let log = self.create_log_client();
        log.update_replicas(known);
        let (Ok(charter) | Err(charter)) = log.refresh_charter(CHARTER_TIMEOUT).await;
        let has_new_replicas = log.get_charter().replicas != known.replicas;
        if has_new_replicas {
            fetcher.set_charter(Charter::clone(&log.get_charter()));
        }
        (has_new_replicas || charter.services.mirror_urls != known.services.mirror_urls)
            .then(|| Charter::clone(&charter))
    }
}
