//! A network's keys and signed submissions, derived from fixed seeds.

pub(crate) mod cluster;

use std::sync::Arc;

use hearth_core::*;
use hearth_log::{
    Operation, ReplicaKeys, SeedInput, SeedProposal, VerifiedShare, describe_replica,
};

pub(crate) fn create_key(role: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(hash_in_domain("test-key", &(role, index)))
}

pub(crate) fn get_platform() -> Platform {
    "x86_64-linux".parse().unwrap()
}

pub(crate) fn get_channel() -> ChannelName {
    "stable".parse().unwrap()
}

/// The packages of the first release.
const PACKAGE_COUNT: u32 = 200;

fn create_digest(index: u32) -> v1::ActionDigest {
    v1::ActionDigest(hash_in_domain("test-action", &index))
}

pub(crate) fn get_v1_action(index: u32) -> ActionId {
    create_digest(index).compute_action_id(&get_platform())
}

fn create_synthetic_recipe(index: u32) -> Recipe {
    Recipe {
        job: Job::Synthetic(SyntheticJob::default()),
        ..create_recipe(&format!("package-{index}"), create_blob(0))
    }
}

pub(crate) fn get_action(index: u32) -> ActionId {
    let recipe = create_synthetic_recipe(index);
    resolve_action(recipe.compute_id(), &recipe, |_| None)
        .unwrap()
        .0
}

pub(crate) fn create_blob(index: u32) -> BlobRef {
    BlobRef::from_nar(&index.to_le_bytes())
}

pub(crate) fn create_success(index: u32) -> Outcome {
    Outcome::Success {
        outputs: create_blob(index).into(),
    }
}

pub(crate) fn create_recipe(name: &str, source: BlobRef) -> Recipe {
    Recipe {
        platform: get_platform(),
        ..Recipe::new(name.parse().unwrap(), "1", Job::Import(source))
    }
}

pub(crate) fn create_object(recipe: Recipe) -> Object {
    Object::Package(Arc::new(recipe.into()))
}

pub(crate) struct Network {
    pub genesis: Charter,
    pub id: NetworkId,
}

impl Network {
    /// Replica `i` has id `i` and the key `create_key("replica", i)`.
    pub(crate) fn new(replica_urls: &[String]) -> Self {
        let describe = |(index, url): (u32, &String)| {
            describe_replica(index.into(), url, &create_key("replica", index))
        };
        let genesis = Charter {
            origin: "example.org/log".into(),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [create_key("curator", 0).public_key()].into(),
            },
            channels: [(
                get_channel(),
                [create_key("publisher", 0).public_key()].into(),
            )]
            .into(),
            replicas: (0..).zip(replica_urls).map(describe).collect(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: vec![Scheduler {
                    url: "http://127.0.0.1:1".into(),
                    key: create_key("scheduler", 0).public_key(),
                }],
                target_policy: DrawPolicy::DEFAULT,
            },
        };
        Self {
            id: genesis.compute_network_id(),
            genesis,
        }
    }

    pub(crate) fn sign<T: Signable>(&self, role: &str, index: u32, body: T) -> Signed<T> {
        Signed::new(&self.id, &create_key(role, index), body)
    }

    /// [`Self::create_registry`], and a first release whose package `i` resolves to action `i`.
    pub(crate) fn create_setup(&self, operator_count: u32) -> Vec<Submission> {
        self.create_setup_with_packages(operator_count, PACKAGE_COUNT)
    }

    pub(crate) fn create_setup_with_packages(
        &self,
        operator_count: u32,
        package_count: u32,
    ) -> Vec<Submission> {
        let recipes = (0..package_count).map(create_synthetic_recipe);
        let (root, nodes) = build_trie(
            recipes
                .clone()
                .map(|recipe| Package::from(recipe).to_trie_leaf()),
        )
        .unwrap();
        let objects = recipes
            .map(create_object)
            .chain(nodes.into_iter().map(|(_, node)| Object::Node(node)));
        let mut submissions = self.create_registry(operator_count);
        let objects = Vec::from_iter(objects);
        let batches = objects.chunks(2 * PACKAGE_COUNT as usize + 100);
        submissions.extend(batches.map(|batch| self.create_objects(batch.to_vec())));
        submissions.push(self.create_release(1, root));
        submissions
    }

    /// Admits the operators, and delegates builder key `i` to operator `i`.
    pub(crate) fn create_registry(&self, operator_count: u32) -> Vec<Submission> {
        let create_operator = |index| {
            let name = format!("operator-{index}").parse().unwrap();
            let root_key = create_key("operator", index).public_key();
            (
                OperatorId(index),
                Operator {
                    name,
                    root_key,
                    weights: [(get_platform(), 1)].into(),
                },
            )
        };
        let update = RosterUpdate {
            previous: Roster::default().hash,
            changes: (0..operator_count).map(create_operator).collect(),
        };
        let roster = Submission::Roster(MultiSigned::new(
            &self.id,
            [&create_key("curator", 0)],
            update,
        ));
        [roster]
            .into_iter()
            .chain((0..operator_count).map(|index| self.create_delegation(index, index)))
            .collect()
    }

    pub(crate) fn create_delegation(&self, operator: u32, builder: u32) -> Submission {
        let body = Delegation {
            operator: OperatorId(operator),
            key: create_key("builder", builder).public_key(),
        };
        Submission::Delegation(self.sign("operator", operator, body))
    }

    pub(crate) fn create_revocation(&self, operator: u32, builder: u32) -> Submission {
        let body = Revocation {
            operator: OperatorId(operator),
            key: create_key("builder", builder).public_key(),
        };
        Submission::Revocation(self.sign("operator", operator, body))
    }

    pub(crate) fn create_schedule(&self, actions: impl IntoIterator<Item = u32>) -> Submission {
        let create_item = |index| {
            (
                DerivationId::new(&create_synthetic_recipe(index).compute_id(), &[]),
                get_action(index),
            )
        };
        let body = Schedule {
            actions: actions.into_iter().map(create_item).collect(),
            ..Schedule::default()
        };
        Submission::Schedule(self.sign("scheduler", 0, body))
    }

    pub(crate) fn create_v1_schedule(&self, actions: impl IntoIterator<Item = u32>) -> Submission {
        let body = v1::Schedule {
            platform: get_platform(),
            digests: actions.into_iter().map(create_digest).collect(),
        };
        Submission::ScheduleV1(self.sign("scheduler", 0, body))
    }

    pub(crate) fn create_record(&self, builder: u32, action: u32, outcome: Outcome) -> Submission {
        Submission::Record(self.sign(
            "builder",
            builder,
            Record::new(get_action(action), Level::Base, outcome),
        ))
    }

    pub(crate) fn create_v1_record(
        &self,
        builder: u32,
        action: u32,
        outcome: Outcome,
    ) -> Submission {
        let record = Record {
            format: Format::V1,
            ..Record::new(get_v1_action(action), Level::Base, outcome)
        };
        Submission::Record(self.sign("builder", builder, record))
    }

    pub(crate) fn create_objects(&self, objects: Vec<Object>) -> Submission {
        Submission::Objects(self.sign(
            "publisher",
            0,
            ObjectBatch {
                channel: get_channel(),
                objects,
            },
        ))
    }

    pub(crate) fn create_release(&self, sequence: u64, root: TrieLink) -> Submission {
        self.create_release_in((Format::LATEST, Some(TrustDomain(0))), sequence, root)
    }

    pub(crate) fn create_release_in(
        &self,
        (format, domain): (Format, Option<TrustDomain>),
        sequence: u64,
        root: TrieLink,
    ) -> Submission {
        let body = Release {
            format,
            domain,
            channel: get_channel(),
            sequence,
            expires_at: u64::MAX,
            root,
            supersedes_previous: true,
            reference_operator: None,
            message: String::new(),
        };
        Submission::Release(self.sign("publisher", 0, body))
    }

    pub(crate) fn create_seed(
        &self,
        schedule_index: u64,
        input: SeedInput,
        replica_ids: &[u32],
    ) -> Operation {
        let create_share = |id: &u32| {
            let proof = ReplicaKeys::derive(&create_key("replica", *id)).prove_share(&input);
            VerifiedShare::verify(
                &input,
                (*id).into(),
                self.genesis.replicas[*id as usize].vrf_key,
                proof,
            )
            .unwrap()
        };
        Operation::Seed(SeedProposal::combine(
            schedule_index,
            input,
            replica_ids.iter().map(create_share).collect(),
        ))
    }
}
