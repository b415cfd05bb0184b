//! Decides when a release no longer needs its bases.

use hearth_api::status::{MAX_LISTED_BLOCKER_COUNT, ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_core::ChannelName;
use hearth_verify::get_check_name;

/// Whether `base` can supply no package that `release` lacks: each package of `release` has its result,
/// and it has no failure that `base` lacks. Both are a channel and a sequence.
pub async fn is_rebuilt(
    client: &StatusClient,
    release: (&ChannelName, u64),
    base: (&ChannelName, u64),
) -> anyhow::Result<bool> {
    let status = fetch_status(client, release).await?;
    if !status.progress.is_settled() || status.progress.abandoned_count > 0 {
        return Ok(false);
    }
    if count_failures(&status) == 0 {
        return Ok(true);
    }
    let base_status = fetch_status(client, base).await?;
    // A report lists a limited number of blockers. Above it, only the counts are compared.
    let has_new_failure = base_status.blockers.len() < MAX_LISTED_BLOCKER_COUNT
        && status.blockers.iter().any(|blocker| {
            let mut base_blockers = base_status.blockers.iter();
            blocker.name != *get_check_name() && !base_blockers.any(|old| old.name == blocker.name)
        });
    Ok(!has_new_failure && count_failures(&status) <= count_failures(&base_status))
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
