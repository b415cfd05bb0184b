//! Finds the regressions of a promotion that the log cannot see: accepted outputs that no mirror serves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use hearth_api::LogError;
use hearth_api::mirror::ReleaseAvailability;
use hearth_api::status::{LoggedStatus, PackageStatus, Regressions, ReleaseQuery, StatusClient};
use hearth_core::{ChannelName, PackageName, Platform};
use tokio::time::{Instant, timeout_at};

/// How long a promotion waits for the rebuild of an evicted output.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_NAME_COUNT: usize = 4;

/// Returns the packages of `source` on `platforms` that no mirror serves, and that are installable in
/// the latest release of `target`. It waits for those that builders may restore. Returns `None` if no
/// mirror answers in that time.
pub(crate) async fn list_lost_regressions(
    client: &StatusClient,
    source: &LoggedStatus,
    target: &ChannelName,
    platforms: &BTreeSet<Platform>,
) -> Result<Option<Regressions>, LogError> {
    let Ok(baseline) = client
        .fetch_logged_status(target, &ReleaseQuery::default())
        .await?
    else {
        return Ok(Some(Regressions::default()));
    };
    let deadline = Instant::now() + RESTORATION_TIMEOUT;
    let query = ReleaseQuery {
        sequence: Some(source.status.sequence),
        ..ReleaseQuery::default()
    };
    loop {
        let availability = client.fetch_availability(source, &query).await;
        let packages = list_unserved_packages(
            client,
            (source, availability.as_ref()),
            &baseline,
            &query,
            platforms,
            deadline,
        )
        .await?;
        if availability.is_none() && packages.is_empty() {
            if Instant::now() >= deadline {
                return Ok(None);
            }
        } else if packages.is_empty()
            || packages
                .iter()
                .any(|(.., status)| *status == PackageStatus::Lost)
            || Instant::now() >= deadline
            || client.fetch_slot_count().await.is_none()
        {
            let count = packages.len();
            return Ok(Some(Regressions {
                is_pending: false,
                count,
                packages,
            }));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn list_unserved_packages(
    client: &StatusClient,
    (source, availability): (&LoggedStatus, Option<&ReleaseAvailability>),
    baseline: &LoggedStatus,
    query: &ReleaseQuery,
    platforms: &BTreeSet<Platform>,
    deadline: Instant,
) -> Result<Vec<(PackageName, Platform, PackageStatus)>, LogError> {
    if availability.is_some_and(|each| each.unavailable_count == 0) {
        return Ok(Vec::new());
    }
    let (planned, baseline_availability) = futures::join!(
        client.fetch_planner_status(&source.status.channel, query),
        client.fetch_availability(baseline, query)
    );
    // The mirror also lists the packages that need a lost output at run time.
    let unserved = availability
        .iter()
        .flat_map(|each| &each.unavailable_packages)
        .map(|name| (name, PackageStatus::Accepted));
    let lost = planned
        .iter()
        .flat_map(|each| &each.lost)
        .map(|each| (&each.name, PackageStatus::Lost));
    let mut statuses = BTreeMap::from_iter(unserved.chain(lost));
    statuses.retain(|name, _| availability.and_then(|each| each.is_served(name)) != Some(true));
    let comparisons = Vec::from_iter(statuses.into_iter().map(|(name, status)| {
        let was_served = baseline_availability
            .as_ref()
            .and_then(|each| each.is_served(name))
            != Some(false);
        async move {
            let (current, previous) = futures::try_join!(
                fetch_accepted_packages(client, source, name, platforms),
                fetch_accepted_packages(client, baseline, name, platforms)
            )?;
            // A release's report names no platform, and a package's report covers only `out`.
            let mut unserved_platforms = BTreeSet::new();
            if current.len() > 1 {
                for (platform, package) in &current {
                    if check_default_output(client, package, deadline).await == Some(false) {
                        unserved_platforms.insert(platform);
                    }
                }
            }
            let is_located = !unserved_platforms.is_empty() && Instant::now() < deadline;
            let mut packages = Vec::new();
            for (platform, package) in previous {
                let is_regression = if is_located {
                    unserved_platforms.contains(&platform)
                        && (was_served
                            || check_default_output(client, &package, deadline).await
                                != Some(false))
                } else {
                    match current.get(&platform) {
                        // The baseline may lack only another output, such as `doc`.
                        Some(current) if !was_served => {
                            check_default_output(client, current, deadline).await != Some(true)
                                && check_default_output(client, &package, deadline).await
                                    != Some(false)
                        }
                        current => current.is_some(),
                    }
                };
                packages.extend(is_regression.then(|| (name.clone(), platform, status)));
            }
            Ok(packages)
        }
    }));
    futures::stream::iter(comparisons)
        .buffered(MAX_CONCURRENT_NAME_COUNT)
        .try_concat()
        .await
}

/// A query for one package, and the log's answer.
type LoggedPackage = (ReleaseQuery, LoggedStatus);

/// Returns the packages named `name` on `platforms` that `release` has accepted.
async fn fetch_accepted_packages(
    client: &StatusClient,
    release: &LoggedStatus,
    name: &PackageName,
    platforms: &BTreeSet<Platform>,
) -> Result<BTreeMap<Platform, LoggedPackage>, LogError> {
    let mut packages = BTreeMap::new();
    for platform in platforms {
        let query = ReleaseQuery {
            sequence: Some(release.status.sequence),
            package: Some(name.clone()),
            platform: Some(platform.clone()),
        };
        if let Ok(logged) = client
            .fetch_logged_status(&release.status.channel, &query)
            .await?
            && let Some(package) = &logged.status.package
            && matches!(
                package.status,
                PackageStatus::Installable | PackageStatus::NeedsLocalBuild
            )
        {
            packages.insert(platform.clone(), (query, logged));
        }
    }
    Ok(packages)
}

/// Returns whether the mirrors serve the package's `out`, if one answers before `deadline`.
async fn check_default_output(
    client: &StatusClient,
    (query, logged): &LoggedPackage,
    deadline: Instant,
) -> Option<bool> {
    let availability = timeout_at(deadline, client.fetch_availability(logged, query)).await;
    Some(availability.ok()??.is_served(query.package.as_ref()?) != Some(false))
}
