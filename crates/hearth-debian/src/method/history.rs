//! What the method knows about the indexes that it has given to apt.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use hearth_client::{Client, Directories};
use hearth_core::ChannelName;
use hearth_io::fs::{ignore_not_found, write_durable};

use super::privileges::get_state_directory;
use crate::build_history::{Build, ChannelHistory};

const DIRECTORY_NAME: &str = "builds-1";

pub(super) struct HistoryFile {
    path: PathBuf,
    bytes: Vec<u8>,
    pub history: ChannelHistory,
}

impl HistoryFile {
    pub(super) fn read(client: &Client, channel: &ChannelName) -> anyhow::Result<Self> {
        let network = client.get_genesis().compute_network_id();
        let directory = client
            .get_directories()
            .data
            .join(format!("{DIRECTORY_NAME}/{network}"));
        Self::read_from_directory(&directory, channel)
    }

    /// Returns the history of `channel` in each network, without reading the configuration of `home`.
    pub(super) fn read_all(home: &Path, channel: &ChannelName) -> anyhow::Result<Vec<Self>> {
        let directory = Directories::under(&get_state_directory(home))
            .data
            .join(DIRECTORY_NAME);
        ignore_not_found(fs_err::read_dir(directory))?
            .into_iter()
            .flatten()
            .map(|entry| Self::read_from_directory(&entry?.path(), channel))
            .collect()
    }

    /// A missing or damaged history is empty, and is recomputed from the channel's releases.
    fn read_from_directory(directory: &Path, channel: &ChannelName) -> anyhow::Result<Self> {
        let path = directory.join(format!("{channel}.json"));
        let bytes = ignore_not_found(fs_err::read(&path))?.unwrap_or_default();
        let mut history: ChannelHistory = serde_json::from_slice(&bytes).unwrap_or_default();
        history
            .values_mut()
            .flat_map(|binaries| binaries.values_mut())
            .flat_map(|binary| &mut binary.builds)
            .for_each(Build::migrate_raised_version);
        Ok(Self {
            path,
            bytes,
            history,
        })
    }

    /// Returns the history with the builds of the network's other channels before its own. The machine
    /// may have installed those before a change of channel.
    pub(super) fn merge_other_channels(&self) -> anyhow::Result<ChannelHistory> {
        let mut history = self.history.clone();
        let directory = self.path.with_file_name("");
        for entry in ignore_not_found(fs_err::read_dir(&directory))?
            .into_iter()
            .flatten()
        {
            let path = entry?.path();
            let name = path
                .file_name()
                .and_then(|name| name.to_str()?.strip_suffix(".json"));
            let Some(channel) = name
                .and_then(|name| name.parse().ok())
                .filter(|_| path != self.path)
            else {
                continue;
            };
            for (package, binaries) in Self::read_from_directory(&directory, &channel)?.history {
                let own_binaries = history.entry(package).or_default();
                for (name, binary) in binaries {
                    own_binaries
                        .entry(name)
                        .or_default()
                        .builds
                        .splice(..0, binary.builds);
                }
            }
        }
        Ok(history)
    }

    pub(super) fn write(&self) -> anyhow::Result<()> {
        let bytes = serde_json::to_vec(&self.history)?;
        if bytes != self.bytes {
            write_durable(&self.path, &bytes)?;
        }
        Ok(())
    }
}

/// Returns apt's copy `lists/NAME` of the `Release` that it requests as `lists/partial/NAME`, or an empty text.
pub(super) fn read_previous_release(destination: &Path) -> anyhow::Result<String> {
    let path = destination
        .with_file_name("..")
        .join(destination.file_name().unwrap_or_default());
    let bytes = ignore_not_found(fs_err::read(path))?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the date for the `Release` at `destination`: the current time, unless apt's copy has a later
/// date. apt silently ignores a `Release` that is dated before that.
pub(super) fn compute_release_date(destination: &Path) -> anyhow::Result<String> {
    let date = read_previous_release(destination)?
        .lines()
        .filter_map(|line| httpdate::parse_http_date(line.strip_prefix("Date: ")?).ok())
        .fold(SystemTime::now(), SystemTime::max);
    Ok(httpdate::fmt_http_date(date))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_date_stays_in_the_future_only_while_apt_has_such_a_copy() {
        let lists = tempfile::tempdir().unwrap();
        let [copy, destination] =
            ["Release", "partial/Release"].map(|name| lists.path().join(name));
        let future_date = "Fri, 01 Jan 2100 00:00:00 GMT";
        fs_err::create_dir(lists.path().join("partial")).unwrap();
        fs_err::write(&copy, format!("Origin: Hearth\nDate: {future_date}\n")).unwrap();
        assert_eq!(compute_release_date(&destination).unwrap(), future_date);
        fs_err::remove_file(copy).unwrap();
        assert_ne!(compute_release_date(&destination).unwrap(), future_date);
    }
}
