//! The scripted [`Executor`]: true durations, speeds, nondeterminism and misbehavior around the
//! real builder. A build sleeps, to stand for another machine's CPU.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_builder::synthetic::create_output;
use hearth_builder::{Executor, InputCache, Product, Run, RunError};
use hearth_core::ActionId;
use hearth_fetch::run_blocking;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::script::{CostTable, DriverState};
use crate::behaviour::{OutputVariant, RunScript, choose_run_script, sample_work_ms};
use crate::workload::{Behaviour, strip_rename_suffix};

/// A forgery does not depend on the package, so colluders can sign it from the action id alone.
const FORGED_OUTPUT_BYTES: u64 = 64;

/// Returns the NAR that `variant` gives for `action`.
pub(crate) fn create_variant_nar(
    action: &ActionId,
    output_bytes: u64,
    variant: OutputVariant,
) -> Vec<u8> {
    let is_forged = variant == OutputVariant::Forged;
    let output_bytes = if is_forged {
        FORGED_OUTPUT_BYTES
    } else {
        output_bytes
    };
    create_output(action, output_bytes, variant.to_nonce())
}

/// What the machines of one host share.
pub(super) struct HostContext {
    pub(super) costs: CostTable,
    pub(super) setup_time_factor: f64,
    pub(super) state: watch::Receiver<DriverState>,
    /// Runs that started after setup and are not reported yet.
    pub(super) started_runs: Mutex<Vec<(ActionId, Instant)>>,
    /// Those of them that finished, each with its machine's index.
    pub(super) finished_builds: Mutex<Vec<(ActionId, u32, Range<Instant>)>>,
}

pub(super) struct ScriptedExecutor {
    pub(super) host: Arc<HostContext>,
    pub(super) machine_index: u32,
    pub(super) behaviour: Behaviour,
    pub(super) speed: f64,
    pub(super) cache: Arc<InputCache>,
}

impl Executor for ScriptedExecutor {
    async fn execute(&self, run: &Run) -> Result<Product, RunError> {
        let (host, action) = (&self.host, run.action);
        let name = strip_rename_suffix(run.assignment.recipe.name.as_str());
        let package = host.costs[name].to_package(name);
        let (is_setup_complete, has_collusion_started) = {
            let state = host.state.borrow();
            (state.is_setup_complete, state.has_collusion_started)
        };
        let mut duration_ms =
            sample_work_ms(&package, !is_setup_complete, &mut rand::rng()) / self.speed;
        if is_setup_complete {
            host.started_runs.lock().push((action, Instant::now()));
        } else {
            duration_ms *= host.setup_time_factor;
        }
        let create_product =
            |variant| Product::from_nar(create_variant_nar(&action, package.output_bytes, variant));
        let build = async |variant| {
            let _pinned_inputs = self.cache.fetch_closure(run).await?;
            let cache = self.cache.clone();
            run_blocking(move || cache.evict_inputs()).await?;
            if duration_ms > 0.0 {
                let start = Instant::now();
                tokio::time::sleep(Duration::from_secs_f64(duration_ms / 1000.0)).await;
                if is_setup_complete {
                    let build = (action, self.machine_index, start..Instant::now());
                    host.finished_builds.lock().push(build);
                }
            }
            Ok::<_, RunError>(create_product(variant))
        };
        let script = choose_run_script(
            &self.behaviour,
            &package,
            &action.0,
            has_collusion_started,
            &mut rand::rng(),
        );
        match script {
            RunScript::Build(variant) => build(variant).await,
            RunScript::Forge => Ok(create_product(OutputVariant::Forged)),
            RunScript::Stall => std::future::pending().await,
            RunScript::ReportFailure => {
                Ok(Product::from_failure_log(b"scripted failure\n".to_vec()))
            }
            RunScript::Withhold(variant) => Ok(Product {
                content: None,
                ..build(variant).await?
            }),
            RunScript::Equivocate(first, second) => {
                run.publisher.publish(action, build(first).await?).await;
                Ok(create_product(second))
            }
        }
    }
}
