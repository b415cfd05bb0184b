//! Finds the regressions that the log's comparison omits, because it applies no replacement.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hearth_api::status::{PackageStatus, Regressions, ReleaseQuery};
use hearth_client::{Client, ClientError};
use hearth_collection::PublishError;
use hearth_core::{PackageName, Platform, Recipe, Release};
use hearth_verify::{CheckRelease, Query, VerifiedGraph, get_check_name};

use super::replacement::ReplacementPromotion;
use crate::client::convert_client_error;
use crate::commands::publish::convert_publish_error;
use crate::network::convert_log_error;
use crate::replacement::ListedCheck;

/// How long a promotion waits for the mirrors to serve the libraries of a check.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(10);
const AVAILABILITY_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl ReplacementPromotion<'_> {
    /// Returns the regressions of the promotion, if the source has a package that only a yank on the target
    /// covers. The log's comparison omits it if the target installs it only through a replacement.
    pub(super) async fn find_hidden_regressions(&self) -> anyhow::Result<Option<Regressions>> {
        let Some(target) = self.target.as_ref().filter(|_| !self.allows_regressions) else {
            return Ok(None);
        };
        let Some(check) = target.select_check().filter(|check| check.is_usable()) else {
            return Ok(None);
        };
        let packages = list_added_yanks(
            self.client,
            self.source.release,
            target.release,
            &check.release,
            self.platforms,
        );
        let packages = packages.await.map_err(convert_client_error)?;
        if packages.is_empty() {
            return Ok(None);
        }
        let logged = self
            .status
            .compare_release(self.source.release, self.target_channel)
            .await;
        let mut regressions = logged.map_err(convert_log_error)?.regressions;
        for (name, platform) in packages {
            if !regressions
                .packages
                .iter()
                .any(|listed| (&listed.0, &listed.1) == (&name, &platform))
            {
                regressions.count += 1;
                regressions
                    .packages
                    .push((name, platform, PackageStatus::Yanked));
            }
        }
        Ok(Some(regressions))
    }

    /// Fails unless the mirrors serve each library of `check`, with its runtime dependencies.
    pub(super) async fn check_availability(
        &self,
        check: &ListedCheck,
    ) -> anyhow::Result<Result<(), String>> {
        let deadline = Instant::now() + AVAILABILITY_TIMEOUT;
        for (library, platform) in check.list_libraries() {
            let query = ReleaseQuery {
                sequence: Some(check.release.sequence),
                package: Some(library.clone()),
                platform: Some(platform.clone()),
            };
            let logged = self
                .status
                .fetch_logged_status(&check.release.channel, &query)
                .await;
            let logged = logged
                .map_err(convert_log_error)?
                .map_err(anyhow::Error::msg)?;
            loop {
                let availability = self.status.fetch_availability(&logged, &query).await;
                match availability.map(|report| report.is_served(library)) {
                    Some(Some(true)) => break,
                    _ if Instant::now() < deadline => {}
                    Some(_) => {
                        return Ok(Err(format!("no mirror serves {library} for {platform}")));
                    }
                    None => {
                        return Err(convert_publish_error(PublishError::UnknownAvailability(
                            check.release.channel.clone(),
                        )));
                    }
                }
                tokio::time::sleep(AVAILABILITY_POLL_INTERVAL).await;
            }
        }
        Ok(Ok(()))
    }
}

/// Returns the packages of `source` that a yank on the channel of `target` covers, if `target` has a build
/// of them that none covers. The builds of the replaced set are those of `check_release`.
async fn list_added_yanks(
    client: &Client,
    source: &Release,
    target: &Release,
    check_release: &CheckRelease,
    platforms: &BTreeSet<Platform>,
) -> Result<BTreeSet<(PackageName, Platform)>, ClientError> {
    let head = client
        .fetch_graph(Query::new(target.channel.clone(), []))
        .await?;
    let select_names = async |release: &Release,
                              platform: &Platform,
                              names: BTreeSet<PackageName>,
                              is_yanked: bool| {
        let query = Query {
            release_sequence: Some(release.sequence),
            platform: platform.clone(),
            ..Query::new(release.channel.clone(), names)
        };
        let graph = client.fetch_present_roots(query).await?;
        let packages = graph
            .iter()
            .flat_map(VerifiedGraph::list_roots)
            .filter(|package| {
                let Recipe { name, version, .. } = &*package.recipe;
                head.find_output_yank(name, version, package.status.get_blob())
                    .is_some()
                    == is_yanked
            });
        Ok::<_, ClientError>(BTreeSet::from_iter(
            packages.map(|package| package.recipe.name.clone()),
        ))
    };
    let mut names = BTreeSet::from_iter(head.advisories.values().map(|yank| yank.package.clone()));
    names.remove(get_check_name());
    let mut packages = BTreeSet::new();
    for platform in platforms {
        let source_names = select_names(source, platform, names.clone(), true).await?;
        if source_names.is_empty() {
            continue;
        }
        let mut added_names = select_names(target, platform, source_names.clone(), false).await?;
        let query = Query {
            platform: platform.clone(),
            ..Query::new(target.channel.clone(), [])
        };
        if let Some(check) = client.fetch_check(&query, target, check_release).await? {
            let replaced_names = &source_names & check.replacement.get_replaced_set();
            let release = &check.replacement.graph.release;
            added_names.extend(select_names(release, platform, replaced_names, false).await?);
        }
        packages.extend(added_names.into_iter().map(|name| (name, platform.clone())));
    }
    Ok(packages)
}
