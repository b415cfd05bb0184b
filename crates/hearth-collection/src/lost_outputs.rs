//! Finds the regressions of a promotion that the log cannot see: accepted outputs that are lost.

use std::collections::BTreeMap;

use hearth_api::LogError;
use hearth_api::status::{LoggedStatus, PackageStatus, Regressions, ReleaseQuery, StatusClient};
use hearth_core::{ChannelName, Platform};

/// If the planner reports a lost output in `source`, returns the packages of `source` that no mirror
/// serves and that are installable in the latest release of `target`.
pub(crate) async fn list_lost_regressions(
    client: &StatusClient,
    source: &LoggedStatus,
    target: &ChannelName,
) -> Result<Regressions, LogError> {
    let create_query = |sequence, package| ReleaseQuery {
        sequence,
        package,
        platform: Some(Platform::get_host()),
    };
    let query = create_query(Some(source.status.sequence), None);
    let planned = (client.fetch_planner_status(&source.status.channel, &query)).await;
    let Some(planned) = planned.filter(|status| !status.lost.is_empty()) else {
        return Ok(Regressions::default());
    };
    let target_query = create_query(None, None);
    let Ok(baseline) = client.fetch_logged_status(target, &target_query).await? else {
        return Ok(Regressions::default());
    };
    let (availability, target_availability) = futures::join!(
        client.fetch_availability(source, &query),
        client.fetch_availability(&baseline, &target_query)
    );
    // The mirror also lists the packages that need a lost output at run time.
    let unserved = (availability
        .iter()
        .flat_map(|each| &each.unavailable_packages))
    .map(|name| (name, PackageStatus::Accepted));
    let lost = (planned.lost.iter()).map(|each| (&each.name, PackageStatus::Lost));
    let mut packages = Vec::new();
    for (name, status) in BTreeMap::from_iter(unserved.chain(lost)) {
        let [is_served, is_served_in_target] =
            [&availability, &target_availability].map(|each| each.as_ref()?.is_served(name));
        if is_served == Some(true) || is_served_in_target == Some(false) {
            continue;
        }
        let query = create_query(Some(baseline.status.sequence), Some(name.clone()));
        if let Ok(logged) = client.fetch_logged_status(target, &query).await?
            && let Some(previous) = logged.status.package
            && matches!(
                previous.status,
                PackageStatus::Installable | PackageStatus::NeedsLocalBuild
            )
        {
            packages.push((name.clone(), Platform::get_host(), status));
        }
    }
    let count = packages.len();
    Ok(Regressions { count, packages })
}
