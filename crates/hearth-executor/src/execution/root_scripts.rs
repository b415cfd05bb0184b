//! Runs the scripts that compose a root.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context as _;
use hearth_blob::BlobError;
use hearth_core::{CommandJob, Format};
use hearth_sandbox::{Build, Console, HostError, Outcome, Target, run_build};
use parking_lot::Mutex;

use super::Execution;
use crate::derived::FileTimes;
use crate::layer_times::date_generated_entries;
use crate::resolve::{ResolvedBuild, RootLayer};
use crate::root::{ComposedRoot, create_unpacked_layer, reduce_changes_to_layer, reduce_to_layer};
use crate::{DerivedTrees, OutputTrees, TemporaryTree};

/// The number of inputs that one run unpacks at once. It equals the processors of a root script.
const UNPACK_THREAD_COUNT: usize = 4;

/// The inner error is the log of a script that failed.
type ScriptResult<T> = anyhow::Result<Result<T, Vec<u8>>>;

impl Execution<'_> {
    /// Runs the root scripts whose results are not cached.
    pub(super) fn compose_root(
        &self,
        build: &ResolvedBuild,
        job: &CommandJob,
    ) -> ScriptResult<ComposedRoot> {
        let mut root = self.plan.find_cached_root(build).unwrap_or_default();
        for layer in &build.root_layers[root.script_count..] {
            let unpacked_inputs = match self.unpack_inputs(build, job, layer)? {
                Ok(trees) => trees,
                Err(log) => return Ok(Err(log)),
            };
            root.add_unpacked_inputs(unpacked_inputs)?;
            let layer_key = self.plan.copies.compute_layer_key(layer);
            let key =
                root.compute_next_key(layer_key.context("a local input of the root is not built")?);
            let run_script = || {
                self.run_layer(build, job, layer, &root, |build| {
                    self.run_root_script(build, &root)
                })
            };
            let file_times = if layer.profile.get_features().keeps_layer_file_times {
                FileTimes::Kept
            } else {
                FileTimes::Reset
            };
            let cancel = self.options.cancel;
            let result = self
                .cache
                .find_or_insert(key, file_times, cancel, run_script)?;
            self.cache.enforce_limit()?;
            match result {
                Ok(trees) => root.add_layer(trees),
                Err(log) => return Ok(Err(log)),
            }
            root.check_size(self.cache.max_root_bytes)?;
        }
        Ok(Ok(root))
    }

    /// Returns the tree of each of [`RootLayer::unpacked_inputs`], or the log of the first that fails.
    fn unpack_inputs(
        &self,
        build: &ResolvedBuild,
        job: &CommandJob,
        layer: &RootLayer,
    ) -> ScriptResult<Vec<DerivedTrees>> {
        let execution = Execution {
            failure_directory: None,
            ..*self
        };
        let run_script = |build: Build<'_>| {
            let build = Build {
                target: Target::LayerTree,
                console: Console::Capture,
                ..build
            };
            let result = execution.run_command(&build, create_unpacked_layer)?;
            Ok(result.map(|(trees, _)| trees))
        };
        let inputs = &layer.unpacked_inputs;
        let next_index = AtomicUsize::new(0);
        let results = Mutex::new(BTreeMap::new());
        let run_worker = || {
            let mut indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed));
            while let Some(index) = indexes.next().filter(|index| *index < inputs.len()) {
                let input = &inputs[index];
                let unpack_input =
                    || self.run_layer(build, job, input, &ComposedRoot::default(), run_script);
                let cancel = self.options.cancel;
                let result =
                    self.cache
                        .find_or_insert(input.key, FileTimes::Kept, cancel, unpack_input);
                if !matches!(result, Ok(Ok(_))) {
                    next_index.store(inputs.len(), Relaxed);
                }
                results.lock().insert(index, result);
            }
        };
        std::thread::scope(|scope| {
            for _ in 1..inputs.len().min(UNPACK_THREAD_COUNT) {
                // Fewer threads only take longer.
                let _ = std::thread::Builder::new().spawn_scoped(scope, run_worker);
            }
            run_worker();
        });
        results.into_inner().into_values().collect()
    }

    /// Mounts the inputs of `layer` in `root`, and passes the build of its script to `run_script`.
    fn run_layer(
        &self,
        build: &ResolvedBuild,
        job: &CommandJob,
        layer: &RootLayer,
        root: &ComposedRoot,
        run_script: impl FnOnce(Build<'_>) -> ScriptResult<OutputTrees>,
    ) -> ScriptResult<OutputTrees> {
        let mut mounted = self.mount_packages(&layer.mounts)?;
        mounted.replace_root(job, root);
        let build = Build {
            target: Target::Root,
            outputs: &BTreeMap::new(),
            script: &layer.script,
            environment: &BTreeMap::new(),
            root: job.root.as_str(),
            profile: &layer.profile,
            format: build.sandbox_format,
            inputs: &mounted.inputs,
            sources: &[],
            scratch_directory: &TemporaryTree::new(&self.cache.scratch_directory),
            limits: self.options.limits,
            cancel: self.options.cancel,
            console: self.get_background_console(),
        };
        let result = mounted.run_verified(|| run_script(build))?;
        if let Ok(trees) = &result
            && layer.profile.get_features().keeps_layer_file_times
        {
            for (_, _, tree) in &trees.0 {
                date_generated_entries(tree, &root.list_trees())?;
            }
        }
        Ok(result)
    }

    /// Tries an overlay on `root`, which needs no copy. What that cannot represent runs again on a copy,
    /// and so does a failure, so the result is the same whether or not the host supports the overlay.
    fn run_root_script(&self, build: Build<'_>, root: &ComposedRoot) -> ScriptResult<OutputTrees> {
        // Every layer of format 2 is a complete copy.
        let root = match build.format {
            Format::V1 | Format::V2 => &ComposedRoot::default(),
            Format::V3 => root,
        };
        // The second run prints only what the first has not.
        let position = AtomicUsize::new(0);
        let printed_bytes = AtomicUsize::new(0);
        let print_new_bytes = |bytes: &[u8]| {
            let start = position.fetch_add(bytes.len(), Relaxed);
            let end = printed_bytes.fetch_max(start + bytes.len(), Relaxed);
            if let (Console::Stream(on_log), Some(bytes)) =
                (build.console, bytes.get(end - start..))
            {
                on_log(bytes);
            }
        };
        let console = Console::Stream(&print_new_bytes);
        if !root.layers.is_empty() {
            let target = Target::RootChanges;
            match run_build(&Build {
                target,
                console,
                ..build
            }) {
                Ok(Outcome::Success {
                    output_directory, ..
                }) => match reduce_changes_to_layer(self.take_tree(&output_directory)?, root) {
                    Ok(Some(trees)) => return Ok(Ok(trees)),
                    Ok(None) | Err(BlobError::Unarchivable { .. }) => {}
                    Err(error) => return Err(error.into()),
                },
                Ok(Outcome::Failure { .. }) | Err(HostError::Unsupported(_)) => {}
                Err(error) => return Err(error.into()),
            }
            position.store(0, Relaxed);
        }
        let result = self.run_command(&Build { console, ..build }, |tree| {
            reduce_to_layer(tree, root)
        })?;
        Ok(result.map(|(trees, _)| trees))
    }
}
