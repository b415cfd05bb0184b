//! The executor of a real builder, for every kind of job.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{Job, Outcome, SyntheticJob};

use crate::command::CommandRunner;
use crate::synthetic::{MAX_OUTPUT_BYTES, choose_variant, create_output};
use crate::{Executor, Product, Run, RunError};

pub(crate) struct HostExecutor {
    pub(crate) commands: Arc<CommandRunner>,
}

impl Executor for HostExecutor {
    async fn execute(&self, run: &Run) -> Result<Product, RunError> {
        match &run.assignment.recipe.job {
            Job::Command(job) => self.commands.clone().run_command(run, job.clone()).await,
            Job::Synthetic(job) => run_synthetic_job(run, job.clone()).await,
            Job::Import(source) => {
                run.builder
                    .fetcher
                    .fetch_to_writer(*source, std::io::sink())
                    .await?;
                // The log holds every source, and mirrors copy it from there.
                Ok(Product {
                    outcome: Outcome::Success { output: *source },
                    content: None,
                })
            }
        }
    }
}

async fn run_synthetic_job(run: &Run, job: SyntheticJob) -> Result<Product, RunError> {
    if job.output_bytes > MAX_OUTPUT_BYTES {
        let error = anyhow::anyhow!(
            "output_bytes {} exceeds {MAX_OUTPUT_BYTES}",
            job.output_bytes
        );
        return Err(error.into());
    }
    run.verify_inputs().await?;
    let (action, cancel) = (run.action, run.cancel.clone());
    run_blocking(move || {
        let (started_at, duration) = (Instant::now(), Duration::from_millis(job.cpu_ms));
        while started_at.elapsed() < duration && !cancel.is_cancelled() {
            std::hint::black_box(blake3::hash(&[0; 16 << 10]));
        }
        let variant = choose_variant(
            job.nondeterminism_kind,
            f64::from(job.nondeterminism_ppm) / 1e6,
        );
        Product::from_nar(create_output(&action, job.output_bytes, variant))
    })
    .await
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, RunError> {
    tokio::task::spawn_blocking(function)
        .await
        .map_err(|error| RunError::Host(error.into()))
}
