//! Fetches the inputs of a command job, and runs it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hearth_core::{BlobRef, CommandJob, Outcome};
use hearth_fetch::run_blocking;
use hearth_io::remove_tree;
use hearth_sandbox::{Build, Console, Limits, Mount};

use crate::input_cache::{CachedInput, InputCache};
use crate::run::resolve_inputs;
use crate::sandbox::{CommandOutcome, choose_scratch_directory, run_command_build};
use crate::{Content, Product, Run, RunError};

/// The most inputs that one run downloads at once.
pub(crate) const FETCH_CONCURRENCY: usize = 8;

#[derive(Debug)]
pub(crate) struct CommandRunner {
    cache: InputCache,
    scratch_directory: PathBuf,
    limits: Limits,
}

impl CommandRunner {
    /// Deletes the scratch directories of an earlier process.
    pub(crate) fn open(
        data_directory: &Path,
        max_cache_bytes: u64,
        limits: Limits,
    ) -> std::io::Result<Self> {
        let scratch_directory = data_directory.join("scratch");
        remove_tree(&scratch_directory)?;
        fs_err::create_dir_all(&scratch_directory)?;
        let cache = InputCache::open(
            data_directory.join("inputs"),
            scratch_directory.clone(),
            max_cache_bytes,
        )?;
        Ok(Self {
            cache,
            scratch_directory,
            limits,
        })
    }

    /// Returns a mount for each blob, and the references that keep their trees in the cache.
    async fn fetch_mounts(
        &self,
        run: &Run,
        blobs: Vec<(String, BlobRef)>,
    ) -> Result<(Vec<Mount>, Vec<Arc<CachedInput>>), RunError> {
        let fetch_mount = async |(name, blob)| {
            let input = self.cache.fetch_input(&run.builder.fetcher, blob).await?;
            Ok((
                Mount {
                    name,
                    path: input.path.clone(),
                },
                input,
            ))
        };
        futures::stream::iter(blobs)
            .map(fetch_mount)
            .buffered(FETCH_CONCURRENCY)
            .try_collect()
            .await
    }

    pub(crate) async fn run_command(
        self: Arc<Self>,
        run: &Run,
        job: CommandJob,
    ) -> Result<Product, RunError> {
        if !run
            .builder
            .options
            .profiles
            .iter()
            .any(|profile| profile.supports(&job.profile))
        {
            return Err(RunError::InvalidAssignment(
                "this builder cannot run its sandbox profile",
            ));
        }
        let inputs = resolve_inputs(&run.assignment, true)?;
        let inputs = inputs
            .iter()
            .map(|(name, blob)| (name.to_string(), *blob))
            .collect();
        let sources = job
            .sources
            .iter()
            .map(|(name, blob)| (name.to_string(), *blob))
            .collect();
        let ((inputs, input_pins), (sources, source_pins)) = tokio::try_join!(
            self.fetch_mounts(run, inputs),
            self.fetch_mounts(run, sources)
        )?;
        let (name, cancel) = (run.assignment.recipe.name.clone(), run.cancel.clone());
        let scratch_directory = choose_scratch_directory(&self.scratch_directory);
        let build_and_clean_up = move || {
            let _pins = (input_pins, source_pins);
            self.cache.evict_inputs()?;
            run_command_build(&Build {
                name: name.as_str(),
                script: &job.script,
                environment: &job.environment,
                root: job.root.as_str(),
                profile: &job.profile,
                inputs: &inputs,
                sources: &sources,
                scratch_directory: &scratch_directory,
                limits: &self.limits,
                cancel: &cancel,
                console: Console::Capture,
            })
        };
        Ok(match run_blocking(build_and_clean_up).await? {
            CommandOutcome::Success { output, tree, log } => {
                run.publisher.start_uploading_log(run.action, log);
                Product {
                    outcome: Outcome::Success { output },
                    content: Some(Content::Path(tree.into_path())),
                }
            }
            CommandOutcome::Failure { log } => Product::from_failure_log(log),
        })
    }
}
