//! Real log replicas and mirrors that hold the benchmark's packages with their evidence.
//!
//! This process holds the keys of the scheduler and of every operator. It builds nothing: it signs
//! the known outputs, in the order of the log's real draws.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_api::log::{MAX_APPEND_LENGTH, Rejection};
use hearth_api::mirror::HAS_BLOBS_PATH;
use hearth_api::status::StatusClient;
use hearth_collection::{Collection, PublishOptions};
use hearth_core::{
    ActionId, BlobRef, ClosureId, Content, DerivationId, DrawPolicy, Format, OperatorId,
    OutputName, OutputRef, Platform, PublicKey, Record, Schedule, SecretKey, Seed, Signed,
    Submission, resolve_action,
};
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::HttpClient;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_transfer::{UploadAuthorization, Uploader};
use hearth_verify::DrawRule;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::closure::Package;
use crate::behaviour::hash_to_fraction;
use crate::network::{
    CHANNEL, MAX_SCHEDULE_LENGTH, create_devnet_options, create_operator, create_publisher,
    draw_seed, sign_output, wait_until_applied,
};

/// The share of drawn operators that answer.
const ANSWER_PROBABILITY: f64 = 0.9;
/// Builder keys for each operator: 2,400 machines with 400 operators.
const KEYS_PER_OPERATOR: usize = 6;
const MAX_CONCURRENT_UPLOADS: usize = 12;
const SETUP_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Network {
    pub(super) devnet: Devnet,
    /// The root key of the operator whose variant of the disputed package is stored.
    pub(super) waiver_key: PublicKey,
}

pub(crate) struct Witnesses {
    pub(crate) devnet: Devnet,
    http: HttpClient,
    scheduler_key: SecretKey,
    /// Both are indexed by operator id.
    root_keys: Vec<PublicKey>,
    builder_keys: Vec<Vec<SecretKey>>,
    rule: DrawRule,
    built_actions: Mutex<HashSet<ActionId>>,
}

struct PackageAction<'a> {
    package: &'a Package,
    id: ActionId,
    derivation: DerivationId,
    closure: ClosureId,
    /// The length of the longest chain of dependencies below the package.
    depth: usize,
}

/// `packages` is in topological order.
fn resolve_packages(packages: &[Package]) -> Result<Vec<PackageAction<'_>>> {
    let mut indexes = HashMap::<_, usize>::new();
    let mut actions = Vec::<PackageAction>::new();
    for package in packages {
        let recipe = &package.recipe;
        let find_input = |input: &OutputRef| Some(&actions[*indexes.get(&input.package)?]);
        let (id, spec) = resolve_action(recipe.compute_id(), recipe, |input| {
            Some(find_input(input)?.closure)
        })
        .with_context(|| format!("a dependency of {} does not precede it", recipe.name))?;
        let inputs = recipe.dependencies.keys().filter_map(find_input);
        let content = if package.is_disputed() {
            Content::Local(id)
        } else {
            Content::Blob(package.blob)
        };
        actions.push(PackageAction {
            package,
            id,
            derivation: DerivationId::new(
                &spec.recipe,
                &Vec::from_iter(inputs.clone().map(|input| input.derivation)),
            ),
            closure: spec
                .create_closure(recipe, OutputName::get_default(), content)
                .compute_id(),
            depth: inputs.map(|input| input.depth + 1).max().unwrap_or(0),
        });
        indexes.insert(&recipe.name, actions.len() - 1);
    }
    Ok(actions)
}

/// Starts the network, and returns once every mirror serves all of `packages`.
pub(super) async fn start_network(
    directory: &Path,
    packages: &[Package],
    operator_count: usize,
    mirror_count: usize,
) -> Result<Network> {
    let witnesses = Witnesses::start(directory, operator_count, mirror_count).await?;
    let waiver_operator = witnesses.publish_packages(packages).await?;
    witnesses.wait_for_mirrors(packages).await?;
    Ok(Network {
        waiver_key: witnesses.root_keys[waiver_operator.0 as usize],
        devnet: witnesses.devnet,
    })
}

impl Witnesses {
    /// Starts an empty network.
    pub(crate) async fn start(
        directory: &Path,
        operator_count: usize,
        mirror_count: usize,
    ) -> Result<Self> {
        let mut devnet = Devnet::create(DevnetOptions {
            mirror_count,
            ..create_devnet_options(directory)?
        })?;
        let scheduler = devnet.nodes.remove(devnet.list_indexes(Role::Scheduler)[0]);
        let scheduler_key = hearth_io::key_file::read_key_file(&scheduler.get_key_path())?;
        devnet.start().await?;
        let generate_keys = |_| {
            (0..KEYS_PER_OPERATOR)
                .map(|_| SecretKey::generate())
                .collect()
        };
        let builder_keys: Vec<Vec<_>> = (0..operator_count).map(generate_keys).collect();
        let operators = builder_keys
            .iter()
            .enumerate()
            .map(|(index, keys)| create_operator(&format!("operator-{index}"), keys))
            .collect::<Result<Vec<_>>>()?;
        let roster = devnet.admit_operators(&operators).await?;
        let rule = DrawRule::new(
            roster.get_weights(&Platform::get_host()),
            &devnet.genesis.to_single_seed(DrawPolicy::DEFAULT),
            Format::LATEST,
        );
        let http = hearth_io::build_client(&Default::default())?;
        let root_keys = operators
            .iter()
            .map(|operator| operator.root_key.public_key())
            .collect();
        Ok(Self {
            devnet,
            http,
            scheduler_key,
            root_keys,
            builder_keys,
            rule,
            built_actions: Mutex::default(),
        })
    }

    /// Returns the operator whose variant of the disputed package is stored.
    pub(crate) async fn publish_packages(&self, packages: &[Package]) -> Result<OperatorId> {
        self.publish_release(packages, CHANNEL).await?;
        let operator = self.build_packages(packages).await?;
        operator.context("no package is disputed")
    }

    pub(crate) async fn publish_release(&self, packages: &[Package], channel: &str) -> Result<()> {
        let leaves = packages
            .iter()
            .map(|each| hearth_core::Package::from(each.recipe.clone()));
        create_publisher(&self.devnet, &self.http)
            .publish_collection(
                &Collection::from_packages(leaves)?,
                &PublishOptions::new(channel.parse()?),
            )
            .await?;
        let genesis = &self.devnet.genesis;
        let status = StatusClient::new(self.http.clone(), genesis, genesis);
        wait_until_applied(&status, &channel.parse()?).await
    }

    /// Binds and uploads the published `packages` that no earlier call did. If one of those is disputed,
    /// returns the operator whose variant is stored.
    pub(crate) async fn build_packages(&self, packages: &[Package]) -> Result<Option<OperatorId>> {
        // The replicas schedule an action only once its inputs are bound.
        let mut actions = resolve_packages(packages)?;
        actions.retain(|action| self.built_actions.lock().insert(action.id));
        actions.sort_by_key(|action| action.depth);
        let levels = actions.chunk_by(|left, right| left.depth == right.depth);
        let mut first_operators = Vec::new();
        for batch in levels.flat_map(|level| level.chunks(MAX_SCHEDULE_LENGTH)) {
            first_operators.extend(self.bind_actions(batch).await?);
        }

        let uploader = &Uploader::new(self.http.clone(), &self.devnet.genesis, str::to_owned);
        let upload_output = async |(action, operator): (&PackageAction<'_>, &OperatorId)| {
            let key = &self.builder_keys[operator.0 as usize][0];
            let output = action.package.output.clone();
            let authorization =
                UploadAuthorization::sign(&self.devnet.network, key, action.package.blob);
            let content = tokio::task::spawn_blocking(move || output.read_content()).await??;
            anyhow::Ok(
                uploader
                    .upload_to_mirror(&authorization, content, None)
                    .await?,
            )
        };
        let uploads =
            futures::stream::iter(actions.iter().zip(&first_operators)).map(upload_output);
        uploads
            .buffer_unordered(MAX_CONCURRENT_UPLOADS)
            .try_collect::<()>()
            .await?;
        let disputed_index = actions
            .iter()
            .position(|action| action.package.is_disputed());
        Ok(disputed_index.map(|index| first_operators[index]))
    }

    /// Schedules `actions` and appends their records. Returns the first operator of each.
    async fn bind_actions(&self, actions: &[PackageAction<'_>]) -> Result<Vec<OperatorId>> {
        let schedule = Schedule {
            actions: actions
                .iter()
                .map(|action| (action.derivation, action.id))
                .collect(),
            ..Schedule::default()
        };
        let seed = draw_seed(
            &self.devnet.log,
            Signed::new(&self.devnet.network, &self.scheduler_key, schedule),
        )
        .await?;
        let records: Vec<_> = actions
            .par_iter()
            .map(|action| self.sign_records(action.package, action.id, &seed))
            .collect();
        let first_operators = records.iter().map(|records| records[0].0).collect();
        let submissions = records
            .into_iter()
            .flatten()
            .map(|(_, record)| Submission::Record(record));
        self.append_all(submissions.collect()).await?;
        Ok(first_operators)
    }

    /// Signs records in draw order until the draw rule passes. For the disputed package, every
    /// operator answers, and all but the first report an output of their own.
    fn sign_records(
        &self,
        package: &Package,
        action: ActionId,
        seed: &Seed,
    ) -> Vec<(OperatorId, Signed<Record>)> {
        let is_disputed = package.is_disputed();
        // A small roster has no operator to spare.
        let may_skip = !is_disputed && self.builder_keys.len() >= 100;
        let mut records = Vec::new();
        let judge = self.rule.create_judge(*seed, action);
        for operator in self.rule.draw(seed, &action) {
            let key_bytes = [&action.0[..], &operator.0.to_le_bytes()].concat();
            let is_answering =
                !may_skip || hash_to_fraction("answer", &key_bytes) < ANSWER_PROBABILITY;
            if is_answering {
                let output = if is_disputed && !records.is_empty() {
                    BlobRef::from_nar(&key_bytes)
                } else {
                    package.blob
                };
                let key_index =
                    (hash_to_fraction("key", &key_bytes) * KEYS_PER_OPERATOR as f64) as usize;
                let key = &self.builder_keys[operator.0 as usize][key_index % KEYS_PER_OPERATOR];
                records.push((
                    operator,
                    sign_output(&self.devnet.network, key, action, output),
                ));
            }
            let passes_without = |excluded: Option<OperatorId>| {
                let operators = records.iter().map(|(operator, _)| *operator);
                judge
                    .check_vouchers(operators.filter(|each| Some(*each) != excluded))
                    .is_some()
            };
            let is_proved = |(operator, _): &(OperatorId, _)| passes_without(Some(*operator));
            if passes_without(None) && (!is_disputed || records.iter().all(is_proved)) {
                break;
            }
        }
        records
    }

    async fn append_all(&self, mut submissions: Vec<Submission>) -> Result<()> {
        let deadline = Instant::now() + SETUP_TIMEOUT;
        loop {
            let mut limited = Vec::new();
            for batch in submissions.chunks(MAX_APPEND_LENGTH) {
                for (submission, result) in
                    batch.iter().zip(self.devnet.log.append_batch(batch).await?)
                {
                    match result {
                        Err(Rejection::RateLimited) if Instant::now() < deadline => {
                            limited.push(submission.clone())
                        }
                        result => drop(result?),
                    }
                }
            }
            if limited.is_empty() {
                return Ok(());
            }
            submissions = limited;
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Waits until replication has ended, so that it does not run during a measurement.
    pub(crate) async fn wait_for_mirrors(&self, packages: &[Package]) -> Result<()> {
        let deadline = Instant::now() + SETUP_TIMEOUT;
        let log_size = self.devnet.log.fetch_state().await?.log_size;
        let urls = &self.devnet.genesis.services.mirror_urls;
        for (index, url) in urls.iter().enumerate() {
            let is_holder = |id: &_| {
                hearth_transfer::rank_mirrors(*id, urls)
                    .iter()
                    .take(hearth_transfer::COPY_COUNT)
                    .any(|each| *each == index)
            };
            let ids: Vec<_> = packages
                .iter()
                .map(|each| each.blob.id)
                .filter(is_holder)
                .collect();
            loop {
                let request = self
                    .http
                    .post([url, HAS_BLOBS_PATH].concat())
                    .body(encode(&ids));
                let flags: Vec<bool> = fetch_borsh(request, ids.len() + 16).await?;
                let served_size =
                    hearth_evidence::fetch_served_size(&self.http, url, log_size, RETRY_DELAY)
                        .await?;
                if served_size >= log_size && !flags.contains(&false) {
                    break;
                }
                ensure!(
                    Instant::now() < deadline,
                    "mirror {url} is incomplete after {SETUP_TIMEOUT:?}"
                );
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }
}
