//! `hearth-bench faults`: load plus random faults, with the recorded history checked against the
//! five promises. The seed fixes the releases and the sequence of faults, but not their timing.

mod check;
pub mod disk;
mod fault;
pub mod final_state;
pub mod fleet;
pub mod history;
mod injector;
pub mod installs;
pub(crate) mod links;
pub mod load;
pub mod report;
mod scheduled;
pub mod truth;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use clap::ValueEnum;
use hearth_api::UrlOverrides;
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::{ClientOptions, HttpClient, build_client};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::fault::FaultKind;
use self::fleet::Fleet;
use self::history::{FinalState, Recorder, write_history};
use self::injector::Injector;
use self::links::Links;
use self::load::{Load, RELEASE_INTERVAL};
use self::report::create_report;
use self::truth::Truth;
use crate::network::create_devnet_options;
use crate::remote::RemoteOptions;
use crate::report::ReportOptions;

const THREAD_COUNT: usize = 4;
/// Load before the backups that a rollback returns to.
const WARM_UP_DURATION: Duration = Duration::from_millis(700);
/// The least load after every node has caught up.
const COOL_DOWN_DURATION: Duration = Duration::from_secs(1);
/// Lets a hung run's lease expire within a short run.
const MIN_LEASE_MS: i64 = 2_000;

#[derive(Debug, clap::Args)]
pub struct FaultsCommand {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How long releases are published and faults begin.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    duration_seconds: u64,
    /// How long after healing all work must be complete.
    #[arg(long, default_value_t = 120)]
    completion_timeout_seconds: u64,
    /// Inject only these kinds of fault [default: all].
    #[arg(long = "fault", value_name = "KIND", value_delimiter = ',')]
    fault_kinds: Vec<FaultKind>,
    /// Where to create the run's directory. It is kept, with the history and the log, after a violation.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[command(flatten)]
    report: ReportOptions,
    // With nodes on other machines, injecting and healing faults within the duration is up to the caller.
    #[command(flatten)]
    remote: RemoteOptions,
}

impl FaultsCommand {
    pub fn run(&self) -> Result<ExitCode> {
        fs_err::create_dir_all(&self.directory)?;
        let directory = fs_err::canonicalize(&self.directory)?.join(format!(
            "hearth-faults-{}-{}",
            self.seed,
            std::process::id()
        ));
        fs_err::create_dir_all(&directory)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .enable_all()
            .build()?;
        let mut rng = StdRng::seed_from_u64(self.seed);
        let release_count =
            Duration::from_secs(self.duration_seconds).div_duration_f64(RELEASE_INTERVAL) as usize;
        let truth = Arc::new(Truth::generate(release_count, &mut rng)?);
        let recorder = Arc::new(Recorder::default());
        let result = runtime.block_on(self.run_network(&directory, &truth, &recorder, rng));
        runtime.shutdown_timeout(Duration::from_secs(5));
        let operations = recorder.take_operations();
        write_history(
            &directory,
            &operations,
            result.as_ref().unwrap_or(&FinalState::default()),
        )?;
        let state = result
            .with_context(|| format!("the run failed; its files are in {}", directory.display()))?;

        let mut report = create_report(self.seed, &truth, &operations, &state)?;
        match report.violations.violation_count {
            0 => hearth_io::remove_tree(&directory)?,
            _ => report.kept_directory = Some(directory),
        }
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn run_network(
        &self,
        directory: &Path,
        truth: &Arc<Truth>,
        recorder: &Arc<Recorder>,
        mut rng: StdRng,
    ) -> Result<FinalState> {
        let http = build_client(&ClientOptions::default())?;
        let is_remote = self.remote.has_remote_nodes();
        let (devnet, links, builder_overrides) = self.start_network(directory, &http).await?;
        let fleet = Arc::new(Fleet::new(&devnet.genesis, builder_overrides, truth));
        devnet.admit_operators(&fleet.describe_operators()?).await?;
        fleet.start_missing_machines()?;
        let load = Load::new(&devnet, &fleet, truth.clone(), recorder.clone())?;
        let log = devnet.log.clone();
        let injector = Arc::new(Injector {
            devnet: devnet.into(),
            links,
            fleet,
            recorder: recorder.clone(),
            http,
            log,
            damaged_replicas: Default::default(),
        });
        let kinds = if self.fault_kinds.is_empty() {
            FaultKind::value_variants()
        } else {
            &self.fault_kinds
        }
        .to_vec();
        let deadline = Instant::now() + Duration::from_secs(self.duration_seconds);
        let rngs = (StdRng::from_rng(&mut rng), StdRng::from_rng(&mut rng));
        let supervisor = injector.clone();
        // Its own task, so that its blocking steps do not delay the clients.
        let faults = tokio::spawn(async move {
            if is_remote {
                tokio::time::sleep_until(deadline.into()).await;
                return Ok(((), ()));
            }
            tokio::time::sleep(WARM_UP_DURATION).await;
            injector.save_backups()?;
            tokio::try_join!(
                injector.inject_faults(&[Role::Log], &kinds, rngs.0, deadline),
                injector.inject_faults(
                    &[Role::Scheduler, Role::Mirror, Role::Builder],
                    &kinds,
                    rngs.1,
                    deadline
                ),
            )
        });
        tokio::select! {
            result = self.drive_load(&load, deadline, async { faults.await?.map(drop) }) => result,
            Err(error) = supervisor.supervise_nodes() => Err(error),
        }
    }

    /// Starts five replicas, two schedulers and three mirrors that dial each other through proxies,
    /// or waits for the remote nodes. Also returns the builders' URLs.
    async fn start_network(
        &self,
        directory: &Path,
        http: &HttpClient,
    ) -> Result<(Devnet, Links, UrlOverrides)> {
        let mut devnet = Devnet::create(DevnetOptions {
            replica_count: self.remote.count_nodes(Role::Log, 5),
            scheduler_count: self.remote.count_nodes(Role::Scheduler, 2),
            mirror_count: self.remote.count_nodes(Role::Mirror, 3),
            ..create_devnet_options(directory)?
        })?;
        for index in devnet.list_indexes(Role::Scheduler) {
            devnet.nodes[index].config.insert(
                "policy".into(),
                toml::toml! { min_lease_ms = MIN_LEASE_MS }.into(),
            );
        }
        let mut links = Links::default();
        if self.remote.has_remote_nodes() {
            let roles = [Role::Log, Role::Scheduler, Role::Mirror];
            self.remote
                .start_nodes(&mut devnet, http, Router::new(), &roles)
                .await?;
            return Ok((devnet, links, UrlOverrides::default()));
        }
        let urls: Vec<_> = devnet
            .nodes
            .iter()
            .filter_map(|node| node.url.clone())
            .collect();
        for (index, node) in devnet.nodes.iter_mut().enumerate() {
            node.config.insert(
                "url_overrides".into(),
                toml::Value::try_from(links.connect_party(index, &urls).await?)?,
            );
        }
        let builder_overrides = links.connect_party(urls.len(), &urls).await?;
        devnet.start().await?;
        Ok((devnet, links, builder_overrides))
    }

    /// Runs the clients while `faults` lasts and until the work is complete.
    async fn drive_load(
        &self,
        load: &Load,
        deadline: Instant,
        faults: impl Future<Output = Result<()>>,
    ) -> Result<FinalState> {
        let bad_sources = load.start_bad_sources()?;
        let completion_timeout = Duration::from_secs(self.completion_timeout_seconds);
        let phases = async {
            let heal = async {
                faults.await?;
                tracing::info!("healed");
                anyhow::Ok((Instant::now(), load.measure_catch_up().await))
            };
            let publish = async {
                // A log that never returns fails P2 to P4 below.
                let result = tokio::time::timeout_at(
                    (deadline + completion_timeout).into(),
                    load.run_publisher(deadline),
                )
                .await;
                result.unwrap_or(Ok(()))
            };
            let ((healed, catch_ups), ()) = tokio::try_join!(heal, publish)?;
            tokio::time::sleep(COOL_DOWN_DURATION).await;
            let state = load
                .wait_for_completion(&bad_sources, healed + completion_timeout)
                .await;
            anyhow::Ok(FinalState {
                catch_ups,
                completion_time: healed.elapsed(),
                ..state
            })
        };
        let state = tokio::select! {
            result = phases => result?,
            () = load.run_clients(&bad_sources) => anyhow::bail!("the clients stopped"),
        };
        Ok(FinalState {
            replicas: load.read_replicas().await,
            ..state
        })
    }
}
