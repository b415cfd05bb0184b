//! Verifies a bundle: from the trust file to the status of each package.

use std::collections::{BTreeSet, HashMap, HashSet};

use hearth_core::{ActionId, ChannelName, Charter, NetworkId, ObjectId, PackageName, Release};
use hearth_tlog::hash_leaf;

use crate::assess::Assessor;
use crate::checkpoint::verify_extension;
use crate::log_view::{LogView, replay_amendments};
use crate::signatures::SignatureQueue;
use crate::{
    Bundle, BundleRequest, ClientState, ClosurePackage, ConfirmationRequest, Detail, EvidenceError,
    Freshness, MAX_CONFIRMED_ACTION_COUNT, PackageReport, Policy, Status, VerifiedGraph,
    compute_action_id, compute_closure_id, verify_checkpoint, verify_cosigned_time,
};

/// The packages that a client asks about.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Query {
    pub channel: ChannelName,
    /// `None` means the latest release, which must not be older than one seen before.
    pub release_sequence: Option<u64>,
    /// With no package, the graph still has the charter, the roster and the release.
    pub packages: BTreeSet<PackageName>,
    pub detail: Detail,
}

impl Query {
    /// Asks for `packages` in the latest release of `channel`.
    pub fn new(channel: ChannelName, packages: impl IntoIterator<Item = PackageName>) -> Self {
        Self {
            channel,
            release_sequence: None,
            packages: packages.into_iter().collect(),
            detail: Detail::Minimal,
        }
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
}

impl Verifier {
    pub fn new(genesis: Charter, policy: Policy, state: ClientState, query: Query) -> Self {
        Self {
            genesis,
            policy_hash: policy.compute_hash(),
            policy,
            state,
            query,
        }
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
    }

    /// Asks about the first [`MAX_CONFIRMED_ACTION_COUNT`] of `actions`.
    pub fn create_confirmation_request(
        &self,
        nonce: [u8; 16],
        actions: impl IntoIterator<Item = ActionId>,
    ) -> ConfirmationRequest {
        ConfirmationRequest {
            nonce,
            checkpoint: (self.state.checkpoint.as_ref())
                .map(|signed| (signed.checkpoint.size, signed.checkpoint.root)),
            channel: self.query.channel.clone(),
            release_sequence: self.query.release_sequence,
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
            packages,
            detail,
        } = self.query.clone();
        BundleRequest {
            channel,
            release_sequence,
            packages,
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
            accepted_fingerprints: if detail == Detail::Graph {
                BTreeSet::new()
            } else {
                self.state.list_fingerprints(&self.policy_hash)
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
        let view = self.verify_leaves(bundle, &mut signatures)?;
        let release = self.check_release(view.release.as_ref())?.clone();
        let recipe_ids = self.verify_recipes(bundle, &release)?;

        let mut assessor = Assessor::new(&self.policy, &view, &mut signatures);
        let mut packages: Vec<PackageReport> = Vec::with_capacity(bundle.recipes.len());
        let mut package_indexes: HashMap<PackageName, usize> =
            HashMap::with_capacity(bundle.recipes.len());
        for (recipe, recipe_id) in bundle.recipes.iter().zip(recipe_ids) {
            let get_closure = |name: &PackageName| packages[*package_indexes.get(name)?].closure_id;
            let (action, status, draw, records) =
                match compute_action_id(&recipe_id, recipe, get_closure) {
                    Ok(action) => {
                        let assessment = assessor.assess_action(action, recipe)?;
                        let status = match (
                            assessment.status,
                            self.state.get_accepted(&self.policy_hash, &action),
                        ) {
                            (status @ Status::Accepted { .. }, _) | (status, None) => status,
                            (_, Some(output)) => Status::Accepted { output },
                        };
                        (Some(action), status, assessment.draw, assessment.records)
                    }
                    Err(dependency) => (
                        None,
                        Status::Blocked {
                            dependency: dependency.clone(),
                        },
                        None,
                        Vec::new(),
                    ),
                };
            let closure_id = status
                .get_output()
                .and_then(|output| compute_closure_id(recipe, output, get_closure));
            package_indexes.insert(recipe.name.clone(), packages.len());
            let entries = action.and_then(|action| view.actions.get(&action));
            let has_evidence = entries.is_some_and(|each| each.evidence.is_some());
            packages.push(PackageReport {
                has_evidence,
                has_fixed_output: has_evidence
                    || entries.is_some_and(|each| each.provisional.is_some()),
                recipe_id,
                recipe: recipe.clone(),
                action,
                status,
                closure_id,
                draw,
                records,
            });
        }

        let graph = VerifiedGraph {
            checkpoint: bundle.checkpoint.clone(),
            cosigned_at: verify_cosigned_time(&bundle.checkpoint, &view.charter)?,
            freshness: Freshness::AsOf,
            has_all_votes: true,
            charter: view.charter,
            roster: view.roster,
            release,
            subscriptions: view.subscriptions,
            roots: self.query.packages.clone(),
            packages,
            package_indexes,
            policy_hash: self.policy_hash,
        };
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
        let (size, known_size) = (checkpoint.size, self.state.get_known_size());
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
        LogView::replay(&self.genesis, &bundle.leaves, signatures)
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
            .ok_or(EvidenceError::Malformed("it lacks the requested release"))?;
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

    /// Checks that the recipes are exactly the build graph of the query in `release`, dependencies
    /// first. Returns their ids.
    fn verify_recipes(
        &self,
        bundle: &Bundle,
        release: &Release,
    ) -> Result<Vec<ObjectId>, EvidenceError> {
        // Names that a later recipe or the query needs, and that no recipe has supplied since.
        let mut required_names: HashSet<_> = self.query.packages.iter().collect();
        for recipe in bundle.recipes.iter().rev() {
            if !required_names.remove(&recipe.name) {
                return Err(EvidenceError::Malformed(
                    "it holds a recipe that nothing after it needs",
                ));
            }
            required_names.extend(recipe.dependencies.keys());
        }
        if let Some(name) = required_names.into_iter().min() {
            return Err(EvidenceError::MissingRecipe(name.clone()));
        }
        let ids: Vec<_> = bundle
            .recipes
            .iter()
            .map(|recipe| recipe.compute_id())
            .collect();
        let names = bundle.recipes.iter().map(|recipe| &recipe.name);
        bundle
            .trie_proof
            .verify(release.root, names.zip(ids.iter().copied()))?;
        Ok(ids)
    }
}
