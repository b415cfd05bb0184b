//! `hearth-bench single-faults`: every single cut link and lost node, each on a new network.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_collection::Publisher;
use hearth_devnet::{Devnet, DevnetOptions, Role, Signal};
use hearth_io::{ClientOptions, build_client};
use serde::Serialize;

use super::{RELEASE_TIMEOUT, SmallReleases, create_observer, list_nodes};
use crate::faults::links::{Flow, Links};
use crate::network::create_devnet_options;
use crate::report::{ReportOptions, Violations};

const MAX_DELAY_SECONDS: f64 = 15.0;
/// As many as an acceptance needs, so that a release waits for each of them.
const OPERATOR_COUNT: usize = 3;
/// Between two releases, so that they meet the nodes' retries and timeouts in different phases.
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);

/// A node by its role and its rank among that role's nodes. `None` is the publisher.
type Party = (&'static str, Option<(Role, usize)>);

const PLANNER: Party = ("planner", Some((Role::Scheduler, 0)));
const PARTIES: [Party; 10] = [
    ("leader", Some((Role::Log, 0))),
    ("follower", Some((Role::Log, 1))),
    PLANNER,
    ("dispatcher", Some((Role::Scheduler, 1))),
    ("dispatcher2", Some((Role::Scheduler, 2))),
    ("mirror", Some((Role::Mirror, 0))),
    ("builder", Some((Role::Builder, 0))),
    ("publisher", None),
    ("follower2", Some((Role::Log, 2))),
    ("mirror2", Some((Role::Mirror, 1))),
];

#[derive(Debug, Clone, Copy)]
enum Fault {
    /// No bytes cross in either direction.
    Cut(Party, Party),
    /// No bytes cross from the first party to the second.
    OneWay(Party, Party),
    /// The first party's requests do not reach the second.
    NoDial(Party, Party),
    /// The planner reaches no node of this role, and must hand over.
    CutPlanner(Role),
    Kill(Party),
    Pause(Party),
}

impl Fault {
    fn get_name(self) -> String {
        match self {
            Self::Cut(from, to) => format!("cut:{}:{}", from.0, to.0),
            Self::OneWay(from, to) => format!("one-way:{}:{}", from.0, to.0),
            Self::NoDial(from, to) => format!("no-dial:{}:{}", from.0, to.0),
            Self::CutPlanner(role) => format!("cut:planner:every-{}", role.as_str()),
            Self::Kill(party) => format!("kill:{}", party.0),
            Self::Pause(party) => format!("pause:{}", party.0),
        }
    }
}

/// Whether the first party ever sends the second a request.
fn is_dialed(from: Party, to: Party) -> bool {
    let [from_role, to_role] = [from, to].map(|party| party.1.map(|(role, _)| role));
    match (from_role, to_role) {
        (_, None | Some(Role::Builder)) => false,
        (_, Some(Role::Log)) => true,
        (None | Some(Role::Log), _) | (Some(Role::Mirror), Some(Role::Scheduler)) => false,
        _ => true,
    }
}

fn list_faults(scheduler_count: usize) -> Vec<Fault> {
    let exists = |party: &Party| !matches!(party.1, Some((Role::Scheduler, rank)) if rank >= scheduler_count);
    let parties = Vec::from_iter(PARTIES.into_iter().filter(exists));
    // The last two parties stand only for links within their role.
    let (distinct, twins) = parties.split_at(parties.len() - 2);
    let mut pairs = vec![(PARTIES[1], twins[0]), (PARTIES[5], twins[1])];
    let mut faults = Vec::from([Role::Log, Role::Mirror].map(Fault::CutPlanner));
    for (index, &party) in distinct.iter().enumerate() {
        pairs.extend(distinct[..index].iter().map(|other| (party, *other)));
        if party.1.is_some() {
            faults.extend([Fault::Kill(party), Fault::Pause(party)]);
        }
    }
    for (left, right) in pairs {
        let directions = [(left, right), (right, left)];
        let dialed = directions.map(|(from, to)| is_dialed(from, to));
        if dialed.contains(&true) {
            faults.push(Fault::Cut(left, right));
            faults.extend(directions.map(|(from, to)| Fault::OneWay(from, to)));
        }
        if dialed == [true; 2] {
            faults.extend(directions.map(|(from, to)| Fault::NoDial(from, to)));
        }
    }
    faults
}

#[derive(Debug, clap::Args)]
pub struct SingleFaultsCommand {
    /// Inject only the faults whose name contains one of these, such as `cut:planner:leader`.
    #[arg(long = "fault", value_name = "TEXT", value_delimiter = ',')]
    filters: Vec<String>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=3))]
    schedulers: u8,
    /// The releases that are timed during each fault.
    #[arg(long, default_value_t = 3)]
    releases: usize,
    /// The networks that run at once.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    networks: u16,
    /// Holds each network's directory, which is kept after a violation.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Serialize)]
struct FaultReport {
    fault: String,
    healthy_seconds: f64,
    /// `None` for a release that stalled.
    release_seconds: Vec<Option<f64>>,
    delay_seconds: f64,
    kept_directory: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
struct SingleFaultsReport {
    /// The longest delay first.
    faults: Vec<FaultReport>,
    #[serde(flatten)]
    violations: Violations,
}

impl SingleFaultsCommand {
    pub fn run(&self) -> Result<ExitCode> {
        let mut faults = list_faults(self.schedulers.into());
        if !self.filters.is_empty() {
            faults.retain(|fault| {
                self.filters
                    .iter()
                    .any(|text| fault.get_name().contains(text))
            });
        }
        ensure!(
            !faults.is_empty(),
            "no fault's name contains any of {:?}",
            self.filters
        );
        fs_err::create_dir_all(&self.directory)?;
        let reports = futures::stream::iter(faults)
            .map(async |fault| {
                self.time_fault(fault)
                    .await
                    .with_context(|| fault.get_name())
            })
            .buffer_unordered(self.networks.into());
        let mut faults: Vec<_> = tokio::runtime::Runtime::new()?.block_on(reports.try_collect())?;
        faults.sort_by(|left, right| right.delay_seconds.total_cmp(&left.delay_seconds));
        let mut violations = Violations::default();
        for report in faults
            .iter()
            .filter(|each| each.delay_seconds > MAX_DELAY_SECONDS)
        {
            violations.add(format!(
                "{} delayed a release by {:.1} s",
                report.fault, report.delay_seconds
            ));
        }
        let violation_count = violations.violation_count;
        self.report
            .write_report(&SingleFaultsReport { faults, violations }, violation_count)
    }

    async fn time_fault(&self, fault: Fault) -> Result<FaultReport> {
        let directory = tempfile::tempdir_in(&self.directory)?;
        let loses_builder = matches!(fault, Fault::Kill(party) | Fault::Pause(party) if matches!(party.1, Some((Role::Builder, _))));
        let mut devnet = Devnet::create(DevnetOptions {
            scheduler_count: self.schedulers.into(),
            operator_count: OPERATOR_COUNT + usize::from(loses_builder),
            ..create_devnet_options(directory.path())?
        })?;
        let urls = Vec::from_iter(devnet.nodes.iter().filter_map(|node| node.url.clone()));
        let mut links = Links::default();
        let http = build_client(&ClientOptions::default())?;
        for (index, node) in devnet.nodes.iter_mut().enumerate() {
            let overrides = toml::Value::try_from(links.connect_party(index, &urls).await?)?;
            node.config.insert("url_overrides".into(), overrides);
        }
        let publisher_index = devnet.nodes.len();
        let overrides = links.connect_party(publisher_index, &urls).await?;
        devnet.start().await?;
        let genesis = devnet.genesis.clone();
        let key = devnet.publisher_key.clone();
        let publisher = Publisher::new(http.clone(), genesis.clone(), key, overrides);
        let mut releases = SmallReleases::new(publisher, &devnet)?;
        let mut observers = Vec::from_iter(
            genesis
                .services
                .mirror_urls
                .iter()
                .map(|url| create_observer(&http, &genesis, url)),
        );
        // The first release also waits for the planner's start.
        releases.time_release(&observers).await?;
        let healthy_seconds = releases
            .time_release(&observers)
            .await?
            .context("a release stalled before the fault")?;

        let find_node = async |party: Party| match party.1 {
            Some((role, rank)) => anyhow::Ok(list_nodes(&devnet, &http, role).await?[rank]),
            None => Ok(publisher_index),
        };
        let mut unhealthy_url = None;
        match fault {
            Fault::Cut(from, to) | Fault::OneWay(from, to) | Fault::NoDial(from, to) => {
                links.set_blocked(
                    0,
                    list_flows(fault, find_node(from).await?, find_node(to).await?),
                );
            }
            Fault::CutPlanner(role) => {
                let planner = find_node(PLANNER).await?;
                let others = devnet.list_indexes(role).into_iter();
                links.set_blocked(
                    0,
                    others
                        .flat_map(|other| list_flows(fault, planner, other))
                        .collect(),
                );
                unhealthy_url = Some(format!("{}/health", urls[planner]));
            }
            Fault::Kill(party) | Fault::Pause(party) => {
                let index = find_node(party).await?;
                if let Some((Role::Mirror, rank)) = party.1 {
                    observers.remove(rank);
                }
                match fault {
                    Fault::Kill(_) => devnet.nodes[index].kill(),
                    _ => devnet.nodes[index].send_signal(Signal::STOP)?,
                }
            }
        }
        let mut release_seconds = Vec::new();
        while release_seconds.len() < self.releases && !release_seconds.contains(&None) {
            release_seconds.push(releases.time_release(&observers).await?);
            tokio::time::sleep(RELEASE_INTERVAL).await;
        }
        if let Some(url) = unhealthy_url {
            let status = http.get(&url).send().await?.status();
            ensure!(
                status.is_server_error(),
                "{url} answers {status}, expected 503"
            );
        }
        let delay_seconds = release_seconds
            .iter()
            .map(|seconds| seconds.unwrap_or(RELEASE_TIMEOUT.as_secs_f64()) - healthy_seconds)
            .fold(0.0, f64::max);
        tracing::info!("{}: {release_seconds:.1?}", fault.get_name());
        drop(devnet);
        Ok(FaultReport {
            fault: fault.get_name(),
            healthy_seconds,
            release_seconds,
            delay_seconds,
            kept_directory: (delay_seconds > MAX_DELAY_SECONDS).then(|| directory.keep()),
        })
    }
}

fn list_flows(fault: Fault, from: usize, to: usize) -> BTreeSet<Flow> {
    let flows = [
        (from, to, true),
        (from, to, false),
        (to, from, true),
        (to, from, false),
    ];
    let count = match fault {
        Fault::NoDial(..) => 1,
        Fault::OneWay(..) => 2,
        _ => flows.len(),
    };
    flows
        .into_iter()
        .take(count)
        .map(|(sender, receiver, is_request)| Flow {
            sender,
            receiver,
            is_request,
        })
        .collect()
}
