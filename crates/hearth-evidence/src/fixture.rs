//! An in-memory log that holds every key of a network, for tests, fuzzing and benchmarks.
//!
//! It derives standings and `Evidence` entries as the replicas do, but admits anything, so a test
//! can also state what a dishonest log would.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use hearth_core::*;
use hearth_tlog::{Checkpoint, Frontier, NoteSigner, SignedCheckpoint, hash_leaf};
use hearth_verify::{DrawRule, Judge, Passage, Verdict, Vote, compute_closure_id};

use crate::EvidenceWriter;

/// Derives a key from a label, so that two fixtures agree.
pub fn derive_key(label: &str) -> SecretKey {
    SecretKey::from_seed(hash_in_domain("fixture", label))
}

/// Parses a name that is known to be valid.
pub fn parse_name<T: std::str::FromStr<Err = InvalidName>>(text: &str) -> T {
    text.parse().expect("a valid name")
}

/// The only channel.
pub fn get_channel() -> ChannelName {
    parse_name("stable")
}

/// A synthetic recipe with the given runtime dependencies.
pub fn create_recipe(name: &str, dependencies: &[&str]) -> Recipe {
    Recipe {
        name: parse_name(name),
        version: "1.0".into(),
        description: format!("The {name} package"),
        platform: Platform::get_host(),
        retry: 0,
        dependencies: dependencies
            .iter()
            .map(|name| (parse_name(name), DependencyKind::Runtime))
            .collect(),
        job: Job::Synthetic(SyntheticJob {
            cpu_ms: 0,
            output_bytes: 1,
            nondeterminism_ppm: 0,
            nondeterminism_kind: NondeterminismKind::None,
        }),
    }
}

/// The output of `action`. Honest builds of a deterministic action give variant 0.
pub fn compute_output(action: &ActionId, variant: u32) -> BlobRef {
    BlobRef {
        id: BlobId(hash_in_domain("fixture-output", &(action, variant))),
        size: 1000,
    }
}

/// Replica `id`, whose signing key derives from that id.
pub fn create_replica(id: u64) -> Replica {
    Replica {
        id,
        url: format!("http://127.0.0.1:1/replica-{id}"),
        key: derive_key(&format!("replica-{id}")).public_key(),
        cosigner_key: derive_key(&format!("cosigner-{id}")).public_key(),
        vrf_key: (0..=u8::MAX)
            .map(|byte| {
                VrfKey(std::array::from_fn(
                    |index| if index == 0 { byte } else { 0 },
                ))
            })
            .filter(VrfKey::is_valid)
            .nth(id as usize)
            .unwrap(),
    }
}

#[derive(Clone)]
struct ActionState {
    schedule_index: u64,
    seed: Seed,
    roster_sequence: u32,
    votes: Vec<(Vote, Witness)>,
    bound_output: Option<BlobRef>,
}

/// Operator `n` starts with weight 1, the root key `derive_key("root-n")` and builder key `n`.
#[derive(Clone)]
pub struct TestLog {
    pub genesis: Charter,
    pub network: NetworkId,
    pub charter: Charter,
    pub roster: Roster,
    pub leaves: Vec<Vec<u8>>,
    pub curator_key: SecretKey,
    pub publisher_key: SecretKey,
    pub root_keys: Vec<SecretKey>,
    /// Indexed by key index, with the operator and whether the key is revoked.
    builder_keys: Vec<(SecretKey, OperatorId, bool)>,
    frontier: Frontier,
    release_count: u64,
    /// Indexed by roster sequence.
    rules: Vec<DrawRule>,
    actions: HashMap<ActionId, ActionState>,
    /// The closure that dependents of each package are built against.
    closures: HashMap<PackageName, ClosureId>,
}

impl TestLog {
    pub fn new(operator_count: u32, target_policy: DrawPolicy) -> Self {
        let (curator_key, publisher_key) = (derive_key("curator"), derive_key("publisher"));
        let genesis = Charter {
            origin: "hearth.test/log".into(),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [curator_key.public_key()].into(),
            },
            channels: [(get_channel(), [publisher_key.public_key()].into())].into(),
            replicas: (1..=5).map(create_replica).collect(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy,
            },
        };
        let mut log = Self {
            network: genesis.compute_network_id(),
            charter: genesis.clone(),
            genesis: genesis.clone(),
            roster: Roster::default(),
            leaves: Vec::new(),
            curator_key,
            publisher_key,
            root_keys: Vec::new(),
            builder_keys: Vec::new(),
            frontier: Frontier::default(),
            release_count: 0,
            rules: vec![DrawRule::new(Vec::new(), &target_policy)],
            actions: HashMap::new(),
            closures: HashMap::new(),
        };
        log.append_entry(&Entry::Genesis(Box::new(genesis)));
        log.admit_operators(operator_count);
        log
    }

    pub fn append_entry(&mut self, entry: &Entry) -> u64 {
        let leaf = encode(entry);
        self.frontier.push(hash_leaf(&leaf));
        self.leaves.push(leaf);
        self.frontier.size() - 1
    }

    /// Makes the replicas sign `leaves` instead. The keys and the charter stay as they are.
    pub fn replace_leaves(&mut self, leaves: Vec<Vec<u8>>) {
        self.frontier = Frontier::default();
        leaves
            .iter()
            .for_each(|leaf| self.frontier.push(hash_leaf(leaf)));
        self.leaves = leaves;
    }

    /// Adds `count` operators in one roster update, and delegates a builder key for each.
    pub fn admit_operators(&mut self, count: u32) {
        let ids = self.root_keys.len() as u32..self.root_keys.len() as u32 + count;
        self.root_keys
            .extend(ids.clone().map(|id| derive_key(&format!("root-{id}"))));
        self.set_weights(ids.clone(), 1);
        for id in ids {
            self.delegate_key(OperatorId(id));
        }
    }

    /// Lists the operators `ids` with `weight` and with their current `root_keys`.
    pub fn set_weights(&mut self, ids: impl IntoIterator<Item = u32>, weight: u32) {
        let create_operator = |id: u32| Operator {
            name: parse_name(&format!("operator-{id}")),
            root_key: self.root_keys[id as usize].public_key(),
            weights: (weight > 0)
                .then(|| (Platform::get_host(), weight))
                .into_iter()
                .collect(),
        };
        let changes: BTreeMap<_, _> = ids
            .into_iter()
            .map(|id| (OperatorId(id), create_operator(id)))
            .collect();
        let update = RosterUpdate {
            previous: self.roster.hash,
            changes,
        };
        self.roster = self.roster.apply_update(&update).expect("a valid update");
        let weights = self.roster.get_weights(&Platform::get_host());
        self.rules
            .push(DrawRule::new(weights, &self.charter.services.target_policy));
        self.append_entry(&Entry::Roster(MultiSigned::new(
            &self.network,
            [&self.curator_key],
            update,
        )));
    }

    pub fn delegate_key(&mut self, operator: OperatorId) -> KeyIndex {
        let key_index = KeyIndex(self.builder_keys.len() as u32);
        let key = derive_key(&format!("builder-{}", key_index.0));
        let body = Delegation {
            operator,
            key: key.public_key(),
        };
        let delegation = Signed::new(&self.network, &self.root_keys[operator.0 as usize], body);
        self.builder_keys.push((key, operator, false));
        self.append_entry(&Entry::Delegation {
            delegation,
            key_index,
        });
        key_index
    }

    pub fn revoke_key(&mut self, key_index: KeyIndex) {
        let (key, operator, is_revoked) = &mut self.builder_keys[key_index.0 as usize];
        *is_revoked = true;
        let body = Revocation {
            operator: *operator,
            key: key.public_key(),
        };
        let revocation = Signed::new(&self.network, &self.root_keys[operator.0 as usize], body);
        self.append_entry(&Entry::Revocation(revocation));
    }

    pub fn amend_charter(&mut self, signers: &[SecretKey], change: CharterChange) {
        let amendment = Amendment {
            previous: self.charter.compute_hash(),
            change: change.clone(),
        };
        self.charter = self.charter.apply_change(change).expect("a valid change");
        self.append_entry(&Entry::Amendment(MultiSigned::new(
            &self.network,
            signers,
            amendment,
        )));
    }

    pub fn publish_release(&mut self, recipes: &[Recipe]) {
        let (root, nodes) = build_trie(
            recipes
                .iter()
                .map(|recipe| (&recipe.name, recipe.compute_id())),
        )
        .expect("distinct names");
        let objects: Vec<_> = (recipes
            .iter()
            .map(|recipe| Object::Recipe(Arc::new(recipe.clone()))))
        .chain(nodes.into_iter().map(|(_, node)| Object::Node(node)))
        .collect();
        for objects in objects.chunks(128) {
            let batch = ObjectBatch {
                channel: get_channel(),
                objects: objects.to_vec(),
            };
            self.append_entry(&Entry::Objects(Signed::new(
                &self.network,
                &self.publisher_key,
                batch,
            )));
        }
        self.release_count += 1;
        let release = Release {
            channel: get_channel(),
            sequence: self.release_count,
            expires_at: 4_000_000_000,
            root,
            supersedes_previous: true,
            reference_operator: None,
            message: String::new(),
        };
        self.append_entry(&Entry::Release(Signed::new(
            &self.network,
            &self.publisher_key,
            release,
        )));
    }

    /// Appends a `Schedule` and a `Seed` entry for `recipe`, whose dependencies have outputs. Only
    /// the first draw of an action counts.
    pub fn schedule_recipe(&mut self, recipe: &Recipe) -> ActionId {
        let inputs: Vec<_> = recipe
            .dependencies
            .keys()
            .map(|name| self.closures[name])
            .collect();
        let digest = ActionDigest::new(&recipe.compute_id(), &inputs);
        let schedule = Schedule {
            platform: recipe.platform.clone(),
            digests: vec![digest],
        };
        // No reader of evidence checks this signature.
        let schedule = Signed {
            body: schedule,
            signer: PublicKey([0; 32]),
            signature: Signature([0; 64]),
        };
        let roster_sequence = self.roster.sequence;
        let schedule_index = self.append_entry(&Entry::Schedule {
            schedule,
            roster_sequence,
        });
        let seed = Seed(hash_in_domain("fixture-seed", &schedule_index));
        self.append_entry(&Entry::Seed(SeedEntry {
            schedule_index,
            shares: Vec::new(),
            seed,
        }));
        let action = ActionId::new(&recipe.platform, &digest);
        let state = ActionState {
            schedule_index,
            seed,
            roster_sequence,
            votes: Vec::new(),
            bound_output: None,
        };
        self.actions.entry(action).or_insert(state);
        action
    }

    /// The action's draw, as the first builder key of each of the initial operators.
    pub fn list_drawn_keys(&self, action: &ActionId, max_count: usize) -> Vec<KeyIndex> {
        let state = &self.actions[action];
        let order = self.rules[state.roster_sequence as usize].draw(&state.seed, action);
        order
            .take(max_count)
            .map(|operator| KeyIndex(operator.0))
            .collect()
    }

    fn create_judge(&self, action: ActionId) -> Judge<'_> {
        let state = &self.actions[&action];
        let judge = self.rules[state.roster_sequence as usize].create_judge(state.seed, action);
        judge.with_later_rule(&self.rules[self.roster.sequence as usize])
    }

    /// Appends a record of output `variant`, or of a failure, and then any `Evidence` entry.
    pub fn add_record(&mut self, key_index: KeyIndex, action: ActionId, variant: Option<u32>) {
        let (key, operator, is_revoked) = &self.builder_keys[key_index.0 as usize];
        let (operator, output) = (
            *operator,
            variant.map(|variant| compute_output(&action, variant)),
        );
        let failure = Outcome::Failure {
            log: compute_output(&action, u32::MAX),
        };
        let record = Record {
            action,
            outcome: output.map_or(failure, |output| Outcome::Success { output }),
        };
        let signature = key.sign(&record.to_message(&self.network));
        let state = self.actions.get_mut(&action).expect("a scheduled action");
        let mut earlier_votes = state
            .votes
            .iter()
            .filter(|(vote, _)| vote.operator == operator);
        let standing = match output {
            _ if *is_revoked => Standing::RevokedKey,
            Some(_) if earlier_votes.all(|(vote, _)| vote.output.is_none()) => Standing::Vouches,
            None if earlier_votes.next().is_none() => Standing::FirstFailure,
            _ => Standing::Repeated,
        };
        if matches!(standing, Standing::Vouches | Standing::FirstFailure) {
            state.votes.push((
                Vote { operator, output },
                Witness {
                    key_index,
                    signature,
                },
            ));
        }
        let schedule_index = state.schedule_index;
        self.append_entry(&Entry::Record(LoggedRecord {
            record,
            key_index,
            signature,
            operator,
            standing,
            schedule_index,
        }));
        self.bind_output(action);
    }

    fn bind_output(&mut self, action: ActionId) {
        let state = &self.actions[&action];
        let votes: Vec<_> = state.votes.iter().map(|(vote, _)| *vote).collect();
        let (None, Verdict::Accepted { output, passage }) = (
            state.bound_output,
            self.create_judge(action).judge_votes(&votes),
        ) else {
            return;
        };
        let mut vouchers: Vec<_> = state
            .votes
            .iter()
            .filter(|(vote, _)| vote.output == Some(output))
            .collect();
        if let Passage::Draw { prefix_length } = passage {
            let prefix = self.list_drawn_keys(&action, prefix_length);
            vouchers.retain(|(vote, _)| prefix.contains(&KeyIndex(vote.operator.0)));
        }
        let witnesses = vouchers
            .into_iter()
            .map(|(_, witness)| witness.clone())
            .collect();
        let evidence = Evidence {
            action,
            output,
            seed: state.seed,
            roster_sequence: state.roster_sequence,
            witnesses,
        };
        self.append_entry(&Entry::Evidence(evidence));
        self.actions
            .entry(action)
            .and_modify(|state| state.bound_output = Some(output));
    }

    /// Makes output `variant` of `action` the one that dependents of `recipe` are built against.
    pub fn use_output(&mut self, recipe: &Recipe, action: ActionId, variant: u32) {
        let closure = compute_closure_id(recipe, compute_output(&action, variant), |name| {
            self.closures.get(name).copied()
        });
        self.closures.insert(
            recipe.name.clone(),
            closure.expect("each dependency has an output"),
        );
    }

    pub fn fix_provisional(
        &mut self,
        recipe: &Recipe,
        action: ActionId,
        operator: OperatorId,
        variant: u32,
    ) {
        let body = Provisional {
            action,
            output: compute_output(&action, variant),
            operator,
            release_index: 0,
        };
        self.append_entry(&Entry::Provisional(Signed::new(
            &self.network,
            &derive_key("scheduler"),
            body,
        )));
        self.use_output(recipe, action, variant);
    }

    /// Schedules `recipe` and has honest operators build it in draw order until it is accepted.
    pub fn build_recipe(&mut self, recipe: &Recipe) -> ActionId {
        let action = self.schedule_recipe(recipe);
        for key_index in self.list_drawn_keys(&action, 64) {
            if self.actions[&action].bound_output.is_none() {
                self.add_record(key_index, action, Some(0));
            }
        }
        self.use_output(recipe, action, 0);
        action
    }

    /// A checkpoint of all leaves, signed by exactly a majority of the current replicas.
    pub fn sign_checkpoint(&self) -> SignedCheckpoint {
        let origin = &self.charter.origin;
        let checkpoint = Checkpoint {
            origin: origin.clone(),
            size: self.frontier.size(),
            root: self.frontier.compute_root(),
        };
        let sign = |replica: &Replica| {
            let key = derive_key(&format!("replica-{}", replica.id));
            NoteSigner::new(origin, *key.expose_seed()).sign(&checkpoint.to_string())
        };
        let signatures = self.charter.replicas[..self.charter.get_majority()]
            .iter()
            .map(sign)
            .collect();
        SignedCheckpoint {
            checkpoint,
            signatures,
        }
    }

    /// Brings the evidence files in `mirror_directory` up to date.
    pub fn write_mirror(&self, mirror_directory: &Path) {
        let mut writer =
            EvidenceWriter::open(mirror_directory, &self.genesis).expect("a writable directory");
        writer
            .append_leaves(&self.leaves[writer.get_size() as usize..])
            .expect("valid leaves");
        writer
            .publish(self.sign_checkpoint())
            .expect("a valid checkpoint");
    }
}
