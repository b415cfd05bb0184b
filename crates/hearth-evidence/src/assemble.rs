//! The bundle assembler: selects the leaves that a request needs and proves them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{
    ActionId, CharterChange, ClosureId, Content, DrawPolicy, Entry, KeyIndex, OutputName,
    OutputRef, PublicKey, Recipe, Signed, VoteStatus, resolve_action,
};
use hearth_tlog::{MultiProof, compute_root, hash_leaf, prove_consistency, verify_consistency};
use hearth_verify::{
    Bundle, BundleRequest, Consistency, Detail, Leaf, MAX_BUNDLE_BYTES, compute_fingerprint,
};

use crate::layout::Key;
use crate::objects::IdentifiedPackage;
use crate::rosters::RosterNeeds;
use crate::snapshot::DecodedLeaf;
use crate::{LookupError, ReadError, Snapshot};

/// Past this many records of an action besides its votes, a bundle shows only those that a dispute
/// proof may need.
const MAX_OTHER_RECORD_COUNT: usize = 256;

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
            unbound_actions: HashSet::new(),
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
struct Selection<'a> {
    snapshot: &'a mut Snapshot,
    request: &'a BundleRequest,
    leaves: Vec<Leaf>,
    /// The builder keys that signed the chosen witnesses and records.
    key_indexes: BTreeSet<KeyIndex>,
    /// Actions that the witnesses of a binding prove, except those that the client has verified.
    bound_actions: Vec<ActionId>,
    /// The other actions, which are shown with every record.
    voted_actions: Vec<ActionId>,
    /// Those of `voted_actions` that have no binding.
    unbound_actions: HashSet<ActionId>,
    rosters: RosterNeeds,
}

impl Selection<'_> {
    /// Selects the amendments and the subscriptions. Returns whether the witnesses of every binding
    /// satisfy the request's draw rule.
    fn select_governance(&mut self) -> Result<bool, ReadError> {
        let mut target_policies = Vec::new();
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
            let mut latest_subscriptions = BTreeMap::new();
            for (leaf, entry) in self.snapshot.find_leaves(&[Key::Subscriptions])? {
                if let Entry::Subscription(subscription) = entry {
                    latest_subscriptions.insert(subscription.body.operator, leaf);
                }
            }
            self.leaves.extend(latest_subscriptions.into_values());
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
        let fingerprint = compute_fingerprint(&action, bindings.outputs.into_values());
        if !is_detailed
            && bindings.roster_sequence.is_some()
            && self.request.accepted_fingerprints.contains(&fingerprint)
        {
            return;
        }
        self.unbound_actions
            .extend(bindings.roster_sequence.is_none().then_some(action));
        if is_detailed || bindings.witness_keys.is_empty() {
            self.voted_actions.push(action)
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

    /// Selects the `Schedule` entry that `records` name for each unbound action, and its `Seed` entry.
    fn select_draws(&mut self, records: &[DecodedLeaf]) -> Result<(), ReadError> {
        let mut schedules = BTreeMap::new();
        for (_, entry) in records {
            if let Entry::Record(logged) = entry
                && self.unbound_actions.contains(&logged.record.action)
            {
                schedules.insert(logged.schedule_index, logged.record.action);
            }
        }
        let keys = schedules.iter().flat_map(|(&schedule_index, &action)| {
            [Key::Schedules(action), Key::Seed { schedule_index }]
        });
        for (leaf, entry) in self.snapshot.find_leaves(&Vec::from_iter(keys))? {
            if matches!(entry, Entry::Seed(_)) || schedules.contains_key(&leaf.index) {
                if let Entry::Schedule {
                    roster_sequence, ..
                }
                | Entry::ScheduleV1 {
                    roster_sequence, ..
                } = entry
                {
                    self.rosters.sequences.insert(roster_sequence);
                }
                self.leaves.push(leaf);
            }
        }
        Ok(())
    }

    /// Selects the votes on `voted_actions`, and those on `bound_actions` that the request needs.
    fn select_records(&mut self, is_evidence_sufficient: bool) -> Result<(), ReadError> {
        let list_keys =
            |actions: &[ActionId]| actions.iter().copied().map(Key::Votes).collect::<Vec<_>>();
        let mut records = self.snapshot.find_leaves(&list_keys(&self.voted_actions))?;
        if !is_evidence_sufficient {
            records.extend(self.snapshot.find_leaves(&list_keys(&self.bound_actions))?);
        } else if !self.request.root_keys.is_empty() {
            let votes = self.snapshot.find_leaves(&list_keys(&self.bound_actions))?;
            let key_indexes = votes.iter().filter_map(get_key_index).collect();
            let mut pinned_key_indexes = HashSet::new();
            for (_, entry) in read_delegations(self.snapshot, &key_indexes)? {
                if let Entry::Delegation {
                    delegation,
                    key_index,
                } = entry
                    && self.request.root_keys.contains(&delegation.signer)
                {
                    pinned_key_indexes.insert(key_index);
                }
            }
            let is_pinned = |vote: &DecodedLeaf| {
                get_key_index(vote).is_some_and(|index| pinned_key_indexes.contains(&index))
            };
            records.extend(votes.into_iter().filter(is_pinned));
        }
        // On small rosters, repeated runs are part of a dispute proof.
        let keys = Vec::from_iter(self.voted_actions.iter().copied().map(Key::OtherRecords));
        let mut first_locations = Vec::new();
        for mut locations in self.snapshot.find_locations(&keys)? {
            if locations.len() > MAX_OTHER_RECORD_COUNT {
                let excess = locations.split_off(MAX_OTHER_RECORD_COUNT);
                records.extend(select_distinct_repeats(self.snapshot.read_leaves(excess)?));
            }
            first_locations.extend(locations);
        }
        records.extend(self.snapshot.read_leaves(first_locations)?);
        self.select_draws(&records)?;
        self.rosters.has_records = !records.is_empty();
        self.rosters
            .leaf_indexes
            .extend(records.iter().map(|(leaf, _)| leaf.index));
        self.key_indexes
            .extend(records.iter().filter_map(get_key_index));
        self.leaves
            .extend(records.into_iter().map(|(leaf, _)| leaf));
        Ok(())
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
        for (leaf, entry) in self.snapshot.find_leaves(&[Key::Revocations])? {
            if matches!(entry, Entry::Revocation(revocation) if keys.contains(&revocation.body.key))
            {
                self.leaves.push(leaf);
            }
        }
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

fn read_delegations(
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

/// Returns those of an action's `records` that give the same dispute proofs as all of them: each
/// operator's first repeated success at a level, and the first that differs from it in each output.
/// Two contents make an operator a dissenter from every value.
fn select_distinct_repeats(mut records: Vec<DecodedLeaf>) -> Vec<DecodedLeaf> {
    let mut first_runs = BTreeMap::new();
    let mut differences = BTreeSet::new();
    records.retain(|(_, entry)| {
        let Entry::Record(logged) = entry else {
            return false;
        };
        let run = logged.record.outcome.get_outputs();
        let Some(run) = run.filter(|_| logged.vote_status == VoteStatus::Repeated) else {
            return false;
        };
        let previous_count = first_runs.len() + differences.len();
        let key = (logged.operator, logged.record.level);
        let first_run = first_runs.entry(key).or_insert_with(|| run.clone());
        let names = run
            .keys()
            .chain(first_run.keys())
            .filter(|name| run.get_content(name) != first_run.get_content(name));
        differences.extend(names.map(|name| (key, name.clone())));
        first_runs.len() + differences.len() > previous_count
    });
    records
}

fn get_key_index((_, entry): &DecodedLeaf) -> Option<KeyIndex> {
    match entry {
        Entry::Record(logged) => Some(logged.key_index),
        _ => None,
    }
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
