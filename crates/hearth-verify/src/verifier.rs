//! Verifies a bundle: from the trust file to the status of each package.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hearth_core::{
    ActionId, BlobId, ChannelName, Charter, CharterHash, Content, KeyIndex, NetworkId, OutputName,
    OutputRef, PackageName, Platform, Release, TriePath,
};
use hearth_tlog::hash_leaf;

use crate::checkpoint::verify_extension;
use crate::log_view::{LogView, replay_amendments};
use crate::resolve::Resolver;
use crate::signatures::SignatureQueue;
use crate::{
    Bundle, BundleRequest, ClientState, ClosurePackage, ConfirmationRequest, Detail, EvidenceError,
    Freshness, MAX_CONFIRMED_ACTION_COUNT, Policy, VerifiedGraph, verify_checkpoint,
    verify_cosigned_time,
};

/// The outputs that a client asks about.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Query {
    pub channel: ChannelName,
    /// `None` means the latest release, which must not be older than one seen before.
    pub release_sequence: Option<u64>,
    pub platform: Platform,
    /// With no root, the graph still has the charter, the roster, the release and the yanks.
    pub roots: BTreeSet<OutputRef>,
    pub detail: Detail,
    /// Variants that no source delivered. No waiver takes one.
    pub unavailable_variants: BTreeSet<BlobId>,
    /// The waived outputs that a profile has of each action. Their run precedes all others, and is
    /// the only one that a revoked key may have signed.
    pub installed_variants: BTreeMap<ActionId, BTreeMap<OutputName, Content>>,
    /// The builder keys that the log reports as revoked, whether or not a bundle shows it.
    pub revoked_keys: BTreeSet<KeyIndex>,
    /// Requests [`crate::ActionDraw::later_rules`] for the roots, to judge records that no bundle shows.
    pub needs_later_rules: bool,
}

impl Query {
    /// Asks for the output `out` of `packages` in the latest release of `channel`, for this host.
    pub fn new(channel: ChannelName, packages: impl IntoIterator<Item = PackageName>) -> Self {
        Self {
            channel,
            release_sequence: None,
            platform: Platform::get_host(),
            roots: packages.into_iter().map(OutputRef::from).collect(),
            detail: Detail::Minimal,
            unavailable_variants: BTreeSet::new(),
            installed_variants: BTreeMap::new(),
            revoked_keys: BTreeSet::new(),
            needs_later_rules: false,
        }
    }

    pub fn list_package_names(&self) -> impl Iterator<Item = &PackageName> {
        self.roots.iter().map(|root| &root.package)
    }
}

/// Judges the bundles that any number of sources return for one query.
#[derive(Debug, Clone)]
pub struct Verifier {
    genesis: Charter,
    policy: Policy,
    policy_hash: [u8; 32],
    state: ClientState,
    query: Query,
    /// A verified charter that the checkpoint of `state` does not cover.
    later_charter: Option<Charter>,
}

impl Verifier {
    pub fn new(genesis: Charter, policy: Policy, state: ClientState, query: Query) -> Self {
        Self {
            genesis,
            policy_hash: policy.compute_hash(),
            policy,
            state,
            query,
            later_charter: None,
        }
    }

    /// Refuses each new checkpoint that depends on the replicas which `later_charter` has retired.
    #[must_use]
    pub fn with_later_charter(self, later_charter: Option<Charter>) -> Self {
        Self {
            later_charter,
            ..self
        }
    }

    pub fn get_policy(&self) -> &Policy {
        &self.policy
    }

    pub fn get_query(&self) -> &Query {
        &self.query
    }

    pub fn get_state(&self) -> &ClientState {
        &self.state
    }

    pub fn compute_network_id(&self) -> NetworkId {
        self.genesis.compute_network_id()
    }

    /// Makes every later bundle extend `graph`.
    pub fn record_graph(&mut self, graph: &VerifiedGraph) {
        self.state.record_graph(graph);
    }

    /// A verifier of any checkpoint by the known charter's replicas, with no package.
    pub fn to_head_verifier(&self) -> Self {
        let mut state = ClientState::default();
        state.charter = self.state.charter;
        let query = Query::new(self.query.channel.clone(), []);
        Self::new(self.genesis.clone(), self.policy.clone(), state, query)
            .with_later_charter(self.later_charter.clone())
    }

    /// Asks about the first [`MAX_CONFIRMED_ACTION_COUNT`] of `actions`.
    pub fn create_confirmation_request(
        &self,
        nonce: [u8; 16],
        actions: impl IntoIterator<Item = ActionId>,
    ) -> ConfirmationRequest {
        ConfirmationRequest {
            is_as_of_checkpoint: false,
            nonce,
            checkpoint: self
                .state
                .checkpoint
                .as_ref()
                .map(|signed| (signed.checkpoint.size, signed.checkpoint.root)),
            channel: self.query.channel.clone(),
            release_sequence: self.query.release_sequence,
            platform: self.query.platform.clone(),
            packages: BTreeSet::new(),
            actions: actions
                .into_iter()
                .take(MAX_CONFIRMED_ACTION_COUNT)
                .collect(),
        }
    }

    pub fn create_request(&self) -> BundleRequest {
        let Query {
            channel,
            release_sequence,
            platform,
            roots,
            detail,
            ..
        } = self.query.clone();
        BundleRequest {
            channel,
            release_sequence,
            platform,
            packages: roots.into_iter().map(|root| root.package).collect(),
            known_size: self.state.get_known_size(),
            min_size: 0,
            draw: self.policy.draw,
            root_keys: self
                .policy
                .rules
                .iter()
                .flat_map(|rule| &rule.root_keys)
                .copied()
                .collect(),
            detail,
            known_rosters: self.state.rosters.list_ranges(),
            accepted_fingerprints: if detail == Detail::Graph {
                BTreeSet::new()
            } else {
                self.state
                    .get_results(&self.policy_hash)
                    .list_fingerprints(!self.policy.waivers.is_empty())
            },
        }
    }

    /// Checks every proof and signature in `bundle`, and applies the policy to each action.
    pub fn verify_bundle(&self, bundle: &Bundle) -> Result<VerifiedGraph, EvidenceError> {
        self.verify_with_preview(bundle, |_| {})
    }

    /// Like [`Self::verify_bundle`], but passes the closure to `on_preview` before the signatures
    /// of the release, the delegations and the records are checked, which takes most of the time.
    /// A preview is covered by the checkpoint. It may start downloads and nothing else.
    pub fn verify_with_preview(
        &self,
        bundle: &Bundle,
        on_preview: impl FnOnce(Vec<ClosurePackage>),
    ) -> Result<VerifiedGraph, EvidenceError> {
        let mut signatures = SignatureQueue::default();
        let mut view = self.verify_leaves(bundle, &mut signatures)?;
        for index in &self.query.revoked_keys {
            view.revoked_keys
                .extend(view.get_key(*index).map(|builder| builder.key));
        }
        let signed_release = view.release.as_ref();
        let release = self
            .check_release(signed_release.map(|each| &each.body))?
            .clone();
        let release_signer = signed_release.expect("check_release requires it").signer;
        self.verify_packages(bundle, &release)?;
        let known_results = self.state.get_results(&self.policy_hash);
        let (packages, package_indexes) = Resolver::new(
            &self.policy,
            &view,
            &self.query,
            known_results,
            &mut signatures,
        )
        .resolve_packages(&bundle.packages)?;
        let mut graph = VerifiedGraph {
            checkpoint: bundle.checkpoint.clone(),
            cosigned_at: verify_cosigned_time(&bundle.checkpoint, &view.charter)?,
            freshness: Freshness::AsOf,
            has_all_votes: true,
            advisories: Default::default(),
            unseen_yanks: BTreeMap::new(),
            newer_sequence: None,
            known_advisories: view.advisories,
            charter: view.charter,
            risk_divisors: view.risk_divisors,
            amendments: view.amendments,
            roster: view.rosters.get_latest_roster().clone(),
            known_rosters: view.rosters,
            release,
            release_signer,
            subscriptions: view.subscriptions,
            roots: self.query.roots.clone(),
            packages,
            package_indexes,
            policy_hash: self.policy_hash,
        };
        graph.merge_advisories(&self.state.advisories);
        if let Ok(closure) = graph.to_closure() {
            on_preview(closure);
        }
        signatures.verify()?;
        Ok(graph)
    }

    /// Checks that the leaves are in a tree that the log signed and that extends the known one.
    fn verify_leaves(
        &self,
        bundle: &Bundle,
        signatures: &mut SignatureQueue,
    ) -> Result<LogView, EvidenceError> {
        let checkpoint = &bundle.checkpoint.checkpoint;
        let size = checkpoint.size;
        let known_size = self.state.get_known_size();
        if size < known_size {
            return Err(EvidenceError::OldCheckpoint { size, known_size });
        }
        // The checkpoint comes first: no other entry is kept or acted on for an unsigned tree.
        let (charter, charter_hashes) = replay_amendments(&self.genesis, &bundle.leaves)?;
        if let Some((sequence, hash)) = &self.state.charter
            && charter_hashes.get(*sequence as usize) != Some(hash)
        {
            return Err(EvidenceError::OldCharter);
        }
        self.check_later_charter(bundle, &charter_hashes)?;
        verify_checkpoint(&bundle.checkpoint, &charter, &self.policy.checkpoint)?;
        verify_extension(
            self.state.checkpoint.as_ref(),
            &bundle.checkpoint,
            bundle.consistency.as_ref(),
        )?;
        let leaf_hashes: Vec<_> = bundle
            .leaves
            .iter()
            .map(|leaf| (leaf.index, hash_leaf(&leaf.bytes)))
            .collect();
        bundle
            .inclusion_proof
            .verify(&leaf_hashes, size, &checkpoint.root)?;
        LogView::replay(
            &self.genesis,
            &bundle.leaves,
            self.state.rosters.clone(),
            signatures,
        )
    }

    /// A bundle may precede `later_charter` if it has the known checkpoint, or if a majority of that
    /// charter's replicas signed it.
    fn check_later_charter(
        &self,
        bundle: &Bundle,
        charter_hashes: &[CharterHash],
    ) -> Result<(), EvidenceError> {
        let is_consistent = |charter: &Charter| match charter_hashes.get(charter.sequence as usize)
        {
            Some(hash) => *hash == charter.compute_hash(),
            None => {
                bundle.checkpoint.checkpoint.size == self.state.get_known_size()
                    || verify_checkpoint(&bundle.checkpoint, charter, &Default::default()).is_ok()
            }
        };
        self.later_charter
            .as_ref()
            .is_none_or(is_consistent)
            .then_some(())
            .ok_or(EvidenceError::OldCharter)
    }

    fn check_release<'a>(
        &self,
        release: Option<&'a Release>,
    ) -> Result<&'a Release, EvidenceError> {
        let release = release
            .filter(|release| release.channel == self.query.channel)
            .filter(|release| {
                self.query
                    .release_sequence
                    .is_none_or(|expected| expected == release.sequence)
            })
            .ok_or_else(|| {
                EvidenceError::Malformed(format!(
                    "it lacks the requested release of channel {}",
                    self.query.channel
                ))
            })?;
        let known_sequence = self
            .state
            .release_sequences
            .get(&release.channel)
            .copied()
            .unwrap_or(0);
        if self.query.release_sequence.is_none() && release.sequence < known_sequence {
            return Err(EvidenceError::OldRelease {
                sequence: release.sequence,
                known_sequence,
            });
        }
        Ok(release)
    }

    /// Checks that the packages are exactly the build graph of the query in `release`, dependencies
    /// first.
    fn verify_packages(&self, bundle: &Bundle, release: &Release) -> Result<(), EvidenceError> {
        // Names that a later recipe or the query needs, and that no recipe has supplied since.
        let mut required_names: HashSet<_> = self.query.list_package_names().collect();
        let mut leaves = Vec::with_capacity(bundle.packages.len());
        for package in bundle.packages.iter().rev() {
            let recipe = &package.recipe;
            let leaf = package.to_trie_leaf();
            if !required_names.remove(&recipe.name)
                || leaf.0 != TriePath::new(release.format, &recipe.name, &self.query.platform)
            {
                return Err(EvidenceError::Malformed(format!(
                    "it holds the recipe of {}, which nothing after it needs",
                    recipe.name
                )));
            }
            if !release.can_hold(recipe) {
                return Err(EvidenceError::Malformed(format!(
                    "the recipe of {} has another format version or trust domain than its release",
                    recipe.name
                )));
            }
            required_names.extend(recipe.dependencies.keys().map(|input| &input.package));
            leaves.push(leaf);
        }
        if let Some(name) = required_names.into_iter().min() {
            return Err(EvidenceError::MissingRecipe(name.clone()));
        }
        Ok(bundle.trie_proof.verify(release.root, leaves)?)
    }
}
