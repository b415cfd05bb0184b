//! Chooses the trailer of a promoted release.

use std::collections::BTreeSet;

use hearth_client::{Client, ClientError};
use hearth_core::{Platform, Release};
use hearth_verify::{ComposedGraph, MAX_BASE_COUNT, Query, ReplacedPackage, ReplacementTrailer};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::replacement::{ChannelFixes, PackageSet};

/// Returns the trailer with which the packages of `source` follow `target`. It names no check that
/// `source` has withdrawn, and keeps each fix of `target`.
pub(super) async fn select_trailer(
    client: &Client,
    (source, target): (&Release, Option<&Release>),
    platforms: &BTreeSet<Platform>,
    allows_regressions: bool,
    context: &Context,
) -> anyhow::Result<Option<ReplacementTrailer>> {
    let mut trailer = convert_trailer(source, target, allows_regressions);
    if trailer.is_some()
        && let Some(yank) = ChannelFixes::fetch(client, source, platforms).await?.yank
    {
        context.print_warning(format_args!(
            "the replacement is not promoted, because {yank}"
        ));
        trailer = None;
    }
    let Some(target) = target else {
        return Ok(trailer);
    };
    let fixes = ChannelFixes::fetch(client, target, platforms).await?;
    let packages = PackageSet::Release(&source.channel, source.sequence);
    let Err(reverted) = fixes
        .restrict_trailer(packages, &mut trailer, context)
        .await?
    else {
        return Ok(trailer);
    };
    // The check that `target` names also holds for `source` if it has compared the same builds.
    if let Some(trailer @ ReplacementTrailer::Check { .. }) =
        ReplacementTrailer::from_release(target)
    {
        match list_replaced_packages(client, source, &trailer, platforms).await {
            Ok(_) => return Ok(Some(trailer)),
            Err(ClientError::UnusableReplacement(_)) => {}
            Err(error) => return Err(convert_client_error(error)),
        }
    }
    Err(reverted.into_refusal())
}

/// Translates the trailer of `source` to the channel of `target`.
fn convert_trailer(
    source: &Release,
    target: Option<&Release>,
    allows_regressions: bool,
) -> Option<ReplacementTrailer> {
    let target_trailer = target.and_then(ReplacementTrailer::from_release);
    match ReplacementTrailer::from_release(source) {
        trailer @ Some(ReplacementTrailer::Check { .. }) => trailer,
        _ if target?.root == source.root => target_trailer,
        // A target that is still rebuilding has no regression to refuse, and needs its bases all the same.
        Some(ReplacementTrailer::Bases(_))
            if allows_regressions
                || matches!(target_trailer, Some(ReplacementTrailer::Bases(_))) =>
        {
            let mut sequences = vec![target?.sequence];
            if let Some(ReplacementTrailer::Bases(earlier_sequences)) = target_trailer {
                sequences.extend(earlier_sequences.into_iter().take(MAX_BASE_COUNT - 1));
            }
            Some(ReplacementTrailer::Bases(sequences))
        }
        _ => None,
    }
}

/// Returns what clients of `target` would replace if that release had `trailer`, on all of `platforms`.
pub(super) async fn list_replaced_packages(
    client: &Client,
    target: &Release,
    trailer: &ReplacementTrailer,
    platforms: &BTreeSet<Platform>,
) -> Result<BTreeSet<ReplacedPackage>, ClientError> {
    let mut replaced_packages = BTreeSet::new();
    for platform in platforms {
        let query = Query {
            release_sequence: Some(target.sequence),
            platform: platform.clone(),
            ..Query::new(target.channel.clone(), [])
        };
        replaced_packages.extend(compose_libraries(client, &query, target, trailer).await?);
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
