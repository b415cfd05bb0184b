//! Finds the patch that has set an installed version which neither the history nor apt's sources have.
//! See [`crate::own_version`].
//!
//! dpkg does not record to which of Debian's versions a patch was applied. After the loss of the history,
//! only the channel's earlier releases show that for a source that it has dropped.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use hearth_client::Client;
use hearth_core::{OutputName, PackageName, Platform};
use hearth_verify::VerifiedGraph;
use serde::{Deserialize, Serialize};

use crate::build_history::ChannelHistory;
use crate::channel::fetch_stanza;
use crate::control::Control;
use crate::own_version::find_archive_version;
use crate::release::ReleaseReader;

/// The next `apt update` resumes a search that exceeds this.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of the search for one installed binary.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PatchSearch {
    pub built_version: String,
    /// The release to read next, or 0 once the search has ended.
    pub next_sequence: u64,
    /// The version of the archive's binary, if a patch of it has produced `built_version`.
    pub patched_version: Option<String>,
}

/// Records a [`PatchSearch`] in `history` for each of `installed` that it does not have as an offer.
/// It keeps the progress after an error too.
pub(crate) async fn search_installed_patches(
    client: &Client,
    head: &VerifiedGraph,
    installed: impl Iterator<Item = &Control>,
    history: &mut ChannelHistory,
) -> anyhow::Result<()> {
    let mut searches = Vec::from_iter(installed.filter_map(|control| {
        let source: PackageName = control.get_source_name().parse().ok()?;
        let name: OutputName = control.get_value("Package").parse().ok()?;
        let binary = history.get(&source).and_then(|each| each.get(&name));
        if let Some(binary) = binary
            && let Some(index) = binary.find_version(control.get_value("Version"))
            && binary.builds[index].offer.is_some()
        {
            return None;
        }
        let search = binary
            .and_then(|binary| binary.patch_search.clone())
            .filter(|search| search.built_version == control.get_base_version())
            .unwrap_or_else(|| PatchSearch {
                built_version: control.get_base_version().to_owned(),
                next_sequence: head.release.sequence,
                patched_version: None,
            });
        (search.next_sequence > 0).then_some((source, name, search))
    }));
    if searches.is_empty() {
        return Ok(());
    }
    let result =
        tokio::time::timeout(SEARCH_TIMEOUT, read_releases(client, head, &mut searches)).await;
    for (source, name, search) in searches {
        let binary = history.entry(source).or_default().entry(name).or_default();
        binary.patch_search = Some(search);
    }
    result.context("the search of earlier releases continues in the next `apt update`")?
}

async fn read_releases(
    client: &Client,
    head: &VerifiedGraph,
    searches: &mut [(PackageName, OutputName, PatchSearch)],
) -> anyhow::Result<()> {
    let fetcher = client.create_output_fetcher(&head.charter).await;
    let is_log_silent = &Default::default();
    while let Some(sequence @ 1..) = searches.iter().map(|(.., each)| each.next_sequence).max() {
        let reader = ReleaseReader {
            client,
            head,
            sequence,
            platform: Platform::get_host(),
            is_log_silent,
        };
        let current = Vec::from_iter(
            searches
                .iter_mut()
                .filter(|(.., search)| search.next_sequence == sequence),
        );
        let sources = BTreeSet::from_iter(current.iter().map(|(source, ..)| source.clone()));
        let packages = reader
            .fetch_existing_packages(&Vec::from_iter(sources))
            .await?;
        let mut states = reader.fetch_states(packages).await?;
        states.retain(|state| state.has_own_version());
        for (source, name, search) in current {
            if let Some(state) = states.iter().find(|state| state.recipe.name == *source)
                && let Some(Ok(blob)) = state.binaries.get(name)
                && let stanza = fetch_stanza(&fetcher, state, name, *blob, &mut None).await?
                && stanza.get_value("Version") == search.built_version
            {
                search.patched_version = find_archive_version(&stanza, &state.recipe.version);
                search.next_sequence = 0;
            } else {
                search.next_sequence -= 1;
            }
        }
    }
    Ok(())
}
