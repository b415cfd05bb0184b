//! Builds the outputs that do not reproduce, with the user's consent.
//!
//! `local/` in the data directory keeps this machine's one copy of each such action for as long as
//! a generation needs it. An install and all of its builds use one [`LocalCopies`], so variants
//! never mix.

mod plan;
mod run;
mod siblings;
mod variants;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use anyhow::Context as _;
use hearth_api::build_times::fetch_build_seconds;
use hearth_core::{ActionId, BlobRef, OutputName, PackageName};
use hearth_executor::{DerivedTrees, LocalCopies, LocalStore};
use hearth_transfer::run_blocking;
use hearth_verify::ClosurePackage;
use serde::Serialize;

use self::plan::{PlannedBuild, estimate_total_seconds, plan_builds};
pub(crate) use self::plan::{ProfileChange, get_content};
use self::siblings::replace_diverging_siblings;
pub(crate) use self::variants::is_variant;
use crate::lost_outputs::LossMonitor;
use crate::store::{StoreWriter, copy_verified_tree};
use crate::{Client, ClientError, LocalRun, Reporter, Store, TreeId};

/// What an install would build on this machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct LocalBuildPlan {
    /// Dependencies come first.
    pub builds: Vec<LocalBuildSummary>,
    /// The uncompressed size of the outputs, inputs and sources that this machine lacks.
    pub download_bytes: u64,
    pub expected_seconds: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct LocalBuildSummary {
    pub name: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    /// False if only another local build needs it.
    pub is_installed: bool,
    pub expected_seconds: u64,
}

/// The local builds of one transaction.
pub(crate) struct LocalBuilder<'a> {
    client: &'a Client,
    writer: Arc<StoreWriter>,
    reporter: &'a dyn Reporter,
    has_consent: bool,
    /// The builds that the user has confirmed, so that a retry does not ask again.
    confirmed_actions: BTreeSet<ActionId>,
    pub(crate) local_runs: BTreeMap<ActionId, LocalRun>,
}

/// The part of a plan that no earlier install has done.
struct MissingWork {
    builds: Vec<Arc<PlannedBuild>>,
    blobs: Vec<BlobRef>,
    /// The variants of the whole plan. Those of `builds` are not selected yet.
    copies: Arc<LocalCopies>,
}

/// The build that failed, and the cause.
type BuildFailure = (Arc<PlannedBuild>, anyhow::Error);

impl<'a> LocalBuilder<'a> {
    pub(crate) fn new(
        client: &'a Client,
        writer: Arc<StoreWriter>,
        reporter: &'a dyn Reporter,
        has_consent: bool,
    ) -> Self {
        Self {
            client,
            writer,
            reporter,
            has_consent,
            confirmed_actions: BTreeSet::new(),
            local_runs: BTreeMap::new(),
        }
    }

    /// Puts each local output of `closure` into the store, and sets its `output`.
    pub(crate) async fn build_outputs(
        &mut self,
        change: &ProfileChange<'_>,
        closure: &mut [ClosurePackage],
    ) -> Result<(), ClientError> {
        let graph = change.graph;
        let builds = plan_builds(change, closure);
        if builds.is_empty() {
            return Ok(());
        }
        let convert_failure = |failure| describe_failure(&builds, failure);
        let store = Store::new(&self.client.directories.data);
        let local_store = store.open_local_builds()?;
        let machine = hearth_sandbox::measure_machine(&store.get_directory())?;
        let planned = builds.clone();
        let (work, mut local_store) =
            run_blocking(move || (find_missing_work(&local_store, planned), local_store)).await;
        let work = work.map_err(convert_failure)?;
        if let Some(first) = work.builds.first() {
            let outputs = closure.iter().filter_map(|package| package.output);
            let inputs = work
                .blobs
                .iter()
                .copied()
                .filter(|blob| !local_store.get_tree_path(*blob).exists());
            let downloads = BTreeSet::from_iter(
                outputs
                    .chain(inputs)
                    .filter(|blob| !store.contains(blob.id)),
            );
            let schedulers = if self.client.settings.use_mirrors {
                &graph.charter.services.schedulers[..]
            } else {
                &[]
            };
            let recipes = Vec::from_iter(work.builds.iter().map(|each| &*each.task.build.recipe));
            let seconds = fetch_build_seconds(&self.client.http, schedulers, &recipes).await;
            self.confirm_plan(LocalBuildPlan {
                builds: work
                    .builds
                    .iter()
                    .zip(&seconds)
                    .map(|(build, &seconds)| summarize_build(build, seconds))
                    .collect(),
                download_bytes: downloads
                    .iter()
                    .fold(0, |sum, blob| blob.size.saturating_add(sum)),
                expected_seconds: estimate_total_seconds(&work.builds, &seconds, machine.cpu_count),
            })?;
            let blobs = work.blobs.clone();
            local_store =
                run_blocking(move || copy_installed_inputs(&store, local_store, &blobs)).await;
            let fetcher = self
                .client
                .create_fetcher(self.client.list_blob_sources(&graph.charter));
            let monitor = LossMonitor {
                client: self.client,
                charter: &graph.charter,
                release: Some((graph.release.channel.clone(), Some(graph.release.sequence))),
                outputs: graph
                    .packages
                    .iter()
                    .flat_map(|package| {
                        package
                            .outputs
                            .iter()
                            .filter_map(|each| package.action.zip(each.content?.get_blob()))
                    })
                    .collect(),
            };
            let download = local_store.fetch_trees(&fetcher, &work.blobs);
            let (result, loss_reasons) = monitor.watch_download(&fetcher, download).await;
            result.map_err(|error| {
                let blob = error
                    .downcast_ref::<hearth_transfer::FetchError>()
                    .map(|error| error.get_blob());
                let needs_blob = |build: &&Arc<PlannedBuild>| {
                    let sources = build.task.build.recipe.list_sources();
                    build
                        .task
                        .list_input_blobs()
                        .chain(sources)
                        .any(|each| Some(each) == blob)
                };
                let build = work.builds.iter().find(needs_blob).unwrap_or(first);
                match convert_failure((build.clone(), error)) {
                    ClientError::Download { package, source } => {
                        loss_reasons.create_error(package, source)
                    }
                    error => error,
                }
            })?;
        }
        let local_store = Arc::new(local_store);
        run::run_builds(
            &local_store,
            work.builds,
            &work.copies,
            machine,
            self.reporter,
        )
        .await
        .map_err(convert_failure)?;
        for build in builds
            .iter()
            .filter(|build| !build.installed_outputs.is_empty())
        {
            let result = self.install_build(change, &local_store, &work.copies, build, closure);
            let run = result
                .await
                .map_err(|error| convert_failure((build.clone(), error)))?;
            self.local_runs.insert(build.action, run);
        }
        Ok(())
    }

    /// Puts the outputs that `closure` takes from the finished `build` into the store.
    async fn install_build(
        &self,
        change: &ProfileChange<'_>,
        local_store: &Arc<LocalStore>,
        copies: &Arc<LocalCopies>,
        build: &PlannedBuild,
        closure: &mut [ClosurePackage],
    ) -> anyhow::Result<LocalRun> {
        let store = local_store.clone();
        let copies = copies.clone();
        let action = build.action;
        let copy = run_blocking(move || store.find_copy(action, &copies))
            .await?
            .context("its result was modified")?;
        let run = LocalRun {
            inputs: build.local_inputs.clone(),
            outputs: copy.outputs.clone(),
            required_outputs: Some(build.required_outputs.keys().cloned().collect()),
        };
        if let Err(error) = replace_diverging_siblings(change, build, &run.outputs, closure) {
            // A retry builds again, unless a generation may use this copy.
            let store = Store::new(&self.client.directories.data);
            let is_accepted = |name| {
                build
                    .installed_outputs
                    .get(name)
                    .is_some_and(|each| !each.is_local())
            };
            if run
                .outputs
                .iter()
                .all(|(name, blob)| is_accepted(name) || !store.contains(TreeId::Local(blob.id)))
            {
                let local_store = local_store.clone();
                run_blocking(move || local_store.remove_copy(copy)).await?;
            }
            return Err(error);
        }
        let mut names = Vec::new();
        for package in closure
            .iter_mut()
            .filter(|each| each.is_built_locally && each.action == action)
        {
            package.output = run.outputs.get(&package.output_name).copied();
            names.push(package.output_name.clone());
        }
        let writer = self.writer.clone();
        run_blocking(move || insert_outputs(&writer, &copy, &names)).await?;
        Ok(run)
    }

    fn confirm_plan(&mut self, plan: LocalBuildPlan) -> Result<(), ClientError> {
        let actions = BTreeSet::from_iter(plan.builds.iter().map(|build| build.action));
        if !actions.is_subset(&self.confirmed_actions) {
            self.reporter.report_local_plan(&plan);
            if !self.has_consent && !self.reporter.confirm_local_builds() {
                return Err(ClientError::NoConsent(plan));
            }
            self.confirmed_actions.extend(actions);
        }
        Ok(())
    }
}

fn summarize_build(build: &PlannedBuild, expected_seconds: u64) -> LocalBuildSummary {
    LocalBuildSummary {
        name: build.get_name().clone(),
        version: build.task.build.recipe.version.clone(),
        action: build.action,
        is_installed: !build.installed_outputs.is_empty(),
        expected_seconds,
    }
}

fn find_missing_work(
    store: &LocalStore,
    builds: Vec<Arc<PlannedBuild>>,
) -> Result<MissingWork, BuildFailure> {
    let mut missing_builds = Vec::new();
    let mut blobs = BTreeSet::new();
    let mut listed_actions = HashSet::new();
    let mut copies = LocalCopies::for_install();
    for build in &builds {
        copies
            .add_task(&build.task, &build.required_outputs)
            .map_err(|error| (build.clone(), error))?;
    }
    let copies = Arc::new(copies);
    for build in builds {
        let list_missing_blobs = || match store.find_copy(build.action, &copies)? {
            Some(_) => Ok(None),
            None => store
                .list_blobs(&build.task, &copies, &listed_actions)
                .map(Some),
        };
        if let Some(missing_blobs) = list_missing_blobs().map_err(|error| (build.clone(), error))? {
            blobs.extend(missing_blobs);
            listed_actions.insert(build.action);
            missing_builds.push(build);
        }
    }
    Ok(MissingWork {
        builds: missing_builds,
        blobs: Vec::from_iter(blobs),
        copies,
    })
}

/// A build observes modes and link counts, so it gets copies of the store's read-only trees.
fn copy_installed_inputs(store: &Store, local_store: LocalStore, blobs: &[BlobRef]) -> LocalStore {
    for blob in blobs.iter().filter(|blob| store.contains(blob.id)) {
        let content = hearth_transfer::Content::Path(store.get_path(blob.id));
        if let Err(error) = local_store.insert_content(*blob, &content) {
            tracing::warn!("output {} is fetched again: {error:#}", blob.id);
        }
    }
    local_store
}

fn insert_outputs(
    writer: &StoreWriter,
    copy: &DerivedTrees,
    names: &[OutputName],
) -> anyhow::Result<()> {
    for name in names {
        if let Some((blob, source)) = copy.outputs.get(name).zip(copy.get_path(name)) {
            writer.insert_tree(TreeId::Local(blob.id), |path| {
                copy_verified_tree(&source, path, blob.id)
            })?;
        }
    }
    Ok(())
}

/// Attributes a failure to an installed package that needs the build.
fn describe_failure(builds: &[Arc<PlannedBuild>], (failed, error): BuildFailure) -> ClientError {
    let needs_failed = |build: &&Arc<PlannedBuild>| {
        !build.installed_outputs.is_empty()
            && (build.action == failed.action || build.local_inputs.contains(&failed.action))
    };
    let package = builds
        .iter()
        .find(needs_failed)
        .unwrap_or(&failed)
        .get_name()
        .clone();
    match error.downcast() {
        Ok(source) => ClientError::Download { package, source },
        Err(error) => ClientError::LocalBuild {
            package,
            reason: format!("{error:#}"),
        },
    }
}
