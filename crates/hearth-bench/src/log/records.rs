//! The signed workload: 400 operators of uneven size answer the draws of fresh actions.

use anyhow::Result;
use hearth_api::LogClient;
use hearth_api::status::StatusClient;
use hearth_collection::{Collection, PublishOptions, Publisher};
use hearth_core::{
    ActionId, BlobId, BlobRef, Delegation, DrawPolicy, Format, MultiSigned, NetworkId, Operator,
    OperatorId, Package, Platform, Recipe, Record, Roster, RosterUpdate, Schedule, SecretKey, Seed,
    Signed, Submission, hash_in_domain,
};
use hearth_verify::DrawRule;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::cluster::{CHANNEL, Cluster, derive_key};
use crate::network::{MAX_SCHEDULE_LENGTH, draw_seed, sign_output, wait_until_applied};
use crate::recipes::{create_recipe, resolve_leaf_recipe};

const OPERATOR_COUNT: usize = 400;
const OUTPUT_BYTES: u64 = 60_000;
const MAX_WEIGHT: usize = 8;
/// Records for each action beyond those that its acceptance needs.
const SPARE_RECORD_COUNT: usize = 2;
/// Records are shuffled within this many, about one for each builder slot in flight.
const SHUFFLE_WINDOW: usize = 50_000;

pub(crate) struct RecordGenerator {
    log: LogClient,
    status: StatusClient,
    publisher: Publisher,
    seed: u64,
    network: NetworkId,
    rule: DrawRule,
    /// By operator. The largest has 200 keys and the median 3.
    builder_keys: Vec<Vec<SecretKey>>,
    pub action_count: u64,
}

fn create_action_recipe(index: u64) -> Result<Recipe> {
    create_recipe(&format!("action-{index}"), OUTPUT_BYTES)
}

impl RecordGenerator {
    pub(crate) async fn admit(cluster: &Cluster, seed: u64) -> Result<Self> {
        let network = cluster.genesis.compute_network_id();
        let mut update = RosterUpdate {
            previous: Roster::default().hash,
            changes: Default::default(),
        };
        let mut delegations = Vec::new();
        let mut builder_keys = Vec::new();
        for index in 0..OPERATOR_COUNT {
            let (operator, root_key) = (
                OperatorId(index as u32),
                derive_key(seed, "operator", index),
            );
            let key_count = (600 / (index + 3)) + 1;
            let keys: Vec<_> = (0..key_count)
                .map(|key_index| root_key.derive_key(&key_index.to_string()))
                .collect();
            let delegate = |key: &SecretKey| {
                Signed::new(
                    &network,
                    &root_key,
                    Delegation {
                        operator,
                        key: key.public_key(),
                    },
                )
            };
            delegations.extend(keys.iter().map(delegate).map(Submission::Delegation));
            let weights = [(Platform::get_host(), key_count.min(MAX_WEIGHT) as u32)].into();
            update.changes.insert(
                operator,
                Operator {
                    name: format!("o{index}").parse()?,
                    root_key: root_key.public_key(),
                    weights,
                },
            );
            builder_keys.push(keys);
        }
        let weights = Roster::default()
            .apply_update(&update)?
            .get_weights(&Platform::get_host());
        cluster
            .log
            .append(Submission::Roster(MultiSigned::new(
                &network,
                [&derive_key(seed, "curator", 0)],
                update,
            )))
            .await?;
        for result in cluster.log.append_batch(&delegations).await? {
            anyhow::ensure!(!result?.is_duplicate, "the replicas are not fresh");
        }
        let policy = cluster.genesis.to_single_seed(DrawPolicy::DEFAULT);
        let rule = DrawRule::new(weights, &policy, Format::LATEST);
        Ok(Self {
            log: cluster.log.clone(),
            status: StatusClient::new(
                hearth_io::build_client(&Default::default())?,
                &cluster.genesis,
                &cluster.genesis,
            ),
            publisher: cluster.create_publisher(seed)?,
            seed,
            network,
            rule,
            builder_keys,
            action_count: 0,
        })
    }

    pub(super) fn get_action(&self, index: u64) -> Result<ActionId> {
        Ok(resolve_leaf_recipe(&create_action_recipe(index)?).1)
    }

    /// Publishes the next `count` packages, and returns the schedules of their actions.
    pub(super) async fn create_schedules(&mut self, count: usize) -> Result<Vec<Signed<Schedule>>> {
        let recipes: Vec<_> = (self.action_count..)
            .take(count)
            .map(create_action_recipe)
            .collect::<Result<_>>()?;
        self.action_count += count as u64;
        let actions: Vec<_> = recipes.iter().map(resolve_leaf_recipe).collect();
        let collection = Collection::from_packages(recipes.into_iter().map(Package::from))?;
        self.publisher
            .publish_collection(&collection, &PublishOptions::new(CHANNEL.parse()?))
            .await?;
        wait_until_applied(&self.status, &CHANNEL.parse()?).await?;
        let key = derive_key(self.seed, "scheduler", 0);
        let sign_schedule = |actions: &[_]| {
            Signed::new(
                &self.network,
                &key,
                Schedule {
                    actions: actions.to_vec(),
                    ..Schedule::default()
                },
            )
        };
        Ok(actions
            .chunks(MAX_SCHEDULE_LENGTH)
            .map(sign_schedule)
            .collect())
    }

    /// Signs the records of the first operators of the draw: those that accept `action`, and
    /// at least `min_count`.
    pub(super) fn sign_records(
        &self,
        seed: &Seed,
        action: ActionId,
        min_count: usize,
    ) -> impl Iterator<Item = Signed<Record>> {
        let count = self
            .rule
            .count_passing_vouchers(self.rule.draw(seed, &action))
            .max(min_count);
        let output = BlobRef {
            id: BlobId(hash_in_domain("bench-log-output", &action)),
            size: OUTPUT_BYTES,
        };
        self.rule
            .draw(seed, &action)
            .take(count)
            .map(move |operator| {
                let keys = &self.builder_keys[operator.0 as usize];
                sign_output(
                    &self.network,
                    &keys[usize::from(action.0[0]) % keys.len()],
                    action,
                    output,
                )
            })
    }

    /// Schedules new actions and returns at least `record_count` records, which accept them all.
    pub(crate) async fn create_records(
        &mut self,
        record_count: usize,
    ) -> Result<Vec<Signed<Record>>> {
        let records_per_action = self.rule.quorum_size() as usize + SPARE_RECORD_COUNT;
        let mut draws = Vec::new();
        for schedule in self
            .create_schedules(record_count.div_ceil(records_per_action))
            .await?
        {
            let seed = draw_seed(&self.log, schedule.clone()).await?;
            draws.extend(
                schedule
                    .body
                    .actions
                    .iter()
                    .map(|(_, action)| (seed, *action)),
            );
        }
        let sign = |(seed, action): &(Seed, ActionId)| {
            self.sign_records(seed, *action, records_per_action)
                .collect::<Vec<_>>()
        };
        let mut records: Vec<_> =
            tokio::task::block_in_place(|| draws.par_iter().flat_map_iter(sign).collect());
        let mut random = rand::rngs::StdRng::seed_from_u64(self.seed ^ self.action_count);
        records
            .chunks_mut(SHUFFLE_WINDOW)
            .for_each(|window| window.shuffle(&mut random));
        Ok(records)
    }
}
