//! Decides whether the marker beside the key file may found the log. A copy of the marker can be
//! deployed again after the log has entries, and would then start a second one.

use futures::future::join_all;
use hearth_core::Charter;
use hearth_io::fs::sync_directory;
use hearth_io::{ClientOptions, WithHint, build_client};

use super::mirror_checkpoints::fetch_mirror_checkpoint;
use crate::layout::FOUNDING_MARKER_NAME;
use crate::{Config, Layout};

/// Moves the marker of [`crate::mark_founder`] into the data directory, unless the log is known to
/// exist. Either way it leaves the record that makes a later marker void.
pub(super) async fn consume_marker(config: &Config, genesis: &Charter) -> anyhow::Result<()> {
    let marker_path = std::path::absolute(&config.key_file)?.with_file_name(FOUNDING_MARKER_NAME);
    if !marker_path.try_exists()? {
        return Ok(());
    }
    let record_path =
        marker_path.with_file_name(format!("founded-{}", genesis.compute_network_id()));
    if record_path.try_exists()? {
        let record = record_path.display();
        tracing::warn!("ignoring the founding marker, because {record} shows an earlier start");
    } else if let Some(url) = find_mirror_with_checkpoint(config, genesis).await? {
        tracing::warn!("ignoring the founding marker, because {url} has a checkpoint of this log");
    } else {
        Layout::new(&config.data_directory).write_founding_marker()?;
    }
    fs_err::rename(&marker_path, record_path)
        .with_hint("delete that marker, and start the replica again")?;
    Ok(sync_directory(&marker_path.with_file_name(""))?)
}

async fn find_mirror_with_checkpoint(
    config: &Config,
    genesis: &Charter,
) -> anyhow::Result<Option<String>> {
    let http = build_client(&ClientOptions::default())?;
    let check_mirror = async |url: &String| {
        let url = config.url_overrides.resolve_url(url);
        let start = (genesis.compute_network_id(), genesis.clone());
        let fetch = fetch_mirror_checkpoint(http.clone(), url.clone(), start, |signed, charter| {
            hearth_verify::verify_checkpoint(signed, charter, &Default::default()).ok()
        });
        fetch.await.map(|_| url)
    };
    let checks = Vec::from_iter(genesis.services.mirror_urls.iter().map(check_mirror));
    Ok(join_all(checks).await.into_iter().flatten().next())
}
