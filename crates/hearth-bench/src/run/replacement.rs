//! A workload's replacement on real processes: a check that clients accept, and installs during the rebuild.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_blob::hash_path;
use hearth_client::{ClientError, Directories, InstallOptions, Profile, Store};
use hearth_collection::{Collection, PublishOptions};
use hearth_core::{CommandJob, Content, Job, Package, SandboxProfile};
use hearth_transfer::{Fetcher, Source};
use hearth_verify::{CheckScope, ReplacementTrailer};

use super::driver::{Driver, convert_milliseconds, measure_ms};
use super::phases::CHECK_INTERVAL;
use super::submitter::BASE_CHANNEL;
use crate::recipes::get_recipe_mut;
use crate::replacement::{find_check, find_latest_fix, list_libraries, mark_runtime_dependents};
use crate::report::select_quantile;

/// The number of packages that are installed as soon as the check is.
const SAMPLE_SIZE: usize = 4;
const IDLE_REPETITION_COUNT: u32 = 5;
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// What `hearth publish` would add to one revision.
#[derive(Clone)]
pub(super) struct PreparedCheck {
    pub(super) index: usize,
    pub(super) package: Arc<Package>,
    pub(super) sources: Vec<hearth_collection::Source>,
    pub(super) trailer: ReplacementTrailer,
}

impl Driver {
    /// Makes the check of each revision a command that has the outputs of revision `base` as sources.
    pub(super) async fn prepare_checks(&self) -> Result<()> {
        let Some(index) = find_check(&self.workload) else {
            return Ok(());
        };
        let nodes = Source::list_nodes(&self.network.genesis, str::to_owned);
        let fetcher = Fetcher::new(hearth_io::build_client(&Default::default())?, nodes);
        for (revision_index, revision) in self.ground_truth.revisions.iter().enumerate().skip(1) {
            let libraries = list_libraries(&self.workload, revision);
            let packages = self.submitter.list_recipes(revision_index)?;
            let get_name = |index: usize| packages[index].recipe.name.clone();
            let mut scope = CheckScope {
                libraries: libraries.iter().copied().map(get_name).collect(),
                old_outputs: BTreeSet::new(),
            };
            let mut sources = Vec::new();
            for member in self.workload.compute_runtime_closure(&libraries) {
                if let Some(Content::Blob(blob)) = self.find_content(0, member) {
                    scope.old_outputs.insert((get_name(member).into(), blob));
                    sources.push(hearth_collection::Source::from_nar(
                        fetcher.fetch_nar(blob).await?,
                    ));
                }
            }
            let mut job = CommandJob {
                script: String::new(),
                environment: BTreeMap::new(),
                sources: BTreeMap::new(),
                root: scope
                    .libraries
                    .first()
                    .context("a revision changes no library of the check")?
                    .clone(),
                root_scripts: Vec::new(),
                profile: SandboxProfile::ISOLATED,
            };
            let mut package = packages[index].clone();
            let recipe = get_recipe_mut(&mut package);
            scope.add_to_job(&mut job, &mut recipe.dependencies);
            recipe.job = Job::Command(job);
            let check = PreparedCheck {
                index,
                package,
                sources,
                trailer: ReplacementTrailer::Bases(vec![1]),
            };
            self.submitter.set_check(revision_index, check);
        }
        Ok(())
    }

    /// Returns what the log has bound `package` of `revision` to.
    fn find_content(&self, revision: usize, package: usize) -> Option<Content> {
        let observations = self.observer.observations.lock();
        let action = observations.revisions[&revision].get_action(package)?;
        Some(observations.acceptances.get(&action)?.content)
    }

    /// Installs the highest packages that need the latest fix, once a mirror serves its check.
    pub(super) async fn install_fix_sample(&self, start: Instant) -> Result<()> {
        let workload = &self.workload;
        let Some((check, (libraries, published_ms))) =
            find_check(workload).zip(find_latest_fix(workload, &self.ground_truth))
        else {
            return Ok(());
        };
        let mut needs_library = vec![false; workload.packages.len()];
        libraries
            .iter()
            .for_each(|&library| needs_library[library] = true);
        mark_runtime_dependents(workload, &mut needs_library);
        let revision = &self.ground_truth.revisions[self.ground_truth.final_revision];
        let is_candidate = |&root: &usize| {
            needs_library[root]
                && !revision.renamed_packages.contains(&root)
                && self.observer.observations.lock().revisions[&0].is_installable(root)
        };
        let roots = Vec::from_iter(
            (0..workload.packages.len())
                .rev()
                .filter(is_candidate)
                .take(SAMPLE_SIZE),
        );
        while !super::installs::is_fetchable(self, self.ground_truth.final_revision, &[check]) {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let results = futures::future::join_all(
            roots
                .iter()
                .map(|&root| self.install_replaced_root(root, check)),
        )
        .await;
        let published_at =
            start + convert_milliseconds(self.ground_truth.get_change_start_ms() + published_ms);
        let times = results
            .iter()
            .flatten()
            .flatten()
            .map(|&time| measure_ms(published_at, time));
        let violations = results
            .iter()
            .filter_map(|result| Some(format!("{:#}", result.as_ref().err()?)));
        self.installer
            .record_fix_installs(times.collect(), violations);
        Ok(())
    }

    /// Repeats the latest fix's libraries and check as new actions, without a dependent, on the idle
    /// network. Returns the median time from publishing them until a mirror serves the check.
    pub(super) async fn measure_idle_fix_ms(&self) -> Result<Option<f64>> {
        let workload = &self.workload;
        let Some((check, (libraries, _))) =
            find_check(workload).zip(find_latest_fix(workload, &self.ground_truth))
        else {
            return Ok(None);
        };
        let mut packages = self
            .submitter
            .list_recipes(self.ground_truth.final_revision)?;
        let build_graph = workload.compute_build_graph(&[check]);
        let mut times = Vec::new();
        for retry in 1..=IDLE_REPETITION_COUNT {
            for &index in libraries.iter().chain([&check]) {
                get_recipe_mut(&mut packages[index]).retry = retry;
            }
            let revision = self.ground_truth.revisions.len() + retry as usize;
            self.observer
                .observations
                .lock()
                .observe_revision(revision, &packages);
            let collection = Collection::from_packages(
                build_graph.iter().map(|&index| packages[index].clone()),
            )?;
            let start = Instant::now();
            let options = PublishOptions::new(BASE_CHANNEL.parse()?);
            self.submitter
                .publish_with_retry(&collection, &options)
                .await?;
            let find_fetchable_time = || {
                let observations = self.observer.observations.lock();
                build_graph.iter().try_fold(start, |latest, &index| {
                    let action = observations.revisions[&revision].get_action(index)?;
                    Some(latest.max(observations.get_fetchable_time(&action)?))
                })
            };
            let end = loop {
                if let Some(time) = find_fetchable_time() {
                    break time;
                }
                ensure!(
                    start.elapsed() < IDLE_TIMEOUT,
                    "the idle network has not accepted the check after {IDLE_TIMEOUT:?}"
                );
                tokio::time::sleep(CHECK_INTERVAL).await;
            };
            times.push(measure_ms(start, end));
        }
        Ok(select_quantile(&mut times, 0.5))
    }

    /// Returns when `root` was installed, unless its rebuild came first. An error is a violation.
    async fn install_replaced_root(&self, root: usize, check: usize) -> Result<Option<Instant>> {
        let final_revision = self.ground_truth.final_revision;
        let name = &self.workload.packages[root].name;
        let directories =
            Directories::under(&self.installer.directory.join(format!("replaced-{root}")));
        let channel = self.ground_truth.revisions[final_revision]
            .channel
            .parse()?;
        let client = self
            .installer
            .open_client(&self.network.genesis, &directories, channel)?;
        let options = InstallOptions::new([name.parse::<hearth_core::PackageName>()?]);
        let report = match client.install(&options, Arc::new(())).await {
            // The rebuild has a local output.
            Err(ClientError::NoConsent(_)) => return Ok(None),
            result => result.with_context(|| {
                format!("P5: package {name} has an accepted replacement, but failed")
            })?,
        };
        let installed_at = Instant::now();
        if report.packages[0].replacement.is_none() {
            return Ok(None);
        }
        self.check_replaced_closure(&directories, root, check)
            .with_context(|| format!("P1: the replaced closure of {name}"))?;
        Ok(Some(installed_at))
    }

    /// Checks that the profile has the final revision's accepted build of each package that the
    /// libraries need at run time, and that of revision `base` for the rest of the closure of `root`.
    fn check_replaced_closure(
        &self,
        directories: &Directories,
        root: usize,
        check: usize,
    ) -> Result<()> {
        let workload = &self.workload;
        let final_revision = self.ground_truth.final_revision;
        ensure!(
            matches!(
                self.find_content(final_revision, check),
                Some(Content::Blob(_))
            ),
            "its check is not accepted"
        );
        let manifest = Profile::new(directories, &Default::default())
            .read_current()?
            .manifest;
        let replaced_set = workload.compute_runtime_closure(&workload.dependencies[check]);
        let mut indexes = Vec::new();
        for package in manifest.packages.values() {
            let name = &package.name;
            let index = workload.find_package(name.as_str())?;
            let revision = if replaced_set.contains(&index) {
                final_revision
            } else {
                0
            };
            let blob = package
                .output
                .with_context(|| format!("package {name} has no files"))?;
            ensure!(
                self.find_content(revision, index) == Some(Content::Blob(blob)),
                "package {name} is not the accepted build of revision {revision}"
            );
            let path = Store::new(&directories.data).get_path(blob.id);
            ensure!(
                hash_path(&path)? == blob,
                "the installed bytes of package {name} are wrong"
            );
            indexes.push(index);
        }
        indexes.sort_unstable();
        ensure!(
            indexes == workload.compute_runtime_closure(&[root]),
            "it does not have one build of each package of the closure"
        );
        Ok(())
    }
}
