//! Decides whether the marker beside the key file may found the log. A copy of the marker can be
//! deployed again after the log has entries, and would then start a second one.

use std::sync::Arc;

use futures::future::join_all;
use hearth_api::log::{KNOWN_AMENDMENTS_PATH, MAX_BODY_BYTES};
use hearth_core::{Amendment, Charter, MultiSigned};
use hearth_evidence::LeafReader;
use hearth_io::fs::sync_directory;
use hearth_io::wire::fetch_borsh;
use hearth_io::{CancellationToken, ClientOptions, HttpClient, WithHint, build_client};
use hearth_transfer::run_blocking;

use super::discovery::MIRROR_TIMEOUT;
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
    let genesis = Arc::new(genesis.clone());
    let check_mirror = |url: &String| {
        let url = config.url_overrides.resolve_url(url);
        let check = verify_mirror_checkpoint(http.clone(), url.clone(), genesis.clone());
        async move {
            let result = tokio::time::timeout(MIRROR_TIMEOUT, check).await;
            matches!(result, Ok(Ok(()))).then_some(url)
        }
    };
    let checks = Vec::from_iter(genesis.services.mirror_urls.iter().map(check_mirror));
    Ok(join_all(checks).await.into_iter().flatten().next())
}

/// Fails unless the replicas of some charter have signed the checkpoint of the mirror at `url`.
async fn verify_mirror_checkpoint(
    http: HttpClient,
    url: String,
    genesis: Arc<Charter>,
) -> anyhow::Result<()> {
    let request = http.get([&url, KNOWN_AMENDMENTS_PATH].concat());
    let amendments: Vec<MultiSigned<Amendment>> = fetch_borsh(request, MAX_BODY_BYTES).await?;
    let cancellation = CancellationToken::new();
    let _cancel_on_return = cancellation.clone().drop_guard();
    let verify = move || {
        let reader = LeafReader::open(http, &url.parse()?, cancellation)?;
        let network = genesis.compute_network_id();
        let mut amendments = amendments.iter();
        let mut charters = std::iter::successors(Some(Charter::clone(&genesis)), |charter| {
            charter.apply_amendment(&network, amendments.next()?).ok()
        });
        let has_signed = |charter| {
            hearth_verify::verify_checkpoint(reader.get_checkpoint(), &charter, &Default::default())
                .is_ok()
        };
        anyhow::ensure!(charters.any(has_signed), "no charter signs the checkpoint");
        Ok(())
    };
    run_blocking(verify).await
}
