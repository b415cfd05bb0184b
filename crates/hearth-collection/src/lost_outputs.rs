//! Finds the regressions of a promotion that the log cannot see: accepted outputs that no mirror serves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hearth_api::LogError;
use hearth_api::status::{LoggedStatus, PackageStatus, Regressions, ReleaseQuery, StatusClient};
use hearth_core::{ChannelName, PackageName, Platform};

/// How long a promotion waits for the rebuild of an evicted output.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the packages of `source` on `platforms` that no mirror serves, and that are installable in
/// the latest release of `target`. It waits for those that builders may restore.
pub(crate) async fn list_lost_regressions(
    client: &StatusClient,
    source: &LoggedStatus,
    target: &ChannelName,
    platforms: &BTreeSet<Platform>,
) -> Result<Regressions, LogError> {
    let Ok(baseline) = client
        .fetch_logged_status(target, &ReleaseQuery::default())
        .await?
    else {
        return Ok(Regressions::default());
    };
    let started_at = Instant::now();
    loop {
        let packages = list_unserved_packages(client, source, &baseline, platforms).await?;
        if packages.is_empty()
            || packages
                .iter()
                .any(|(.., status)| *status == PackageStatus::Lost)
            || started_at.elapsed() >= RESTORATION_TIMEOUT
            || client.fetch_slot_count().await.is_none()
        {
            let count = packages.len();
            return Ok(Regressions { count, packages });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn list_unserved_packages(
    client: &StatusClient,
    source: &LoggedStatus,
    baseline: &LoggedStatus,
    platforms: &BTreeSet<Platform>,
) -> Result<Vec<(PackageName, Platform, PackageStatus)>, LogError> {
    let query = ReleaseQuery {
        sequence: Some(source.status.sequence),
        ..ReleaseQuery::default()
    };
    let availability = client.fetch_availability(source, &query).await;
    if availability
        .as_ref()
        .is_some_and(|each| each.unavailable_count == 0)
    {
        return Ok(Vec::new());
    }
    let (planned, baseline_availability) = futures::join!(
        client.fetch_planner_status(&source.status.channel, &query),
        client.fetch_availability(baseline, &query)
    );
    // The mirror also lists the packages that need a lost output at run time.
    let unserved = (availability
        .iter()
        .flat_map(|each| &each.unavailable_packages))
    .map(|name| (name, PackageStatus::Accepted));
    let lost =
        (planned.iter().flat_map(|each| &each.lost)).map(|each| (&each.name, PackageStatus::Lost));
    let mut packages = Vec::new();
    for (name, status) in BTreeMap::from_iter(unserved.chain(lost)) {
        let [is_served, is_served_in_baseline] =
            [&availability, &baseline_availability].map(|each| each.as_ref()?.is_served(name));
        if is_served == Some(true) {
            continue;
        }
        // A release's report names no platform, and a package's report covers only `out`.
        let mut states = Vec::new();
        for platform in platforms {
            let (current, previous) = futures::try_join!(
                check_default_output(client, source, name, platform),
                check_default_output(client, baseline, name, platform)
            )?;
            states.extend(current.map(|is_served| (platform, is_served, previous)));
        }
        let is_out_unserved = states.iter().any(|(_, is_served, _)| !is_served);
        for (platform, is_served, previous) in states {
            let is_regression = previous == Some(true)
                && match is_out_unserved {
                    true => !is_served,
                    false => is_served_in_baseline != Some(false),
                };
            packages.extend(is_regression.then(|| (name.clone(), platform.clone(), status)));
        }
    }
    Ok(packages)
}

/// If `release` has accepted the package, returns false if a mirror reports its `out` as unserved.
async fn check_default_output(
    client: &StatusClient,
    release: &LoggedStatus,
    name: &PackageName,
    platform: &Platform,
) -> Result<Option<bool>, LogError> {
    let query = ReleaseQuery {
        sequence: Some(release.status.sequence),
        package: Some(name.clone()),
        platform: Some(platform.clone()),
    };
    let Ok(logged) = client
        .fetch_logged_status(&release.status.channel, &query)
        .await?
    else {
        return Ok(None);
    };
    let status = logged.status.package.as_ref().map(|package| package.status);
    if !matches!(
        status,
        Some(PackageStatus::Installable | PackageStatus::NeedsLocalBuild)
    ) {
        return Ok(None);
    }
    let availability = client.fetch_availability(&logged, &query).await;
    Ok(Some(
        availability.is_none_or(|each| each.is_served(name) != Some(false)),
    ))
}
