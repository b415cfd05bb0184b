//! What the benchmarks on real processes share: a devnet whose operators run inside the benchmark.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hearth_api::scheduler::Poll;
use hearth_api::status::{MAX_STATUS_BYTES, ReleaseQuery, StatusClient};
use hearth_api::{LogClient, UrlOverrides};
use hearth_builder::{Builder, BuilderOptions};
use hearth_collection::Publisher;
use hearth_core::{
    ActionId, BlobRef, ChannelName, Charter, Entry, Level, MAX_SCHEDULE_BYTES, NetworkId, Outcome,
    Platform, Record, Schedule, SecretKey, Seed, Signed, Submission,
};
use hearth_devnet::{Devnet, DevnetOperator, DevnetOptions};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_bytes;
use serde::de::DeserializeOwned;

use crate::process::get_hearth_program;

/// One of a devnet's default channels.
pub(crate) const CHANNEL: &str = "stable";
const ENTRY_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the options of a devnet without operators, whose nodes run this executable.
pub(crate) fn create_devnet_options(directory: impl Into<PathBuf>) -> Result<DevnetOptions> {
    Ok(DevnetOptions {
        program: get_hearth_program()?,
        operator_count: 0,
        ..DevnetOptions::new(directory, "")
    })
}

/// Returns an operator with a new root key and weight 1 on the host's platform, for [`Devnet::admit_operators`].
pub(crate) fn create_operator(name: &str, builder_keys: &[SecretKey]) -> Result<DevnetOperator> {
    Ok(DevnetOperator {
        name: name.parse()?,
        root_key: SecretKey::generate(),
        weights: [(Platform::get_host(), 1)].into(),
        builder_keys: builder_keys.iter().map(SecretKey::public_key).collect(),
    })
}

pub(crate) fn create_publisher(devnet: &Devnet, http: &HttpClient) -> Publisher {
    let genesis = devnet.genesis.clone();
    let key = devnet.publisher_key.clone();
    Publisher::new(http.clone(), genesis, key, UrlOverrides::default())
}

/// Returns a builder with its own connections, which keeps its records and outputs in memory.
pub(crate) fn create_builder(
    genesis: Arc<Charter>,
    key: SecretKey,
    platform: Platform,
    slot_count: u32,
    url_overrides: UrlOverrides,
    cache_proxy: Option<hearth_io::ProxyRule>,
    max_output_bytes: u64,
) -> Result<Builder> {
    let options = BuilderOptions {
        genesis,
        key,
        platform,
        slot_count,
        // The check of a replacement is a command, which a scripted executor runs like any other job.
        profiles: vec![hearth_core::SandboxProfile::ISOLATED],
        url_overrides,
        capacity: Default::default(),
        cache_urls: Vec::new(),
        data_directory: None,
        max_output_bytes,
        traffic_shaper: None,
    };
    Builder::new(options, cache_proxy)
}

/// Returns one of 65,536 loopback addresses, so that servers tell the clients of one process apart.
pub(crate) fn draw_client_address() -> IpAddr {
    [127, 1, rand::random(), rand::random()].into()
}

/// Returns the poll of a machine that accepts no run.
pub(crate) fn create_idle_poll(sequence: u64) -> Poll {
    Poll {
        sequence,
        platform: Platform::get_host(),
        profiles: Vec::new(),
        slot_count: 0,
        capacity: Default::default(),
        is_accepting_runs: false,
        closure_decoder_id: 0,
        active_runs: Vec::new(),
        finished_runs: Vec::new(),
    }
}

/// Returns the record that `action` gave `output`.
pub(crate) fn sign_output(
    network: &NetworkId,
    key: &SecretKey,
    action: ActionId,
    output: BlobRef,
) -> Signed<Record> {
    let outcome = Outcome::Success {
        outputs: output.into(),
    };
    Signed::new(network, key, Record::new(action, Level::Base, outcome))
}

/// Returns the JSON status at `url`, or `None` if the node gives none within `timeout`.
pub(crate) async fn fetch_status<T: DeserializeOwned>(
    http: &HttpClient,
    url: String,
    timeout: Duration,
) -> Option<T> {
    let body = fetch_bytes(http.get(url).timeout(timeout), MAX_STATUS_BYTES).await;
    serde_json::from_slice(&body.ok()?).ok()
}

/// Waits for the last slice of the latest release of `channel`. A `Schedule` item has no effect before the
/// slice that opens its derivation.
pub(crate) async fn wait_until_applied(status: &StatusClient, channel: &ChannelName) -> Result<()> {
    let query = ReleaseQuery::default();
    loop {
        let logged = status.fetch_logged_status(channel, &query).await?;
        if !logged.map_err(anyhow::Error::msg)?.status.is_pending {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The most actions in a `Schedule` entry. Each takes two ids.
pub(crate) const MAX_SCHEDULE_LENGTH: usize = MAX_SCHEDULE_BYTES / 64 - 1;

/// Appends `schedule`, and follows the log to its seed.
pub(crate) async fn draw_seed(log: &LogClient, schedule: Signed<Schedule>) -> Result<Seed> {
    let index = log.append(Submission::Schedule(schedule)).await?.index;
    wait_for_entry(log, index + 1, |entry| match entry {
        Entry::Seed(entry) if entry.schedule_index == index => Some(entry.seed),
        _ => None,
    })
    .await
    .map(|(_, seed)| seed)
}

/// Returns the first result of `find` for the entries from index `start` on, with its entry's index.
pub(crate) async fn wait_for_entry<T>(
    log: &LogClient,
    mut start: u64,
    find: impl Fn(&Entry) -> Option<T>,
) -> Result<(u64, T)> {
    let follow_log = async {
        loop {
            let (entries, _) = log.fetch_entries(start, Duration::from_secs(1)).await?;
            if let Some(found) = (start..)
                .zip(&entries)
                .find_map(|(index, entry)| Some((index, find(entry)?)))
            {
                return Ok(found);
            }
            start += entries.len() as u64;
        }
    };
    tokio::time::timeout(ENTRY_TIMEOUT, follow_log)
        .await
        .with_context(|| {
            format!("an expected entry did not reach the log within {ENTRY_TIMEOUT:?}")
        })?
}
