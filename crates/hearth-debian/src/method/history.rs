//! What the method stores about the indexes that it has given to apt.

use std::path::PathBuf;
use std::time::SystemTime;

use hearth_client::Client;
use hearth_core::ChannelName;
use hearth_io::fs::{ignore_not_found, write_durable};

use crate::version::{Build, ChannelHistory};

pub(super) struct HistoryFile {
    path: PathBuf,
    bytes: Vec<u8>,
    pub history: ChannelHistory,
}

fn get_path(client: &Client, channel: &ChannelName, extension: &str) -> PathBuf {
    let network = client.get_genesis().compute_network_id();
    (client.get_directories().data).join(format!("builds-1/{network}/{channel}.{extension}"))
}

impl HistoryFile {
    /// A missing or damaged history is empty, and is recomputed from the channel's releases.
    pub(super) fn read(client: &Client, channel: &ChannelName) -> anyhow::Result<Self> {
        let path = get_path(client, channel, "json");
        let bytes = ignore_not_found(fs_err::read(&path))?.unwrap_or_default();
        let mut history: ChannelHistory = serde_json::from_slice(&bytes).unwrap_or_default();
        (history
            .values_mut()
            .flat_map(|binaries| binaries.values_mut()))
        .flat_map(|binary| &mut binary.builds)
        .for_each(Build::migrate_raised_version);
        Ok(Self {
            path,
            bytes,
            history,
        })
    }

    pub(super) fn write(self) -> anyhow::Result<()> {
        let bytes = serde_json::to_vec(&self.history)?;
        if bytes != self.bytes {
            write_durable(&self.path, &bytes)?;
        }
        Ok(())
    }
}

/// Returns the date for the next `Release` of `channel`: the current time, unless an earlier one had
/// a later date. apt silently ignores a `Release` that is dated before its copy.
pub(super) fn advance_release_date(
    client: &Client,
    channel: &ChannelName,
) -> anyhow::Result<String> {
    let (path, now) = (get_path(client, channel, "date"), SystemTime::now());
    let bytes = ignore_not_found(fs_err::read(&path))?.unwrap_or_default();
    let last_date = httpdate::parse_http_date(&String::from_utf8_lossy(&bytes)).unwrap_or(now);
    let date = httpdate::fmt_http_date(now.max(last_date));
    write_durable(&path, date.as_bytes())?;
    Ok(date)
}
