//! Writes a channel's verified binaries as an ordinary apt repository, for machines without Hearth.
//!
//! The export acts as one machine that has installed every binary, so it assigns the
//! revisions that the apt method would assign there.

mod pool;
mod rebuilderd;
mod statement;
mod suite;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::AtomicUsize;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_client::{Client, ClientError};
use hearth_core::{ChannelName, NetworkId, PublicKey, SecretKey};
use hearth_io::WithHint;
use hearth_io::fs::{DirectoryLock, ignore_not_found, sync_file_system, write_durable};
use hearth_verify::VerifiedGraph;
use serde::{Deserialize, Serialize};

use self::pool::{ExportedFile, Pool, select_scrubbed_paths};
use crate::build_history::{Build, ChannelHistory};
use crate::channel::{Binary, ChannelIndex};
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::version::is_lower;
use crate::{Archive, compare_channel};

/// Its directory is locked during an export.
const STATE_FILE: &str = ".hearth/state.json";
const MAX_CONCURRENT_DOWNLOADS: usize = 16;

pub struct ExportOptions<'a> {
    pub channel: ChannelName,
    pub directory: &'a Path,
    /// The OpenPGP key with which `gpg` signs `InRelease`.
    pub signing_key_id: &'a str,
    pub statement_key: &'a SecretKey,
    /// If present, the status list also compares its binaries with the channel's.
    pub archive: Option<&'a Archive>,
}

#[derive(Debug, Serialize)]
pub struct ExportReport {
    pub release_sequence: u64,
    pub binary_count: usize,
    pub written_binary_count: usize,
    pub removed_binary_count: usize,
    /// Why each of these binaries is omitted, or is that of an earlier release.
    pub refusals: BTreeMap<String, String>,
}

/// What the previous export has written.
#[derive(Serialize, Deserialize)]
struct ExportState {
    network: NetworkId,
    channel: ChannelName,
    statement_key: PublicKey,
    history: ChannelHistory,
    /// By the binary's name.
    files: BTreeMap<String, ExportedFile>,
}

impl ExportState {
    /// Locks the directory of `options`. It must be empty or hold an export of the same channel.
    fn open(
        network: NetworkId,
        options: &ExportOptions<'_>,
    ) -> anyhow::Result<(Self, DirectoryLock)> {
        let path = options.directory.join(STATE_FILE);
        let state_directory = path.with_file_name("");
        if !state_directory.exists() {
            let entries = ignore_not_found(fs_err::read_dir(options.directory))?;
            entries
                .into_iter()
                .flatten()
                .next()
                .is_none()
                .then_some(())
                .with_context(|| {
                    format!(
                        "{} is not empty, and holds no export",
                        options.directory.display()
                    )
                })
                .with_hint("name a new directory")?;
            fs_err::create_dir_all(&state_directory)?;
        }
        let lock = DirectoryLock::try_acquire(&state_directory)?;
        let state = match ignore_not_found(fs_err::read(&path))? {
            Some(bytes) => serde_json::from_slice(&bytes)
                .with_context(|| format!("cannot parse {}", path.display()))
                .with_hint(
                    "delete the file, so that the channel's releases give the revisions again",
                )?,
            None => Self {
                network,
                channel: options.channel.clone(),
                statement_key: options.statement_key.public_key(),
                history: ChannelHistory::new(),
                files: BTreeMap::new(),
            },
        };
        ensure!(
            state.network == network && state.channel == options.channel,
            "{} holds an export of the channel {} in the network {:.16}; name another directory",
            options.directory.display(),
            state.channel,
            state.network
        );
        Ok((state, lock))
    }

    fn list_installed_binaries(&self) -> anyhow::Result<InstalledBinaries> {
        let mut installed = InstalledBinaries::default();
        for (name, file) in &self.files {
            let control = Control::parse(&file.stanza)?;
            installed.controls.insert(name.clone(), control);
        }
        Ok(installed)
    }
}

/// Returns the highest build of each binary. Two sources have a binary while it moves between them.
fn select_builds(binaries: &[Binary]) -> HashMap<&str, (&Binary, &Build)> {
    let mut builds = HashMap::<_, (_, &Build)>::new();
    for binary in binaries {
        let name = binary.output.output.as_str();
        if let Some(build) = &binary.build
            && builds
                .get(name)
                .is_none_or(|(_, other)| is_lower(&other.apt_version, &build.apt_version))
        {
            builds.insert(name, (binary, build));
        }
    }
    builds
}

/// Fails if the log or the previous export shows that the evidence for `index` lacks a release or a yank.
fn check_recency(index: &ChannelIndex, options: &ExportOptions<'_>) -> anyhow::Result<()> {
    let head = &index.head;
    let sequence = head.release.sequence;
    if let Some(latest_sequence) = head.newer_sequence {
        bail!(ClientError::OutdatedRelease {
            sequence,
            latest_sequence
        });
    }
    let mut packages = index.binaries.iter().map(|binary| &binary.output.package);
    if let Some(package) = packages.find(|package| head.unseen_yanks.contains_key(*package)) {
        bail!(ClientError::UnseenYank(package.clone()));
    }
    let exported_sequence = suite::read_exported_sequence(options)?.unwrap_or(0);
    (exported_sequence <= sequence)
        .then_some(())
        .with_context(|| {
            format!(
                "{} has release {exported_sequence}, but the newest that a source serves is {sequence}",
                options.directory.display()
            )
        })
        .with_hint("retry once a source is current")?;
    Ok(())
}

/// Exports the newest build of each binary that the policy of `client` accepts. Returns the release too.
pub async fn export_repository(
    client: &Client,
    options: &ExportOptions<'_>,
) -> anyhow::Result<(ExportReport, VerifiedGraph)> {
    let network = client.get_genesis().compute_network_id();
    let (mut state, _lock) = ExportState::open(network, options)?;
    // An unusable key fails the export before any download.
    suite::sign_text("", options.signing_key_id)?;
    let installed = state.list_installed_binaries()?;
    let channel = options.channel.clone();
    let history = Some(&mut state.history);
    let index =
        ChannelIndex::fetch_with_history(client, channel, None, &installed, history).await?;
    check_recency(&index, options)?;
    let pool = Pool {
        client,
        fetcher: client.create_output_fetcher(&index.head.charter).await,
        options,
        scrubbed_paths: select_scrubbed_paths(state.files.values()),
        written_file_count: AtomicUsize::new(0),
    };
    let mut old_files = std::mem::take(&mut state.files);
    let old_paths = HashSet::<_>::from_iter(old_files.values().map(|file| file.path.clone()));
    if state.statement_key != options.statement_key.public_key() {
        state.statement_key = options.statement_key.public_key();
        old_files.clear();
    }
    let export_build = async |(name, (binary, build)): (&str, (&Binary, &Build))| {
        let result = pool.export_build(&binary.output, build, old_files.get(name));
        anyhow::Ok((name.to_owned(), binary.output.to_string(), result.await?))
    };
    let results: Vec<_> = futures::stream::iter(select_builds(&index.binaries))
        .map(export_build)
        .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
        .try_collect()
        .await?;
    let find_refusal = |binary: &Binary| Some((binary.output.to_string(), binary.refusal.clone()?));
    let mut refusals = BTreeMap::from_iter(index.binaries.iter().filter_map(find_refusal));
    for (name, output, result) in results {
        match result {
            Ok(file) => drop(state.files.insert(name, file)),
            Err(refusal) => drop(refusals.insert(output, refusal)),
        }
    }
    let comparisons = match options.archive {
        Some(archive) => compare_channel(&index, archive).await?,
        None => Vec::new(),
    };
    // The files and their revisions are on stable storage before an index names them.
    sync_file_system(options.directory)?;
    write_durable(
        &options.directory.join(STATE_FILE),
        &serde_json::to_vec(&state)?,
    )?;
    statement::write_public_key(options)?;
    rebuilderd::write_status_list(options, &state.files, &index, &comparisons)?;
    suite::write_suite(options, &index.head, &state.files)?;
    let paths = HashSet::from_iter(state.files.values().map(|file| file.path.clone()));
    pool.remove_obsolete_files(&paths, &old_paths)?;
    let report = ExportReport {
        release_sequence: index.head.release.sequence,
        binary_count: paths.len(),
        written_binary_count: pool.written_file_count.into_inner(),
        removed_binary_count: old_paths.difference(&paths).count(),
        refusals,
    };
    Ok((report, index.head))
}
