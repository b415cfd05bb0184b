//! The operators of a fault run: real builders in this process, around scripted executors.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use hearth_api::UrlOverrides;
use hearth_builder::{BuildResult, Executor, Run, RunError};
use hearth_core::{ActionId, BlobRef, Charter, OutputName, SecretKey};
use hearth_devnet::DevnetOperator;
use hearth_executor::synthetic::CANONICAL_VARIANT;
use hearth_io::CancellationToken;
use hearth_transfer::Destination;
use parking_lot::Mutex;
use tokio_util::sync::DropGuard;

use super::truth::{PackageKind, Truth, create_nar};
use crate::network::{create_builder, create_operator};

pub(super) const FORGED_VARIANT: u64 = 2;
const SLOT_COUNT: u32 = 8;
const MAX_KEPT_OUTPUT_BYTES: u64 = 32 << 20;
const COLLUDER_KEY_COUNT: usize = 4;
const BUILD_MS: std::ops::Range<u64> = 10..80;
/// The runs of a hanging package that finish before the others start to hang.
const FINISHING_RUN_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Script {
    Honest,
    /// Forges every output. There are fewer colluders than the threshold, but they hold more keys.
    Collude,
    Stall,
    Withhold,
}

const SCRIPTS: [Script; 9] = {
    use Script::*;
    [
        Honest, Honest, Honest, Honest, Honest, Collude, Collude, Stall, Withhold,
    ]
};
pub const OPERATOR_COUNT: usize = SCRIPTS.len();
/// One operator in this many loses its inputs before each run, so it always needs a mirror.
const CACHELESS_OPERATOR_INTERVAL: usize = 2;
const MISBEHAVIOR_PROBABILITY: f64 = 0.3;

#[derive(Clone)]
struct ScriptedExecutor {
    /// The blobs that this machine has fetched or built since it started.
    held_blobs: Arc<Mutex<HashSet<BlobRef>>>,
    operator: usize,
    truth: Arc<Truth>,
    /// The operators that have started each hanging action.
    attempts: Arc<Mutex<HashMap<ActionId, HashSet<usize>>>>,
}

impl Executor for ScriptedExecutor {
    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        let kind = self
            .truth
            .actions
            .get(&run.action)
            .map_or(PackageKind::Ordinary, |package| package.kind);
        let create_build_result = |variant| {
            let nar = create_nar(&run.assignment.task.build.recipe, &run.action, variant);
            BuildResult::from_nars([(OutputName::get_default().clone(), nar)])
        };
        let script = SCRIPTS[self.operator];
        let is_misbehaving = rand::random_bool(MISBEHAVIOR_PROBABILITY);
        if script == Script::Collude {
            return Ok(create_build_result(FORGED_VARIANT));
        }
        let is_hanging = kind == PackageKind::Hanging && {
            let mut attempts = self.attempts.lock();
            let operators = attempts.entry(run.action).or_default();
            operators.insert(self.operator) && operators.len() > FINISHING_RUN_COUNT
        };
        if is_hanging || (script == Script::Stall && is_misbehaving) {
            return std::future::pending().await;
        }
        if self.operator.is_multiple_of(CACHELESS_OPERATOR_INTERVAL) {
            self.held_blobs.lock().clear();
        }
        let mut inputs: Vec<_> = run.assignment.task.list_input_blobs().collect();
        inputs.retain(|blob| !self.held_blobs.lock().contains(blob));
        let jobs = inputs
            .iter()
            .map(|&blob| (blob, Destination::Discard))
            .collect();
        run.run_fetch_phase(run.get_fetcher().fallback.fetch_many(jobs, |_| {}))
            .await?;
        self.held_blobs.lock().extend(inputs);
        tokio::time::sleep(Duration::from_millis(rand::random_range(BUILD_MS))).await;
        let variant = match kind {
            PackageKind::Nondeterministic => rand::random_range(FORGED_VARIANT + 1..u64::MAX),
            _ => CANONICAL_VARIANT,
        };
        let mut build_result = create_build_result(variant);
        self.held_blobs
            .lock()
            .extend(build_result.outcome.list_blobs());
        if script == Script::Withhold && is_misbehaving {
            build_result.contents.clear();
        }
        Ok(build_result)
    }
}

pub struct Fleet {
    genesis: Arc<Charter>,
    url_overrides: UrlOverrides,
    /// Each operator's builder keys. Its machine uses the first.
    keys: Vec<Vec<SecretKey>>,
    executors: Vec<ScriptedExecutor>,
    running: Mutex<HashMap<usize, DropGuard>>,
}

impl Fleet {
    pub fn new(genesis: &Charter, url_overrides: UrlOverrides, truth: &Arc<Truth>) -> Self {
        let create_keys = |script| {
            let key_count = if script == Script::Collude {
                COLLUDER_KEY_COUNT
            } else {
                1
            };
            (0..key_count).map(|_| SecretKey::generate()).collect()
        };
        let attempts = Arc::default();
        let create_executor = |operator| ScriptedExecutor {
            held_blobs: Arc::default(),
            operator,
            truth: truth.clone(),
            attempts: Arc::clone(&attempts),
        };
        Self {
            genesis: Arc::new(genesis.clone()),
            url_overrides,
            keys: SCRIPTS.map(create_keys).into(),
            executors: (0..OPERATOR_COUNT).map(create_executor).collect(),
            running: Mutex::default(),
        }
    }

    pub fn describe_operators(&self) -> Result<Vec<DevnetOperator>> {
        self.keys
            .iter()
            .enumerate()
            .map(|(index, keys)| create_operator(&format!("operator-{index}"), keys))
            .collect()
    }

    pub(super) fn list_colluder_keys(&self) -> Vec<SecretKey> {
        let colluders = self
            .keys
            .iter()
            .zip(SCRIPTS)
            .filter(|(_, script)| *script == Script::Collude);
        colluders.flat_map(|(keys, _)| keys.clone()).collect()
    }

    /// Returns the future that runs a new machine of `operator`.
    pub fn create_machine(
        &self,
        operator: usize,
    ) -> Result<BoxFuture<'static, std::io::Result<()>>> {
        let builder = create_builder(
            self.genesis.clone(),
            self.keys[operator][0].clone(),
            hearth_core::Platform::get_host(),
            SLOT_COUNT,
            self.url_overrides.clone(),
            None,
            MAX_KEPT_OUTPUT_BYTES,
        )?;
        let executor = Arc::new(ScriptedExecutor {
            held_blobs: Arc::default(),
            ..self.executors[operator].clone()
        });
        Ok(Box::pin(async move {
            builder.run(executor, CancellationToken::new()).await
        }))
    }

    /// Ends the machine abruptly. Its runs and unsent records are lost.
    pub(super) fn kill_machine(&self, operator: usize) {
        self.running.lock().remove(&operator);
    }

    pub(super) fn start_missing_machines(&self) -> Result<()> {
        let mut running = self.running.lock();
        for operator in 0..OPERATOR_COUNT {
            if running.contains_key(&operator) {
                continue;
            }
            let machine = self.create_machine(operator)?;
            let kill = CancellationToken::new();
            tokio::spawn(kill.clone().run_until_cancelled_owned(machine));
            running.insert(operator, kill.drop_guard());
        }
        Ok(())
    }
}
