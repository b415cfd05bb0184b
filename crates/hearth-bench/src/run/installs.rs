//! Install events: real clients that download from the workload's scripted sources.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hearth_blob::hash_path;
use hearth_client::{Client, ClientError, Directories, InstallOptions, Settings, Store};
use hearth_core::{BlobRef, ChannelName, Charter, Content, OutputName, Platform};
use hearth_executor::synthetic::SyntheticInput;
use hearth_io::{SourceLocation, remove_tree};
use hearth_state::PackageStatus;
use hearth_transfer::run_blocking;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::driver::Driver;
use super::submitter::BASE_CHANNEL;
use crate::behaviour::OutputVariant;
use crate::outputs::create_package_nars;
use crate::report::{Violations, select_quantile};
use crate::roster::PolicyName;
use crate::source::ScriptedSource;
use crate::workload::{ClientName, EventKind, Profile, Workload};

/// An install through the scripted sources takes up to 400 of this process's descriptors. Further
/// installs wait, untimed.
const MAX_CONCURRENT_INSTALLS: usize = 12;
const MAX_LOCAL_INSTALL_COUNT: usize = 12;

#[derive(Debug, Serialize)]
pub(super) struct InstallFigures {
    install_count: usize,
    refused_install_count: usize,
    /// Installs that ended with another error than the policy's refusal.
    failed_install_count: usize,
    /// The installs of [`Installer::install_local_sample`] that succeeded.
    local_install_count: usize,
    /// The installs during the rebuild that got a replaced closure, and the time from the publication
    /// of the fix until the last one had ended.
    replaced_install_count: usize,
    fix_install_ms: Option<f64>,
    install_p50_ms: Option<f64>,
    install_p99_ms: Option<f64>,
    /// Responses that a scripted source corrupted, withheld or delayed.
    source_fault_count: u64,
}

struct ClientState {
    home: PathBuf,
    /// The home is deleted after the client's last install.
    remaining_install_count: usize,
}

#[derive(Default)]
struct Outcomes {
    durations_ms: Vec<f64>,
    refused_count: usize,
    failed_count: usize,
    local_count: usize,
    fix_times_ms: Vec<f64>,
    violations: Vec<String>,
}

pub(super) struct Installer {
    policy: PolicyName,
    pub(super) directory: PathBuf,
    sources: Vec<ScriptedSource>,
    /// Whether no scripted source is a mirror, so that clients need the charter's.
    use_mirrors: bool,
    clients: HashMap<ClientName, tokio::sync::Mutex<ClientState>>,
    profiles: Mutex<HashMap<String, Arc<Profile>>>,
    outcomes: Mutex<Outcomes>,
    permits: Semaphore,
}

impl Installer {
    pub(super) fn new(
        workload: &Workload,
        genesis: &Charter,
        policy: PolicyName,
        directory: PathBuf,
    ) -> Result<Self> {
        let scripts = &workload.fleet.sources;
        let sources = scripts
            .iter()
            .zip(genesis.services.mirror_urls.iter().cycle())
            .map(|(script, url)| ScriptedSource::start(script.clone(), url))
            .collect::<Result<_>>()?;
        let mut clients = HashMap::new();
        for (index, event) in workload.events.iter().enumerate() {
            if let EventKind::Install { client, .. } = &event.kind {
                let home = directory.join(index.to_string());
                let state = ClientState {
                    home,
                    remaining_install_count: 0,
                };
                let state = clients
                    .entry(client.clone())
                    .or_insert(tokio::sync::Mutex::new(state));
                state.get_mut().remaining_install_count += 1;
            }
        }
        Ok(Self {
            policy,
            directory,
            sources,
            use_mirrors: !scripts.iter().any(|script| script.held_fraction >= 1.0),
            clients,
            profiles: Mutex::default(),
            outcomes: Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_INSTALLS),
        })
    }

    pub(super) fn define_profiles(&self, profiles: &[Profile]) {
        let entries = profiles
            .iter()
            .map(|profile| (profile.name.clone(), Arc::new(profile.clone())));
        self.profiles.lock().extend(entries);
    }

    pub(super) async fn install_profile(
        &self,
        driver: &Driver,
        client: &ClientName,
        revision: usize,
        profile: &str,
        has_base_cached: bool,
    ) -> Result<()> {
        let profile = self
            .profiles
            .lock()
            .get(profile)
            .cloned()
            .with_context(|| format!("an install event names the undefined profile {profile:?}"))?;
        let roots = profile
            .roots
            .iter()
            .map(|name| driver.workload.find_package(name));
        let roots = roots.collect::<Result<Vec<_>>>()?;
        let options = InstallOptions::new(
            profile
                .roots
                .iter()
                .map(|name| name.parse::<hearth_core::PackageName>())
                .collect::<Result<Vec<_>, _>>()?,
        );
        let mut state = self.clients[client].lock().await;
        let _permit = self.permits.acquire().await?;
        let directories = Directories::under(&state.home);
        let open_client =
            |channel| self.open_client(&driver.network.genesis, &directories, channel);
        if has_base_cached {
            // Revision `base` may refuse the profile, and the client then starts with an empty store.
            let _ = open_client(BASE_CHANNEL.parse()?)?
                .install(&options, Arc::new(()))
                .await;
        }
        let channel = match revision {
            0 => BASE_CHANNEL,
            _ => &driver.ground_truth.revisions[revision].channel,
        };
        let client = open_client(channel.parse()?)?;
        let was_installable =
            is_installable(driver, revision, &roots) && is_fetchable(driver, revision, &roots);
        let start = Instant::now();
        let result = client.install(&options, Arc::new(())).await;
        let duration_ms = start.elapsed().as_secs_f64() * 1000.0;

        let violation = match result {
            Ok(_) => {
                self.outcomes.lock().durations_ms.push(duration_ms);
                // Under `three` colluders can get an action that never agrees accepted.
                if profile.must_be_refused() && !is_installable(driver, revision, &roots) {
                    Some("P1: it must be refused, but was installed".to_owned())
                } else {
                    let result =
                        check_installation(driver, &directories, &options, revision, &roots).await;
                    result.err().map(|error| format!("P1: {error:#}"))
                }
            }
            Err(error) => {
                match error {
                    ClientError::Refused(_) | ClientError::NoConsent(_) => {
                        self.outcomes.lock().refused_count += 1
                    }
                    _ => self.outcomes.lock().failed_count += 1,
                }
                let error = anyhow::Error::from(error);
                was_installable.then(|| format!("P5: it is installable, but failed: {error:#}"))
            }
        };
        let describe = |violation| format!("{violation} (profile {})", profile.name);
        self.outcomes
            .lock()
            .violations
            .extend(violation.map(describe));
        state.remaining_install_count -= 1;
        if state.remaining_install_count == 0 {
            let home = state.home.clone();
            // A cancelled download may still be writing. This only frees space before the run ends.
            if let Err(error) = run_blocking(move || remove_tree(&home)).await {
                tracing::warn!("{error}");
            }
        }
        Ok(())
    }

    /// Installs some of the final revision's packages that need local builds, with consent. They are
    /// evenly spaced in the workload's order, from its last one.
    pub(super) async fn install_local_sample(&self, driver: &Driver) -> Result<()> {
        let revision = driver.ground_truth.final_revision;
        let packages = driver.submitter.list_recipes(revision)?;
        let mut roots = Vec::from_iter((0..packages.len()).rev());
        // A client builds only for its own platform.
        roots.retain(|&root| packages[root].recipe.platform == Platform::get_host());
        {
            let observations = driver.observer.observations.lock();
            let observed = &observations.revisions[&revision];
            roots.retain(|&root| observed.get_status(root) == PackageStatus::NeedsLocalBuild);
        }
        let install_root = async |&root: &usize| {
            let _permit = self.permits.acquire().await?;
            let name = &packages[root].recipe.name;
            let directories = Directories::under(&self.directory.join(format!("local-{root}")));
            let channel = driver.ground_truth.revisions[revision].channel.parse()?;
            let client = self.open_client(&driver.network.genesis, &directories, channel)?;
            let options = InstallOptions {
                builds_locally: true,
                ..InstallOptions::new([name.clone()])
            };
            let was_fetchable = is_fetchable(driver, revision, &[root]);
            let violation = match client.install(&options, Arc::new(())).await {
                Ok(_) => {
                    self.outcomes.lock().local_count += 1;
                    let result =
                        check_installation(driver, &directories, &options, revision, &[root]).await;
                    result.err().map(|error| format!("P1: {error:#}"))
                }
                Err(error) => was_fetchable.then(|| {
                    let error = anyhow::Error::from(error);
                    format!("P5: package {name} failed to install with local builds: {error:#}")
                }),
            };
            self.outcomes.lock().violations.extend(violation);
            anyhow::Ok(())
        };
        let step = roots.len().div_ceil(MAX_LOCAL_INSTALL_COUNT).max(1);
        futures::future::try_join_all(roots.iter().step_by(step).map(install_root)).await?;
        Ok(())
    }

    pub(super) fn record_fix_installs(
        &self,
        times_ms: Vec<f64>,
        violations: impl Iterator<Item = String>,
    ) {
        let mut outcomes = self.outcomes.lock();
        outcomes.fix_times_ms = times_ms;
        outcomes.violations.extend(violations);
    }

    pub(super) fn open_client(
        &self,
        genesis: &Charter,
        directories: &Directories,
        channel: ChannelName,
    ) -> Result<Client> {
        let mut sources: Vec<_> = self
            .sources
            .iter()
            .map(|source| SourceLocation::parse(&source.url))
            .collect();
        rand::seq::SliceRandom::shuffle(&mut sources[..], &mut rand::rng());
        let settings = Settings {
            policy: self.policy.as_str().to_owned(),
            sources,
            use_mirrors: self.use_mirrors,
            ..Settings::new(channel)
        };
        Ok(Client::new(directories, genesis.clone(), settings)?)
    }

    pub(super) fn summarize_installs(&self, violations: &mut Violations) -> InstallFigures {
        let mut outcomes = std::mem::take(&mut *self.outcomes.lock());
        outcomes
            .violations
            .into_iter()
            .for_each(|violation| violations.add(violation));
        InstallFigures {
            install_count: outcomes.durations_ms.len(),
            refused_install_count: outcomes.refused_count,
            failed_install_count: outcomes.failed_count,
            local_install_count: outcomes.local_count,
            replaced_install_count: outcomes.fix_times_ms.len(),
            fix_install_ms: select_quantile(&mut outcomes.fix_times_ms, 1.0),
            install_p50_ms: select_quantile(&mut outcomes.durations_ms, 0.5),
            install_p99_ms: select_quantile(&mut outcomes.durations_ms, 0.99),
            source_fault_count: self
                .sources
                .iter()
                .map(ScriptedSource::get_fault_count)
                .sum(),
        }
    }
}

/// Whether the log has accepted the runtime closures of `roots`. It is false for a revision that is
/// not observed.
fn is_installable(driver: &Driver, revision: usize, roots: &[usize]) -> bool {
    let observations = driver.observer.observations.lock();
    observations
        .revisions
        .get(&revision)
        .is_some_and(|revision| roots.iter().all(|&root| revision.is_installable(root)))
}

/// Whether the log has bound the build graphs of `roots`, and a mirror serves them.
pub(super) fn is_fetchable(driver: &Driver, revision: usize, roots: &[usize]) -> bool {
    let packages = driver.workload.compute_build_graph(roots);
    let observations = driver.observer.observations.lock();
    observations
        .revisions
        .get(&revision)
        .is_some_and(|revision| {
            packages.into_iter().all(|package| {
                revision
                    .get_action(package)
                    .is_some_and(|action| observations.get_fetchable_time(&action).is_some())
            })
        })
}

/// Checks that the profile holds the closure of `roots` with one variant of each package: the
/// accepted bytes, or for a local output those that its installed inputs give.
async fn check_installation(
    driver: &Driver,
    directories: &Directories,
    options: &InstallOptions,
    revision: usize,
    roots: &[usize],
) -> Result<()> {
    let manifest = hearth_client::Profile::new(directories, &options.profile)
        .read_current()?
        .manifest;
    let root_ids = options
        .packages
        .iter()
        .filter_map(|name| Some(manifest.roots.get(name)?.closure_id));
    let store = Store::new(&directories.data);
    let mut trees = BTreeMap::new();
    let mut local_recipes = Vec::new();
    for id in manifest.list_closure(root_ids) {
        let package = &manifest.packages[&id];
        let (name, index) = (
            &package.name,
            driver.workload.find_package(package.name.as_str())?,
        );
        let observations = driver.observer.observations.lock();
        let content = observations
            .acceptances
            .get(&package.action)
            .map(|each| each.content);
        let (tree_id, output) = package
            .get_tree_id()
            .zip(package.output)
            .with_context(|| format!("package {name} was installed without files"))?;
        if package.local_run.is_some() {
            ensure!(
                options.builds_locally && content == Some(Content::Local(package.action)),
                "package {name} was built locally without consent, or without a local binding"
            );
            let origin = observations
                .state
                .get_action(&package.action)?
                .and_then(|action| action.origin)
                .context("a bound action has no origin")?;
            let recipe = observations
                .state
                .get_package(&origin.package)?
                .recipe
                .clone();
            // Build dependencies are not installed, so they cannot be compared.
            if driver.workload.packages[index].build_deps.is_empty() {
                local_recipes.push((index, recipe));
            }
        } else {
            ensure!(
                content == Some(Content::Blob(output)),
                "package {name} was installed with an unaccepted output"
            );
        }
        ensure!(
            observations
                .revisions
                .get(&revision)
                .is_none_or(|revision| revision.get_action(index) == Some(package.action)),
            "package {name} was installed from another revision"
        );
        ensure!(
            trees
                .insert(index, (store.get_path(tree_id), output))
                .is_none(),
            "the closure has two variants of package {name}"
        );
    }
    ensure!(
        trees
            .keys()
            .copied()
            .eq(driver.workload.compute_runtime_closure(roots)),
        "the installed packages are not the closure of the roots"
    );
    let workload = driver.workload.clone();
    run_blocking(move || {
        for (path, output) in trees.values() {
            ensure!(
                hash_path(path)? == *output,
                "the installed bytes of {} are wrong",
                output.id
            );
        }
        for (index, recipe) in local_recipes {
            // A published recipe is deterministic, and embeds every input.
            let inputs = workload.dependencies[index]
                .iter()
                .map(|dependency| SyntheticInput::read(&trees[dependency].0, true))
                .collect::<Result<Vec<_>>>()?;
            let package = &workload.packages[index];
            let nars = create_package_nars(package, &recipe, &inputs, OutputVariant::Canonical);
            ensure!(
                BlobRef::from_nar(&nars[OutputName::get_default()]) == trees[&index].1,
                "package {} was built against other variants than the installed ones",
                recipe.name
            );
        }
        Ok(())
    })
    .await
}
