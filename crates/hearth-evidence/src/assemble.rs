//! The bundle assembler: selects the leaves that a request needs and proves them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{
    ActionId, CharterChange, ClosureId, Content, DrawPolicy, Entry, KeyIndex, OutputName,
    OutputRef, PublicKey, Recipe, Signed, resolve_action,
};
use hearth_tlog::{MultiProof, compute_root, hash_leaf, prove_consistency, verify_consistency};
use hearth_verify::{
    Bundle, BundleRequest, Consistency, Detail, Leaf, MAX_BUNDLE_BYTES, compute_fingerprint,
};

use crate::layout::Key;
use crate::objects::IdentifiedPackage;
use crate::records::VotedAction;
use crate::rosters::RosterNeeds;
use crate::snapshot::DecodedLeaf;
use crate::{LookupError, ReadError, Snapshot};

impl Snapshot {
    /// Builds the bundle for `request`. Its Merkle proofs are checked, so corrupt files give
    /// [`ReadError::Corrupt`] and not a bundle.
    pub fn assemble_bundle(&mut self, request: &BundleRequest) -> Result<Bundle, ReadError> {
        self.assemble_with_finality(request)
            .map(|(bundle, _)| bundle)
    }

    /// Also returns whether the bundle is final: no later entry about an action would change it.
    pub(crate) fn assemble_with_finality(
        &mut self,
        request: &BundleRequest,
    ) -> Result<(Bundle, bool), ReadError> {
        let remaining_bytes = self.remaining_bytes;
        match self.assemble_once(request, false) {
            Err(ReadError::Lookup(LookupError::TooLarge)) => {
                self.remaining_bytes = remaining_bytes;
                self.assemble_once(request, true)
            }
            result => result,
        }
    }

    fn assemble_once(
        &mut self,
        request: &BundleRequest,
        truncates_optional_records: bool,
    ) -> Result<(Bundle, bool), ReadError> {
        let size = self.head.get_size();
        let known_size = request.known_size;
        let min_size = request.get_required_size();
        if size < min_size {
            return Err(ReadError::Behind { size, min_size });
        }
        let (release_leaf, release) =
            self.read_release(&request.channel, request.release_sequence)?;
        let (layers, trie_proof) = self.read_graph(&release, request)?;
        let mut selection = Selection {
            snapshot: self,
            request,
            leaves: vec![release_leaf],
            key_indexes: BTreeSet::new(),
            bound_actions: Vec::new(),
            voted_actions: Vec::new(),
            target_policies: Vec::new(),
            truncates_optional_records,
            rosters: RosterNeeds::default(),
        };
        let is_evidence_sufficient = selection.select_governance()?;
        selection.select_bindings(&layers)?;
        selection.select_yanks(&layers)?;
        selection.select_records(is_evidence_sufficient)?;
        selection.select_keys()?;

        let is_final = selection.voted_actions.is_empty()
            && is_evidence_sufficient
            && request.root_keys.is_empty()
            && request.detail == Detail::Minimal;
        let Selection {
            mut leaves,
            rosters,
            ..
        } = selection;
        leaves.extend(self.select_roster_leaves(rosters, &request.known_rosters)?);
        leaves.sort_unstable_by_key(|leaf| leaf.index);
        leaves.dedup_by_key(|leaf| leaf.index);
        if leaves.iter().map(|leaf| leaf.bytes.len()).sum::<usize>() > MAX_BUNDLE_BYTES {
            return Err(LookupError::TooLarge.into());
        }
        let bundle = Bundle {
            checkpoint: self.head.checkpoint.clone(),
            consistency: (known_size > 0)
                .then(|| self.prove_consistency(known_size))
                .transpose()?,
            inclusion_proof: self.prove_inclusion(&leaves)?,
            leaves,
            packages: layers
                .into_iter()
                .flatten()
                .map(|(_, package)| package)
                .collect(),
            trie_proof,
        };
        if !borsh::object_length(&bundle).is_ok_and(|length| length < MAX_BUNDLE_BYTES) {
            return Err(LookupError::TooLarge.into());
        }
        Ok((bundle, is_final))
    }

    fn prove_inclusion(&mut self, leaves: &[Leaf]) -> Result<MultiProof, ReadError> {
        let size = self.head.get_size();
        let indexes: Vec<_> = leaves.iter().map(|leaf| leaf.index).collect();
        let proof = self.create_proof(|reader| MultiProof::prove(reader, &indexes, size))?;
        let hashes: Vec<_> = leaves
            .iter()
            .map(|leaf| (leaf.index, hash_leaf(&leaf.bytes)))
            .collect();
        proof.verify(&hashes, size, &self.head.checkpoint.checkpoint.root)?;
        Ok(proof)
    }

    fn prove_consistency(&mut self, known_size: u64) -> Result<Consistency, ReadError> {
        let size = self.head.get_size();
        let (prefix_root, proof) = self.create_proof(|reader| {
            Ok((
                compute_root(reader, known_size)?,
                prove_consistency(reader, known_size, size)?,
            ))
        })?;
        verify_consistency(
            &proof,
            known_size,
            &prefix_root,
            size,
            &self.head.checkpoint.checkpoint.root,
        )?;
        Ok(Consistency { prefix_root, proof })
    }
}

/// The leaves chosen so far.
pub(crate) struct Selection<'a> {
    pub(crate) snapshot: &'a mut Snapshot,
    pub(crate) request: &'a BundleRequest,
    pub(crate) leaves: Vec<Leaf>,
    /// The builder keys that signed the chosen witnesses and records.
    pub(crate) key_indexes: BTreeSet<KeyIndex>,
    /// Actions that the witnesses of a binding prove, except those that the client has verified.
    pub(crate) bound_actions: Vec<ActionId>,
    /// The other actions, which are shown with single records.
    pub(crate) voted_actions: Vec<VotedAction>,
    /// Those of every charter.
    pub(crate) target_policies: Vec<DrawPolicy>,
    /// Whether the bundle exceeds its limit with all optional records.
    pub(crate) truncates_optional_records: bool,
    pub(crate) rosters: RosterNeeds,
}

impl Selection<'_> {
    /// Selects the amendments and the subscriptions. Returns whether the witnesses of every binding
    /// satisfy the request's draw rule.
    fn select_governance(&mut self) -> Result<bool, ReadError> {
        let target_policies = &mut self.target_policies;
        for (leaf, entry) in self.snapshot.find_leaves(&[Key::Governance])? {
            match entry {
                Entry::Genesis(genesis) => {
                    target_policies.push(genesis.services.target_policy);
                    continue;
                }
                Entry::Amendment(amendment) => {
                    if let CharterChange::Services(services) = amendment.body.change {
                        target_policies.push(services.target_policy);
                    }
                }
                _ => {
                    self.rosters.updates.push(leaf);
                    continue;
                }
            }
            self.leaves.push(leaf);
        }
        if self.request.detail != Detail::Minimal {
            self.leaves
                .extend(self.snapshot.find_latest_subscriptions()?);
        }
        Ok(self.request.draw.is_none_or(|draw| {
            target_policies
                .iter()
                .all(|target| implies_policy(target, &draw))
        }))
    }

    /// Selects the latest advisory of each version of the packages in `layers`, or of all if there is
    /// no package. A client that has seen a yank needs its withdrawal.
    fn select_yanks(&mut self, layers: &[Vec<IdentifiedPackage>]) -> Result<(), ReadError> {
        let names = LazyCell::new(|| -> HashSet<_> {
            layers
                .iter()
                .flatten()
                .map(|(_, each)| &each.recipe.name)
                .collect()
        });
        let mut versions = HashSet::new();
        let advisories = self
            .snapshot
            .find_leaves(&[Key::Advisories(&self.request.channel)])?;
        for (leaf, entry) in advisories.into_iter().rev() {
            if let Entry::Advisory(Signed { body, .. }) = entry
                && (layers.is_empty() || names.contains(&body.package))
                && versions.insert((body.package, body.version))
            {
                self.leaves.push(leaf);
            }
        }
        Ok(())
    }

    /// Resolves the graph one layer at a time, against the outputs that the log binds.
    fn select_bindings(&mut self, layers: &[Vec<IdentifiedPackage>]) -> Result<(), ReadError> {
        let mut closures: HashMap<OutputRef, ClosureId> = HashMap::new();
        for layer in layers {
            let resolved: Vec<_> = layer
                .iter()
                .map(|(_, package)| &package.recipe)
                .filter_map(|recipe| {
                    let get_closure = |input: &OutputRef| closures.get(input).copied();
                    Some((
                        resolve_action(recipe.compute_id(), recipe, get_closure)?,
                        recipe,
                    ))
                })
                .collect();
            let keys = Vec::from_iter(
                resolved
                    .iter()
                    .map(|((action, _), _)| Key::Bindings(*action)),
            );
            let mut all_bindings = group_bindings(self.snapshot.find_leaves(&keys)?)?;
            for ((action, spec), recipe) in resolved {
                let bindings = all_bindings.remove(&action).unwrap_or_default();
                for (output, content) in &bindings.outputs {
                    let closure_id = spec.create_closure(recipe, output, *content).compute_id();
                    closures.insert(
                        OutputRef {
                            package: recipe.name.clone(),
                            output: output.clone(),
                        },
                        closure_id,
                    );
                }
                self.select_action(action, recipe, bindings);
            }
        }
        Ok(())
    }

    fn select_action(&mut self, action: ActionId, recipe: &Recipe, bindings: ActionBindings) {
        let is_detailed = match self.request.detail {
            Detail::Minimal => false,
            Detail::Roots => self.request.packages.contains(&recipe.name),
            Detail::Graph => true,
        };
        let fingerprint = compute_fingerprint(&action, bindings.outputs.values().copied());
        if !is_detailed
            && bindings.roster_sequence.is_some()
            && self.request.accepted_fingerprints.contains(&fingerprint)
        {
            return;
        }
        if is_detailed || bindings.witness_keys.is_empty() {
            let mut names = recipe.list_output_names();
            self.voted_actions.push(VotedAction {
                action,
                platform: recipe.platform.clone(),
                is_detailed,
                roster_sequence: bindings.roster_sequence,
                binding_indexes: bindings.leaves.iter().map(|leaf| leaf.index).collect(),
                is_fully_bound: bindings.roster_sequence.is_some()
                    && names.all(|name| bindings.outputs.contains_key(name)),
                has_local_output: bindings.outputs.values().any(Content::is_local),
            })
        } else {
            self.bound_actions.push(action)
        }
        self.rosters.sequences.extend(bindings.roster_sequence);
        self.rosters
            .leaf_indexes
            .extend(bindings.leaves.iter().map(|leaf| leaf.index));
        self.leaves.extend(bindings.leaves);
        self.key_indexes.extend(bindings.witness_keys);
    }

    /// Selects the delegation of each key that signed, and any revocation of it.
    fn select_keys(&mut self) -> Result<(), ReadError> {
        let mut keys = HashSet::<PublicKey>::new();
        for (leaf, entry) in read_delegations(self.snapshot, &self.key_indexes)? {
            if let Entry::Delegation { delegation, .. } = entry {
                keys.insert(delegation.body.key);
                self.leaves.push(leaf);
            }
        }
        self.leaves.extend(self.snapshot.find_revocations(&keys)?);
        Ok(())
    }
}

/// The entries that fix the outputs of one action.
#[derive(Default)]
struct ActionBindings {
    leaves: Vec<Leaf>,
    outputs: BTreeMap<OutputName, Content>,
    witness_keys: Vec<KeyIndex>,
    /// That of the draw, if there is a binding.
    roster_sequence: Option<u32>,
}

fn group_bindings(
    leaves: Vec<DecodedLeaf>,
) -> Result<HashMap<ActionId, ActionBindings>, ReadError> {
    let mut groups = HashMap::<_, ActionBindings>::with_capacity(leaves.len());
    for (leaf, entry) in leaves {
        if let Entry::ProvisionalV1(Signed { body, .. }) = entry {
            let group = groups.entry(body.action).or_default();
            group.outputs.insert(
                OutputName::get_default().clone(),
                Content::Blob(body.output),
            );
            group.leaves.push(leaf);
            continue;
        }
        let binding = entry
            .to_binding()
            .ok_or_else(|| ReadError::corrupt("the index names another entry as a binding"))?;
        let group = groups.entry(binding.action).or_default();
        group.outputs.extend(
            binding
                .outputs
                .iter()
                .map(|(name, content)| (name.clone(), *content)),
        );
        group
            .witness_keys
            .extend(binding.witnesses.iter().map(|witness| witness.key_index));
        group.leaves.push(leaf);
        group.roster_sequence.get_or_insert(binding.roster_sequence);
    }
    Ok(groups)
}

pub(crate) fn read_delegations(
    snapshot: &mut Snapshot,
    key_indexes: &BTreeSet<KeyIndex>,
) -> Result<Vec<DecodedLeaf>, ReadError> {
    snapshot.find_leaves(
        &key_indexes
            .iter()
            .copied()
            .map(Key::Delegation)
            .collect::<Vec<_>>(),
    )
}

/// Whether vouchers that pass `target` pass `policy` on every roster. It derives no threshold, so
/// a request cannot make a mirror do that work. A false "no" only enlarges the bundle.
fn implies_policy(target: &DrawPolicy, policy: &DrawPolicy) -> bool {
    let is_threshold_implied = match (target.threshold, policy.threshold) {
        (None, None) => policy.max_forgery_risk >= target.max_forgery_risk,
        (_, Some(threshold)) => {
            threshold <= target.threshold.unwrap_or(0).max(target.min_operators)
        }
        (Some(_), None) => false,
    };
    is_threshold_implied
        && policy.max_colluding_fraction <= target.max_colluding_fraction
        && policy.min_operators <= target.min_operators
}
