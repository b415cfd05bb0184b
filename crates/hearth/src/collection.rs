//! Loads a directory of recipes for `build`, `review` and `publish`.

use std::path::Path;

use anyhow::anyhow;
use hearth_api::log::LogState;
use hearth_collection::{
    Collection, CollectionDraft, DownloadProgress, Selection, list_recipe_files,
};
use hearth_core::{ChannelName, Charter, Format, PackageName, TrustDomain};
use hearth_debian::Fallbacks;
use indicatif::DecimalBytes;
use parking_lot::Mutex;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::network::{Network, convert_log_error};

pub(crate) fn load_draft(
    directory: &Path,
    selection: &Selection,
    domain: TrustDomain,
    context: &Context,
) -> anyhow::Result<CollectionDraft> {
    hearth_debian::check_imports(&list_recipe_files(directory)?)
        .with_exit_status(ExitStatus::InvalidInput)?;
    let cache_directory = context.get_directories()?.cache;
    Ok(CollectionDraft::load(
        directory,
        &cache_directory,
        selection,
        domain,
    )?)
}

/// `network` supplies the sources that their URLs do not serve.
pub(crate) async fn download_sources(
    draft: CollectionDraft,
    network: Option<&Network>,
    context: &Context,
) -> anyhow::Result<Collection> {
    let bar = Mutex::new(context.create_progress_bar());
    let report_progress = |progress: DownloadProgress| {
        let DownloadProgress {
            finished_count,
            total_count,
            received_bytes,
        } = progress;
        let message = format!(
            "Downloaded {finished_count} of {total_count} sources, {}",
            DecimalBytes(received_bytes)
        );
        bar.lock().update(finished_count, total_count, &message);
    };
    Ok(draft
        .finish(network.map(|each| &each.log), &report_progress)
        .await?)
}

/// Fails if the latest release of `channel` is from a replaced key. That key may have been stolen, so
/// no current key may sign its packages without having loaded them.
pub(crate) fn require_current_signer(
    charter: &Charter,
    state: &LogState,
    channel: &ChannelName,
) -> anyhow::Result<()> {
    match state.releases.get(channel) {
        Some((_, release)) if !charter.is_publisher(channel, &release.signer) => {
            let error = anyhow!(
                "{channel} release {} was signed by a key that has since been replaced, so its packages cannot be reused",
                release.body.sequence
            );
            let hint =
                format!("publish the whole collection to {channel} once, without package names");
            Err(ExitStatus::Refused.wrap_with_hint(error, hint))
        }
        _ => Ok(()),
    }
}

/// Loads all of `directory`, or else `names` with their dependencies and the test suites of those.
fn load_tested_draft(
    directory: &Path,
    names: &[PackageName],
    domain: TrustDomain,
    context: &Context,
) -> anyhow::Result<CollectionDraft> {
    let mut selection = Selection {
        names: names.to_vec(),
        platform: None,
    };
    loop {
        let draft = load_draft(directory, &selection, domain, context)?;
        if names.is_empty() {
            return Ok(draft);
        }
        let selected_names = draft.list_selected_names().cloned().collect();
        let tested_names =
            hearth_debian::list_tested_packages(&list_recipe_files(directory)?, &selected_names)?;
        if tested_names.is_subset(&selected_names) {
            return Ok(draft);
        }
        selection.names.extend(&tested_names - &selected_names);
    }
}

/// Limits the kept packages of `draft` to the selected ones, their dependencies, and the test suites of both.
fn keep_packages(draft: &mut CollectionDraft, is_selected: impl Fn(&PackageName) -> bool) {
    let recipes = draft.get_kept_packages().iter().map(|each| &each.recipe);
    let (suites, others): (Vec<_>, Vec<_>) =
        recipes.partition(|recipe| hearth_debian::is_test_suite(recipe));
    let names = others.iter().map(|recipe| recipe.name.clone());
    let names = Vec::from_iter(names.filter(is_selected));
    let suite_names = Vec::from_iter(suites.iter().map(|recipe| recipe.name.clone()));
    draft.limit_kept_packages(names.iter().cloned().chain(suite_names));
    let suite_names = hearth_debian::list_needed_test_suites(draft.get_kept_packages());
    draft.limit_kept_packages(names.into_iter().chain(suite_names));
}

/// Returns the next release of `channel`: all of `directory`, or else its latest release with the
/// packages `names` and their dependencies replaced.
pub(crate) async fn load_next_release(
    directory: &Path,
    names: &[PackageName],
    network: &Network,
    (charter, state): (&Charter, &LogState),
    channel: &ChannelName,
    context: &Context,
) -> anyhow::Result<Collection> {
    let domain = state.derive_domains(&network.genesis).get_domain(channel);
    let mut draft = load_tested_draft(directory, names, domain.unwrap_or_default(), context)?;
    if let Some((_, release)) = state.releases.get(channel) {
        if !names.is_empty() {
            require_current_signer(charter, state, channel)?;
        }
        if release.body.format != Format::V1 {
            let is_signer_current = charter.is_publisher(channel, &release.signer);
            let unavailable_sources = Fallbacks::read(directory)?.unavailable_sources;
            let keeps_others =
                !names.is_empty() || is_signer_current && !unavailable_sources.is_empty();
            let replaced = draft
                .apply_release(&network.log, release.body.root, keeps_others)
                .await
                .map_err(convert_log_error)?;
            if !is_signer_current {
                draft.clear_released_blobs();
            }
            if names.is_empty() {
                let is_unavailable =
                    |name: &PackageName| unavailable_sources.contains(name.as_str());
                keep_packages(&mut draft, is_unavailable);
                // dpkg fails such a build if it needs the binary, and apt then keeps the earlier build.
                for (name, input) in draft.remove_undeclared_inputs() {
                    context.print_warning(format_args!(
                        "{name} cannot be updated, and is built without {input}, which no recipe has any more"
                    ));
                }
            } else {
                keep_packages(&mut draft, |_| true);
                let kept = draft.get_kept_packages();
                hearth_debian::check_kept_sources(&list_recipe_files(directory)?, kept, &replaced)
                    .and_then(|()| hearth_debian::check_replaced_test_suites(kept, &replaced))
                    .with_exit_status(ExitStatus::Refused)?;
            }
        } else if !names.is_empty() {
            let error = anyhow!(
                "the latest release of {channel} has format version 1, so its packages cannot be kept"
            );
            return Err(ExitStatus::Refused.wrap_with_hint(error, "omit the package names once"));
        }
    }
    download_sources(draft, Some(network), context).await
}
