//! Finds the root causes of a network's failures. What may only be the effect of one is left unknown.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::log::LogState;
use hearth_api::status::{ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_core::{ChannelName, Charter, PackageName, Platform, Release};
use hearth_io::RequestError;
use hearth_io::wire::fetch_bytes;

use super::metrics::{Metrics, ReleaseCheck};
use super::state::{Cause, Findings, WatchState};
use crate::format::format_count;
use crate::network::Network;
use crate::release_status::fetch_current_status;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEALTH_BYTES: usize = 4 << 10;
/// The number of formerly failing packages about which one check asks the log, in each unfinished
/// release. Each answer loads a build graph.
const MAX_PACKAGE_QUERY_COUNT: usize = 8;

/// The order is from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MirrorState {
    Unreachable,
    Unhealthy,
    Healthy,
}

pub(crate) struct Checker {
    pub(crate) network: Network,
    /// Empty for all channels of the current charter.
    pub(crate) channels: Vec<ChannelName>,
    pub(crate) metrics: Metrics,
    /// Rotates the packages about which the checks ask.
    pub(crate) check_count: usize,
}

impl Checker {
    /// Runs one check. It updates the timers of `state`, and the metrics.
    pub(crate) async fn check_network(&mut self, state: &mut WatchState) -> Findings {
        self.check_count += 1;
        let (charter, heads) = match self.network.log.fetch_charter_and_state().await {
            Ok(heads) => heads,
            Err(error) => {
                state
                    .timers
                    .values_mut()
                    .for_each(|timer| timer.record_gap());
                let detail = self.describe_outage(error.to_string()).await;
                return Findings::from([(Cause::Log, Err(detail))]);
            }
        };
        // A node that has left the charter no longer fails.
        let nodes = state
            .failures
            .iter()
            .filter(|cause| matches!(cause, Cause::Node { .. }));
        let mut findings = Findings::from_iter(nodes.map(|cause| (cause.clone(), Ok(()))));
        findings.insert(Cause::Log, Ok(()));
        let mirrors = self.check_nodes(&charter, &mut findings).await;
        let client = StatusClient::new(self.network.http.clone(), &self.network.genesis, &charter);
        for channel in charter.channels.keys() {
            if self.channels.is_empty() || self.channels.contains(channel) {
                let check = self.check_channel(&client, channel, &heads, mirrors, state);
                findings.extend(check.await);
            }
        }
        if mirrors != MirrorState::Healthy {
            findings.retain(|cause, _| !matches!(cause, Cause::Builders { .. }));
        }
        findings
    }

    async fn fetch_health(&self, url: &str) -> Result<(), RequestError> {
        let request = self.network.http.get(format!("{url}/health"));
        fetch_bytes(request.timeout(HEALTH_TIMEOUT), MAX_HEALTH_BYTES)
            .await
            .map(drop)
    }

    /// Appends to `detail` what each replica waits for.
    async fn describe_outage(&self, mut detail: String) -> String {
        let replicas = &self.network.log.get_charter().replicas;
        let results = join_all(replicas.iter().map(|each| self.fetch_health(&each.url))).await;
        for (replica, result) in replicas.iter().zip(results) {
            if let Err(error) = result {
                detail += &format!("; replica {}: {}", replica.id, describe_error(error));
            }
        }
        detail
    }

    /// Returns the state of the best mirror.
    async fn check_nodes(&self, charter: &Charter, findings: &mut Findings) -> MirrorState {
        let services = &charter.services;
        let replicas = charter.replicas.iter().map(|node| ("replica", &node.url));
        let schedulers = services
            .schedulers
            .iter()
            .map(|node| ("scheduler", &node.url));
        let mirrors = services.mirror_urls.iter().map(|url| ("mirror", url));
        let nodes = Vec::from_iter(replicas.chain(schedulers).chain(mirrors));
        let results = join_all(nodes.iter().map(|(_, url)| self.fetch_health(url))).await;
        let mirror_state = nodes
            .iter()
            .zip(&results)
            .filter(|((role, _), _)| *role == "mirror")
            .map(|(_, result)| match result {
                Ok(()) => MirrorState::Healthy,
                Err(RequestError::Status(_)) => MirrorState::Unhealthy,
                Err(_) => MirrorState::Unreachable,
            })
            .fold(MirrorState::Unreachable, MirrorState::max);
        let has_mirror = mirror_state == MirrorState::Healthy;
        for ((role, url), result) in nodes.into_iter().zip(results) {
            let cause = Cause::Node { url: url.clone() };
            // A scheduler is unhealthy while it has no mirror.
            if role == "scheduler" && !has_mirror && matches!(result, Err(RequestError::Status(_)))
            {
                findings.remove(&cause);
            } else {
                let add_role = |error| format!("{role}: {}", describe_error(error));
                findings.insert(cause, result.map_err(add_role));
            }
        }
        mirror_state
    }

    async fn check_channel(
        &self,
        client: &StatusClient,
        channel: &ChannelName,
        heads: &LogState,
        mirrors: MirrorState,
        state: &mut WatchState,
    ) -> Findings {
        let timer = state.timers.entry(channel.clone()).or_default();
        let Some((_, release)) = heads.releases.get(channel) else {
            timer.record_check(0, true, get_unix_time());
            return Findings::new();
        };
        let release = match fetch_release(client, &release.body, mirrors).await {
            Ok(release) => release,
            Err(error) => {
                tracing::warn!(%channel, "cannot get the status: {error:#}");
                timer.record_gap();
                return Findings::new();
            }
        };
        let unix_time = get_unix_time();
        timer.record_check(release.status.sequence, release.is_finished(), unix_time);
        self.metrics.set_gauges(&release, timer, unix_time);
        let mut findings = list_release_findings(&release, unix_time);
        let candidates = state.failures.iter().filter_map(|cause| match cause {
            Cause::Package {
                channel: other,
                name,
            } if other == channel && !findings.contains_key(cause) => Some(name),
            _ => None,
        });
        let candidates = Vec::from_iter(candidates);
        for name in self
            .find_recoveries(client, &release.status, &candidates)
            .await
        {
            let cause = Cause::Package {
                channel: channel.clone(),
                name: name.clone(),
            };
            findings.insert(cause, Ok(()));
        }
        findings
    }

    /// Returns those of the unlisted `names` that are accepted or removed. One that is being built again,
    /// or that another failure blocks, has not recovered.
    async fn find_recoveries<'a>(
        &self,
        client: &StatusClient,
        status: &ReleaseStatus,
        names: &[&'a PackageName],
    ) -> BTreeSet<&'a PackageName> {
        let progress = &status.progress;
        if status.is_pending || status.error.is_some() || names.is_empty() {
            return BTreeSet::new();
        }
        if progress.count_accepted() as usize + status.blockers.len()
            == progress.package_count as usize
        {
            return names.iter().copied().collect();
        }
        let start_index = self.check_count * MAX_PACKAGE_QUERY_COUNT % names.len();
        let query_count = names.len().min(MAX_PACKAGE_QUERY_COUNT);
        let mut recoveries = BTreeSet::new();
        for &name in names.iter().cycle().skip(start_index).take(query_count) {
            let query = ReleaseQuery {
                sequence: Some(status.sequence),
                package: Some(name.clone()),
                platform: Some(Platform::get_host()),
            };
            let has_recovered = match client.fetch_logged_status(&status.channel, &query).await {
                Ok(Ok(logged)) => logged
                    .status
                    .package
                    .is_some_and(|each| each.status.is_accepted()),
                // The name is absent on this platform. An open package may be that of another.
                Ok(Err(_)) => progress.is_settled(),
                Err(_) => break,
            };
            recoveries.extend(has_recovered.then_some(name));
        }
        recoveries
    }
}

pub(crate) fn get_unix_time() -> u64 {
    std::time::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

fn describe_error(error: RequestError) -> String {
    anyhow::Error::from(error).root_cause().to_string()
}

async fn fetch_release(
    client: &StatusClient,
    release: &Release,
    mirrors: MirrorState,
) -> anyhow::Result<ReleaseCheck> {
    let query = ReleaseQuery {
        sequence: Some(release.sequence),
        ..ReleaseQuery::default()
    };
    let mut disputes = None;
    let logged = if mirrors == MirrorState::Unreachable {
        // The timeouts of the requests to the mirrors would delay the report on them.
        let result = client.fetch_logged_status(&release.channel, &query).await?;
        let mut logged = result.map_err(anyhow::Error::msg)?;
        logged.status.apply_availability(None);
        logged
    } else {
        let logged = fetch_current_status(client, &release.channel, &query).await?;
        disputes = client.fetch_disputes(&logged).await;
        logged
    };
    Ok(ReleaseCheck {
        status: logged.status,
        expires_at: release.expires_at,
        dispute_count: disputes.map(|each| each.dispute_count),
    })
}

/// Lists only the packages that fail by themselves, not those that they block.
fn list_release_findings(release: &ReleaseCheck, unix_time: u64) -> Findings {
    let status = &release.status;
    let sequence = status.sequence;
    let get_channel = || status.channel.clone();
    let mut findings = Findings::new();
    let freshness = if unix_time > release.expires_at {
        Err(format!("release {sequence} has expired; publish again"))
    } else {
        Ok(())
    };
    findings.insert(
        Cause::Expiry {
            channel: get_channel(),
        },
        freshness,
    );
    if status.is_pending {
        return findings;
    }
    let validity = status.error.as_ref().map_or(Ok(()), |error| {
        Err(format!("release {sequence} cannot be built: {error}"))
    });
    findings.insert(
        Cause::Release {
            channel: get_channel(),
        },
        validity,
    );
    let builders = Cause::Builders {
        channel: get_channel(),
    };
    if status.progress.is_unbuildable() {
        let packages = format_count(status.progress.unbuildable_count as usize, "package");
        let detail = format!("no machine can build {packages} of release {sequence}");
        findings.insert(builders, Err(detail));
    } else if status.lacks_operators {
        let detail = format!("too few operators have a builder online for release {sequence}");
        findings.insert(builders, Err(detail));
    } else if status.progress.is_settled() || status.estimated_remaining_ms.is_some() {
        // Without the planner's answer, no package counts as unbuildable.
        findings.insert(builders, Ok(()));
    }
    for package in &status.blockers {
        let cause = Cause::Package {
            channel: get_channel(),
            name: package.name.clone(),
        };
        let detail = format!(
            "{} in release {sequence}, with {}",
            package.status.as_str(),
            format_count(package.dependent_count as usize, "dependent")
        );
        findings.insert(cause, Err(detail));
    }
    findings
}
