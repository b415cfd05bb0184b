//! Promotes a fix ahead of its rebuild. The target channel keeps its packages, so a client that
//! ignores the trailer installs what it did before.

use std::collections::BTreeSet;

use hearth_client::{Client, ClientError};
use hearth_core::{Platform, Release};
use hearth_verify::{ComposedGraph, Query, ReplacedPackage, ReplacementTrailer};

/// Returns what clients of `target` would replace if that release had `trailer`, on all of `platforms`.
pub(super) async fn list_replaced_packages(
    client: &Client,
    target: &Release,
    trailer: &ReplacementTrailer,
    platforms: &BTreeSet<Platform>,
) -> Result<BTreeSet<ReplacedPackage>, ClientError> {
    let previous_trailer = ReplacementTrailer::from_release(target)
        .filter(|trailer| matches!(trailer, ReplacementTrailer::Check { .. }));
    let mut replaced_packages = BTreeSet::new();
    for platform in platforms {
        let query = Query {
            release_sequence: Some(target.sequence),
            platform: platform.clone(),
            ..Query::new(target.channel.clone(), [])
        };
        let packages = compose_libraries(client, &query, target, trailer).await?;
        if let Some(previous_trailer) = &previous_trailer {
            let previous_packages =
                match compose_libraries(client, &query, target, previous_trailer).await {
                    Err(ClientError::UnusableReplacement(_)) => BTreeSet::new(),
                    result => result?,
                };
            let is_reverted = |previous: &ReplacedPackage| {
                packages.iter().all(|package| package.name != previous.name)
            };
            if let Some(package) = previous_packages.into_iter().find(is_reverted) {
                return Err(ClientError::UnusableReplacement(format!(
                    "it does not replace {}, as the current replacement of {} does",
                    package.name, target.channel
                )));
            }
        }
        replaced_packages.extend(packages);
    }
    if replaced_packages.is_empty() {
        return Err(ClientError::UnusableReplacement(format!(
            "it replaces no package of {}",
            target.channel
        )));
    }
    Ok(replaced_packages)
}

/// Applies the check of `trailer` to the builds of its own libraries in `target`, as a client does.
async fn compose_libraries(
    client: &Client,
    query: &Query,
    target: &Release,
    trailer: &ReplacementTrailer,
) -> Result<BTreeSet<ReplacedPackage>, ClientError> {
    let Some(check) = client.fetch_check(query, target, trailer).await? else {
        return Ok(BTreeSet::new());
    };
    if let Some(yank) = check.find_any_yank() {
        return Err(ClientError::UnusableReplacement(yank.to_string()));
    }
    let libraries = check.replacement.get_scope().libraries.iter();
    let query = Query {
        roots: libraries.map(|name| name.clone().into()).collect(),
        ..query.clone()
    };
    let Some(base) = client.fetch_present_roots(query).await? else {
        return Ok(BTreeSet::new());
    };
    let roots = base.roots.clone();
    ComposedGraph::new(base, check.replacement)
        .and_then(|graph| graph.compose_closure(&roots))
        .map(|closure| closure.replaced_packages)
        .map_err(|error| ClientError::UnusableReplacement(error.to_string()))
}
