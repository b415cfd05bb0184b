//! Generates a channel's file `Packages` from its latest release, apt's lists and dpkg's status.

use std::collections::BTreeSet;

use hearth_client::{Client, get_unix_seconds};
use hearth_core::{ChannelName, OutputRef};

use super::archive_lists::ArchiveListing;
use super::archive_update::{QuerySender, fetch_archive_listing, fetch_archive_stanzas};
use super::history::HistoryFile;
use super::offers::OfferSelector;
use super::worker::list_release_warnings;
use crate::archive::compute_sha256;
use crate::build_history::ChannelHistory;
use crate::channel::{Binary, ChannelIndex};
use crate::installed::InstalledBinaries;
use crate::installed_patches::search_installed_patches;
use crate::version::ARCHIVE_REVISION;

const MAX_REFUSAL_WARNING_COUNT: usize = 10;

pub(super) struct PackagesGenerator<'a> {
    pub client: &'a Client,
    pub channel: &'a ChannelName,
    pub installed: &'a mut InstalledBinaries,
    pub warnings: &'a mut Vec<String>,
    pub send_query: &'a mut QuerySender<'a>,
}

impl PackagesGenerator<'_> {
    /// If the channel cannot be read, it fails unless the index of apt's `previous_release` may hide an
    /// update of the archive.
    pub(super) async fn generate_text(&mut self, previous_release: &str) -> anyhow::Result<String> {
        let listing = fetch_archive_listing(self.send_query)
            .map_err(|error| report_archive_error(self.warnings, error))?;
        let instances = &mut self.installed.foreign_instances;
        let stanzas = fetch_archive_stanzas(&instances.list_names(), self.send_query)
            .map_err(|error| report_archive_error(self.warnings, error))?;
        instances.set_archive_stanzas(stanzas);
        let mut file = HistoryFile::read(self.client, self.channel)?;
        let error = match self.fetch_binaries(&listing, &mut file.history).await {
            Ok(binaries) => {
                // The history is on stable storage before apt sees a version that it assigned.
                file.write()?;
                return self.format_entries(&binaries, &file, &listing);
            }
            Err(error) => error,
        };
        let file = HistoryFile::read(self.client, self.channel)?;
        let binaries = list_last_offers(&file.history);
        let text = self.format_entries(&binaries, &file, &listing)?;
        // The history of an earlier method, like a lost one, does not show what apt's copy offers.
        let may_replace_copy = !text.is_empty()
            || self
                .installed
                .controls
                .values()
                .any(|control| control.get_value("Version").ends_with(ARCHIVE_REVISION));
        if previous_release.contains(&compute_sha256(text.as_bytes()))
            || previous_release.is_empty() && !text.contains(ARCHIVE_REVISION)
            || !may_replace_copy
        {
            return Err(error);
        }
        self.warnings.push(format!(
            "only the offers of the archive's files are current, since the channel cannot be read: {error:#}"
        ));
        Ok(text)
    }

    /// Returns the binaries of the latest release, and records them in `history`.
    async fn fetch_binaries(
        &mut self,
        listing: &ArchiveListing,
        history: &mut ChannelHistory,
    ) -> anyhow::Result<Vec<Binary>> {
        let channel = self.channel.clone();
        let index = ChannelIndex::fetch_with_history(
            self.client,
            channel,
            None,
            self.installed,
            Some(history),
        )
        .await?;
        let unlisted = self
            .installed
            .controls
            .values()
            .filter(|control| listing.is_above_archive(control));
        if let Err(error) =
            search_installed_patches(self.client, &index.head, unlisted, history).await
        {
            self.warnings.push(format!(
                "an installed version may hide the archive's update: {error:#}"
            ));
        }
        self.warnings.extend(list_warnings(&index));
        record_offers(history, &index.binaries);
        Ok(index.binaries)
    }

    fn format_entries(
        &mut self,
        binaries: &[Binary],
        file: &HistoryFile,
        listing: &ArchiveListing,
    ) -> anyhow::Result<String> {
        let merged_history = file.merge_other_channels()?;
        let mut selector =
            OfferSelector::new(binaries, self.installed, &file.history, &merged_history);
        let mut fetch_stanzas = |names: &_| fetch_archive_stanzas(names, self.send_query);
        let warnings = selector
            .withhold_breaking_sources(&mut fetch_stanzas)
            .and_then(|mut warnings| {
                let more = selector.withhold_dependents_of_replaced_patches(listing, fetch_stanzas);
                warnings.extend(more?);
                Ok(warnings)
            })
            .map_err(|error| report_archive_error(self.warnings, error))?;
        self.warnings.extend(warnings);
        let archive = fetch_archive_stanzas(&selector.list_archive_names(listing), self.send_query)
            .map_err(|error| report_archive_error(self.warnings, error))?;
        let offers = selector.select_offers(&archive)?;
        self.warnings.extend(offers.warnings);
        offers
            .builds
            .values()
            .chain(offers.archive_files.values())
            .map(|entry| entry.format_stanzas(self.channel))
            .collect()
    }
}

/// An index without the archive's files could hide their updates, so the update fails. It also adds a
/// warning, since the hook that repeats the update prints only those.
fn report_archive_error(warnings: &mut Vec<String>, error: anyhow::Error) -> anyhow::Error {
    let error =
        error.context("cannot read the archive's lists, so the channel's index may hide an update");
    warnings.push(format!("{error:#}"));
    error
}

fn record_offers(history: &mut ChannelHistory, binaries: &[Binary]) {
    for binary in history
        .values_mut()
        .flat_map(|binaries| binaries.values_mut())
    {
        binary.offered_version = None;
    }
    for Binary { output, build, .. } in binaries {
        let binaries = history.entry(output.package.clone()).or_default();
        binaries
            .entry(output.output.clone())
            .or_default()
            .offered_version = build.as_ref().map(|build| build.apt_version.clone());
    }
}

/// Returns the binaries that [`record_offers`] has recorded.
fn list_last_offers(history: &ChannelHistory) -> Vec<Binary> {
    let mut offers = Vec::new();
    for (package, binaries) in history {
        offers.extend(binaries.iter().map(|(name, binary)| Binary {
            output: OutputRef {
                package: package.clone(),
                output: name.clone(),
            },
            refusal: None,
            build: binary.find_last_offer(),
        }));
    }
    offers
}

fn list_warnings(index: &ChannelIndex) -> Vec<String> {
    let describe_refusal = |binary: &Binary| {
        let refusal = binary.refusal.as_ref()?;
        Some(match &binary.build {
            Some(build) => format!("offered from release {}: {refusal}", build.sequence),
            None => format!("not offered: {refusal}"),
        })
    };
    let mut warnings = Vec::from_iter(BTreeSet::from_iter(
        index.binaries.iter().filter_map(describe_refusal),
    ));
    if let Some(omitted_count @ 1..) = warnings.len().checked_sub(MAX_REFUSAL_WARNING_COUNT) {
        warnings.truncate(MAX_REFUSAL_WARNING_COUNT);
        warnings.push(format!(
            "and {omitted_count} more refusals; see `hearth status`"
        ));
    }
    warnings.extend(list_release_warnings(&index.head));
    if index.head.is_stale(get_unix_seconds()) {
        warnings.push(format!(
            "release {} has expired",
            index.head.release.sequence
        ));
    }
    warnings
}
