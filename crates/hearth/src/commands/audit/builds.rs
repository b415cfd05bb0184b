//! The number of builds of each package, over which the risk of a forgery adds up.

use std::collections::BTreeSet;

use hearth_api::{LogClient, LogError};
use hearth_state::BuildCounts;
use hearth_verify::VerifiedGraph;
use serde::Serialize;

use super::MAX_SHOWN_COUNT;
use crate::format::format_count;

#[derive(Serialize)]
pub(super) struct PackageBuilds {
    #[serde(flatten)]
    counts: BuildCounts,
    is_inflated: bool,
}

/// Returns the packages of `graphs` that have a trust domain, those with the most builds first.
pub(super) async fn fetch_builds(
    log: &LogClient,
    graphs: &[VerifiedGraph],
) -> Result<Vec<PackageBuilds>, LogError> {
    let keys: BTreeSet<_> = graphs
        .iter()
        .flat_map(|graph| &graph.packages)
        .filter_map(|each| Some((each.recipe.get_domain()?, each.recipe.compute_path())))
        .collect();
    let mut counts = log.fetch_build_counts(&Vec::from_iter(keys)).await?;
    counts.sort_by(|left, right| {
        (right.build_count, &left.package).cmp(&(left.build_count, &right.package))
    });
    let create_report = |counts: BuildCounts| PackageBuilds {
        is_inflated: counts.is_inflated(),
        counts,
    };
    Ok(counts.into_iter().map(create_report).collect())
}

/// `packages` is a result of [`fetch_builds`].
pub(super) fn format_builds(packages: &[PackageBuilds]) -> String {
    let maximum = packages.first().map(|PackageBuilds { counts, .. }| {
        format!(
            "The most builds of one package: {} ({})\n",
            counts.build_count, counts.package
        )
    });
    let inflated = packages.iter().filter(|each| each.is_inflated);
    maximum.unwrap_or_default() + &format_inflated(inflated.map(|each| &each.counts))
}

pub(super) fn format_inflated<'a>(packages: impl IntoIterator<Item = &'a BuildCounts>) -> String {
    let format_package = |counts: &BuildCounts| {
        format!(
            "{} has {} builds in trust domain {}, far more than its {} and {}\n",
            counts.package,
            counts.build_count,
            counts.domain,
            format_count(counts.version_count as usize, "version"),
            format_count(counts.rebuild_count as usize, "rebuild"),
        )
    };
    let mut lines = packages.into_iter().map(format_package);
    let text: String = lines.by_ref().take(MAX_SHOWN_COUNT).collect();
    text + lines.next().map_or("", |_| "  (--json lists more)\n")
}
