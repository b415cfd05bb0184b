//! `hearth debian follow`: imports and publishes each update of the archive.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use hearth_api::status::{PackageStatus, ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_collection::{Collection, Difference};
use hearth_core::{ChannelName, PackageName};
use hearth_debian::{Archive, BuildResults, Fallbacks, RebuildPolicy, Selection, SuiteDates};
use hearth_io::Diagnostic;

use super::import::{DebianArguments, format_report};
use super::publish::{ReleaseArguments, publish_directory};
use crate::context::Context;
use crate::format::{format_count, format_names};
use crate::network::{Network, convert_log_error, require_channel};
use crate::release_status::{WaitArguments, fetch_status};

/// Import and publish each update of Debian's archive, until interrupted.
///
/// It takes the arguments of `import debian`, but --rebuild defaults to `changed`. An error ends it
/// only before the first release. Later ones are warnings, and the next poll tries again.
#[derive(clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    import: DebianArguments,
    /// The channel to publish on. It is required if the network has several.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// The seconds between two polls of the archive.
    #[arg(long, value_name = "SECONDS", default_value_t = 900, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    interval: u64,
    #[command(flatten)]
    release: ReleaseArguments,
}

pub(super) async fn follow_archive(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut selection = arguments.import.to_selection();
    selection
        .rebuild_policy
        .get_or_insert(RebuildPolicy::Changed);
    selection.build_results = Some(BuildResults::default());
    let mut follower = Follower {
        arguments: &arguments,
        context,
        selection,
        imported_digest: None,
        linked_names: Vec::new(),
    };
    follower.publish_from_any_mirror().await?;
    follower.selection.is_repeated = true;
    // The directory now has these.
    follower.selection.sources.clear();
    follower.selection.refreshed_sources.clear();
    loop {
        tokio::time::sleep(Duration::from_secs(arguments.interval)).await;
        if let Err(error) = follower.poll_archive().await {
            // A patch or an override may have changed, which needs an import too.
            follower.imported_digest = None;
            context.print_warning(format_args!(
                "{error:#}; retrying in {} s",
                arguments.interval
            ));
        }
    }
}

struct Follower<'a> {
    arguments: &'a Arguments,
    context: &'a Context,
    selection: Selection,
    /// The state of the archive that the directory has.
    imported_digest: Option<String>,
    /// Those of the last import's report.
    linked_names: Vec<PackageName>,
}

impl Follower<'_> {
    /// Publishes an update of the archive, and then the fallbacks that the channel's builds require.
    async fn poll_archive(&mut self) -> anyhow::Result<()> {
        let (archive, sequence) = self.publish_from_any_mirror().await?;
        let fallbacks = Fallbacks::read(&self.arguments.import.output_directory)?;
        let results = self.fetch_build_results(sequence, &fallbacks).await?;
        if fallbacks.is_outdated(&results) {
            self.import_results(&archive, results).await?;
            self.publish_update(&archive).await?;
        }
        Ok(())
    }

    /// Calls [`Self::publish_update`], and starts with the next mirror if one lacks a file that its
    /// `InRelease` or an index lists.
    async fn publish_from_any_mirror(&mut self) -> anyhow::Result<(Archive, u64)> {
        let import = &self.arguments.import;
        let mut mirror_index = 0;
        loop {
            let archive = import.open_current_archive(mirror_index).await?;
            let error = match self.publish_update(&archive).await {
                Ok(sequence) => return Ok((archive, sequence)),
                Err(error) => error,
            };
            let has_import_failed = self.imported_digest != Some(archive.compute_digest());
            mirror_index += 1;
            if mirror_index >= import.count_mirrors()
                || !(has_import_failed || error.is::<Diagnostic>())
            {
                return Err(error);
            }
            self.context
                .print_warning(format_args!("{error:#}; trying the next mirror"));
            self.imported_digest = None;
        }
    }

    async fn import_results(
        &mut self,
        archive: &Archive,
        results: BuildResults,
    ) -> anyhow::Result<bool> {
        let selection = Selection {
            build_results: Some(results),
            ..self.selection.clone()
        };
        self.import_selection(archive, &selection).await
    }

    /// Returns whether it has written a file.
    async fn import_selection(
        &mut self,
        archive: &Archive,
        selection: &Selection,
    ) -> anyhow::Result<bool> {
        let import = &self.arguments.import;
        let report = import
            .import_selection(archive, selection, self.context)
            .await?;
        self.context
            .print_progress(format_report(&report).trim_end());
        if !report.failed_names.is_empty() {
            self.context
                .print_warning(format_fallbacks(&report.failed_names));
        }
        for message in &report.unapplied_changes {
            self.context.print_warning(message);
        }
        let names = report.linked_names.iter();
        self.linked_names = names.map(|name| name.parse()).collect::<Result<_, _>>()?;
        Ok(report.written_file_count > 0)
    }

    /// Imports unless `archive` is unchanged. It publishes in either case, because that also renews a
    /// release before it expires. Returns the sequence number of the release that has the directory.
    async fn publish_update(&mut self, archive: &Archive) -> anyhow::Result<u64> {
        // A suite may have been signed again, and the import may be interrupted.
        SuiteDates::record_archive(&self.arguments.import.output_directory, archive)?;
        let digest = Some(archive.compute_digest());
        if digest != self.imported_digest {
            // A patch may have been both accepted and replaced since the last poll.
            let results = BuildResults {
                accepted_versions: self.fetch_accepted_patches().await?,
                ..BuildResults::default()
            };
            self.import_results(archive, results).await?;
            self.imported_digest = digest;
        }
        let error = match self.publish_directory().await {
            Err(error) if error.is::<Diagnostic>() => error,
            result => return result,
        };
        // The mirror may have dropped a file between its import and its first publication.
        let selection = Selection {
            released_versions: Some(self.fetch_released_versions().await?),
            ..self.selection.clone()
        };
        if !self.import_selection(archive, &selection).await? {
            return Err(error);
        }
        // The archive may have the channel's version of a source whose recipe is now empty.
        self.imported_digest = None;
        self.publish_directory().await
    }

    async fn publish_directory(&self) -> anyhow::Result<u64> {
        let directory = &self.arguments.import.output_directory;
        let failed_names = Fallbacks::read(directory)?.failed_names;
        let note = (!failed_names.is_empty()).then(|| format_fallbacks(&failed_names));
        let channel = self.arguments.channel.clone();
        publish_directory(
            directory,
            channel,
            note,
            &self.arguments.release,
            self.context,
        )
        .await
    }

    fn connect_network(&self) -> anyhow::Result<Network> {
        let publisher = &self.arguments.release.publisher;
        publisher.network.connect(self.context)
    }

    /// Returns the version of each source with a pending patch that the channel's latest release has accepted.
    async fn fetch_accepted_patches(&self) -> anyhow::Result<BTreeMap<String, String>> {
        let fallbacks = Fallbacks::read(&self.arguments.import.output_directory)?;
        let names = Vec::from_iter(fallbacks.list_pending_sources());
        if names.is_empty() {
            return Ok(BTreeMap::new());
        }
        let network = self.connect_network()?;
        let (charter, _) = network.fetch_heads().await?;
        let channel = require_channel(self.arguments.channel.clone(), &charter)?;
        let client = StatusClient::new(network.http, &network.genesis, &charter);
        let mut results = BuildResults::default();
        add_accepted_names(&mut results, &client, &channel, None, names).await?;
        let mut versions = HashMap::new();
        if !results.accepted_names.is_empty() {
            versions = self.fetch_released_versions().await?;
        }
        let names = results.accepted_names.iter();
        Ok(names
            .filter_map(|name| versions.remove_entry(name))
            .collect())
    }

    /// Returns what the release `sequence` has failed to build, and what it has accepted of `fallbacks`.
    async fn fetch_build_results(
        &self,
        sequence: u64,
        fallbacks: &Fallbacks,
    ) -> anyhow::Result<BuildResults> {
        let network = self.connect_network()?;
        let (charter, _) = network.fetch_heads().await?;
        let channel = require_channel(self.arguments.channel.clone(), &charter)?;
        let client = StatusClient::new(network.http, &network.genesis, &charter);
        let query = ReleaseQuery {
            sequence: Some(sequence),
            ..ReleaseQuery::default()
        };
        let wait = WaitArguments::default();
        let logged = fetch_status(&client, &channel, &query, &wait, self.context).await?;
        let ReleaseStatus {
            blockers,
            building,
            progress,
            ..
        } = logged.status;
        let unbuildable = building.iter().filter(|package| package.is_unbuildable);
        let mut results = BuildResults::default();
        let mut watched_names = fallbacks.list_watched_names();
        for package in blockers.iter().chain(unbuildable) {
            let name = package.name.to_string();
            watched_names.remove(&name);
            if package.dependent_count > 0 {
                results.failed_names.insert(name);
            }
        }
        add_accepted_names(
            &mut results,
            &client,
            &channel,
            Some(sequence),
            watched_names,
        )
        .await?;
        let names = if progress.needs_local_build_count > 0 {
            &self.linked_names[..]
        } else {
            &[]
        };
        let network = &self.arguments.release.publisher.network;
        let client = network.open_publisher_client(self.context, &channel, &charter)?;
        // The other results need no mirror.
        if let Err(error) = results.fetch_evidence(&client, sequence, names).await {
            self.context.print_warning(format_args!(
                "it is not known which inputs are yanked or do not reproduce: {error}"
            ));
        }
        Ok(results)
    }

    /// Returns the version of each package of the channel's latest release. It downloads every recipe of that.
    async fn fetch_released_versions(&self) -> anyhow::Result<HashMap<String, String>> {
        let network = self.connect_network()?;
        let (charter, state) = network.fetch_heads().await?;
        let channel = require_channel(self.arguments.channel.clone(), &charter)?;
        let Some((_, release)) = state.releases.get(&channel) else {
            return Ok(HashMap::new());
        };
        let difference =
            Difference::fetch(&network.log, &Collection::create_empty(), release.body.root)
                .await
                .map_err(convert_log_error)?;
        let recipes = difference.removed.iter().map(|package| &package.recipe);
        Ok(recipes
            .map(|recipe| (recipe.name.to_string(), recipe.version.clone()))
            .collect())
    }
}

/// Adds those of `names` to `results` that the release `sequence`, or else the latest, has accepted.
async fn add_accepted_names(
    results: &mut BuildResults,
    client: &StatusClient,
    channel: &ChannelName,
    sequence: Option<u64>,
    names: impl IntoIterator<Item = &String>,
) -> anyhow::Result<()> {
    for name in names {
        let query = ReleaseQuery {
            sequence,
            package: name.parse().ok(),
            ..ReleaseQuery::default()
        };
        let result = client.fetch_logged_status(channel, &query).await;
        let logged = result.map_err(convert_log_error)?.ok();
        let package = logged.and_then(|logged| logged.status.package);
        if let Some(package) = package.filter(|package| package.status.is_accepted()) {
            results.accepted_names.insert(name.clone());
            if package.status != PackageStatus::NeedsLocalBuild {
                results.reproducible_names.insert(name.clone());
            }
        }
    }
    Ok(())
}

fn format_fallbacks(failed_names: &BTreeSet<String>) -> String {
    format!(
        "Dependents of {} are built with a fallback: {}",
        format_count(failed_names.len(), "failed package"),
        format_names(&Vec::from_iter(failed_names))
    )
}
