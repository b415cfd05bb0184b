//! Decides when a release no longer needs its bases.

use std::collections::BTreeSet;

use hearth_api::status::{MAX_LISTED_BLOCKER_COUNT, ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_core::{ChannelName, PackageName, Platform};
use hearth_verify::get_check_name;

/// Whether `bases`, the newest first, can supply no package that `release` lacks: each package of `release`
/// has its result, and each failure that the oldest base lacks has no dependent and no accepted build in a base.
pub async fn is_rebuilt(
    client: &StatusClient,
    release: (&ChannelName, u64),
    bases: (&ChannelName, &[u64]),
    platforms: &BTreeSet<Platform>,
) -> anyhow::Result<bool> {
    let Some(&oldest_sequence) = bases.1.last() else {
        return Ok(true);
    };
    let status = fetch_status(client, release).await?;
    if !status.progress.is_settled() || status.progress.abandoned_count > 0 {
        return Ok(false);
    }
    if count_failures(&status) == 0 {
        return Ok(true);
    }
    let base_status = fetch_status(client, (bases.0, oldest_sequence)).await?;
    let mut failure_count = count_failures(&status);
    for blocker in &status.blockers {
        let mut base_blockers = base_status.blockers.iter();
        if blocker.name == *get_check_name() || base_blockers.any(|old| old.name == blocker.name) {
            continue;
        }
        // A report lists a limited number of blockers. Above it, only the counts are compared.
        if base_status.blockers.len() >= MAX_LISTED_BLOCKER_COUNT {
            break;
        }
        // A report does not name the dependents, and a base may supply them.
        if blocker.dependent_count > 0
            || has_accepted_build(client, bases, &blocker.name, platforms).await?
        {
            return Ok(false);
        }
        failure_count = failure_count.saturating_sub(1);
    }
    Ok(failure_count <= count_failures(&base_status))
}

/// Whether one of the releases `sequences` of `channel` has accepted `name` for one of `platforms`.
async fn has_accepted_build(
    client: &StatusClient,
    (channel, sequences): (&ChannelName, &[u64]),
    name: &PackageName,
    platforms: &BTreeSet<Platform>,
) -> anyhow::Result<bool> {
    for &sequence in sequences {
        for platform in platforms {
            let query = ReleaseQuery {
                sequence: Some(sequence),
                package: Some(name.clone()),
                platform: Some(platform.clone()),
            };
            // The inner error means that the release has no such package.
            if let Ok(logged) = client.fetch_logged_status(channel, &query).await?
                && let Some(package) = logged.status.package
                && package.status.is_accepted()
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Counts the packages that have failed or depend on one that has, other than checks.
fn count_failures(status: &ReleaseStatus) -> u32 {
    let progress = &status.progress;
    let checks = status
        .blockers
        .iter()
        .filter(|blocker| blocker.name == *get_check_name());
    (progress.failed_count
        + progress.disputed_count
        + progress.inconclusive_count
        + progress.blocked_count)
        .saturating_sub(checks.count() as u32)
}

async fn fetch_status(
    client: &StatusClient,
    (channel, sequence): (&ChannelName, u64),
) -> anyhow::Result<ReleaseStatus> {
    let query = ReleaseQuery {
        sequence: Some(sequence),
        ..ReleaseQuery::default()
    };
    let logged = client.fetch_logged_status(channel, &query).await?;
    Ok(logged.map_err(anyhow::Error::msg)?.status)
}
