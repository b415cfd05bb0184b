//! apt's hook `DPkg::Pre-Install-Pkgs`. apt takes a file from its cache without the method, so this
//! repeats the method's checks before dpkg starts.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use hearth_client::{Client, ClientError, Yank, read_verified_state};
use hearth_core::{BlobRef, ChannelName, OutputName, OutputRef, is_covered_by_yank};
use hearth_evidence::FetchError;
use hearth_verify::Query;

use super::history::HistoryFile;
use super::http_options::detect_proxies;
use super::privileges::{drop_privileges, open_client};
use super::setup::{read_apt_configuration, read_apt_option};
use super::worker::{hash_file, list_release_warnings};
use crate::ARCHITECTURE;
use crate::build_history::{BinaryHistory, Build, ChannelHistory};
use crate::control::Control;
use crate::deb::read_built_sha256;
use crate::installed::InstalledBinaries;
use crate::release::{MAX_QUERY_PACKAGE_COUNT, find_blob_to_install};
use crate::version::{ARCHIVE_REVISION, split_revision};

struct CachedFile {
    path: PathBuf,
    version: String,
    /// The file of another architecture has the shared files of the build with its version.
    is_foreign: bool,
}

/// Fails if `input`, which has one path on each line, names a build of `channel` that the client
/// `home` may not install. Returns warnings. It changes the process's working directory and user.
pub async fn check_apt_files(
    home: &Path,
    channel: &ChannelName,
    input: impl BufRead,
) -> anyhow::Result<Vec<String>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    for line in input.split(b'\n') {
        let path =
            std::path::absolute(PathBuf::from(String::from_utf8_lossy(&line?).into_owned()))?;
        // No fault of the client's configuration may block the archive's files.
        if let Some((name, file)) = parse_file_name(&path)
            && !file.version.ends_with(ARCHIVE_REVISION)
        {
            files.entry(name).or_default().push(file);
        }
    }
    let list_files = |name: &OutputName| files.get(name.as_str()).into_iter().flatten();
    let has_revision = files
        .values()
        .flatten()
        .any(|file| split_revision(&file.version).1.is_some());
    let has_known_version = |file: &HistoryFile| {
        file.history.values().flatten().any(|(name, binary)| {
            list_files(name).any(|file| binary.find_version(&file.version).is_some())
        })
    };
    if !has_revision
        && !HistoryFile::read_all(home, channel)?
            .iter()
            .any(has_known_version)
    {
        return Ok(Vec::new());
    }
    let installed = InstalledBinaries::read(read_apt_option("Dir::State::status/f")?.as_ref())?;
    let user = read_apt_option("APT::Sandbox::User")?;
    let client = open_client(home, &read_apt_configuration()?)?;
    let file = HistoryFile::read(&client, channel)?;
    let all_channels = file.merge_other_channels()?;
    let history = file.history;
    ensure!(
        !history.is_empty() || !has_revision,
        "the builds of the channel {channel} are not known: run `apt update`"
    );
    let mut releases = BTreeMap::<_, Vec<_>>::new();
    for (package, binaries) in &history {
        for (name, binary) in binaries {
            for file in list_files(name) {
                let Some(index) = binary.find_version(&file.version) else {
                    continue;
                };
                let build = &binary.builds[index];
                if !is_file_of_build(file, build, &all_channels[package][name])? {
                    continue;
                }
                let output = OutputRef {
                    package: package.clone(),
                    output: name.clone(),
                };
                installed
                    .foreign_instances
                    .check_installable(&output, Some(build))?;
                let sequence = build
                    .offer
                    .as_ref()
                    .map_or(build.sequence, |offer| offer.sequence);
                releases.entry(sequence).or_default().push((output, build));
            }
        }
    }
    let mut warnings = Vec::new();
    if !releases.is_empty() && !user.is_empty() {
        warnings.extend(drop_privileges(&client, &user)?);
    }
    if !releases.is_empty() {
        detect_proxies(&client);
    }
    for (sequence, builds) in &releases {
        for builds in builds.chunks(MAX_QUERY_PACKAGE_COUNT) {
            let query = Query {
                roots: builds.iter().map(|(output, _)| output.clone()).collect(),
                release_sequence: Some(*sequence),
                ..Query::new(channel.clone(), [])
            };
            let graph = match client.fetch_graph(query).await {
                // Each file was verified when it was downloaded, and an offline upgrade must work.
                Err(ClientError::Evidence(FetchError::Unavailable(_))) => {
                    check_known_yanks(&client, channel, &history, releases.values().flatten())?;
                    let versions = releases.values().flatten().map(|(output, build)| {
                        let offer = build.offer.as_ref();
                        (
                            &output.package,
                            offer.map_or("", |offer| &offer.recipe_version),
                        )
                    });
                    client.check_saved_yanks(channel, versions)?;
                    warnings.push(format!(
                        "no source of {channel} answered, so a cached file may have been yanked"
                    ));
                    return Ok(warnings);
                }
                result => result?,
            };
            warnings.extend(list_release_warnings(&graph));
            for (output, build) in builds {
                let blob = find_blob_to_install(&graph, output).with_context(|| {
                    format!("cannot install {}; run `apt update`", output.output)
                })?;
                ensure!(
                    blob.id == build.blob_id,
                    "the policy now selects another build of {}; run `apt update`",
                    output.output
                );
            }
        }
    }
    warnings.sort();
    warnings.dedup();
    Ok(warnings)
}

/// Returns false if `file` may be the archive's. It fails for another build, which apt
/// takes from its cache if the name and the size are equal, and removes that from the cache.
fn is_file_of_build(
    file: &CachedFile,
    build: &Build,
    all_channels: &BinaryHistory,
) -> anyhow::Result<bool> {
    let path = &file.path;
    let version = file.version.as_str();
    let has_revision = version != build.built_version;
    let sha256 = if has_revision || file.is_foreign {
        read_built_sha256(fs_err::File::open(path)?)?
    } else {
        Some(hash_file(path)?)
    };
    let may_be_file = |build: &Build| {
        build.has_version(version)
            && sha256.as_ref().is_none_or(|sha256| {
                Control::parse(&build.stanza)
                    .is_ok_and(|control| control.get_value("SHA256").eq_ignore_ascii_case(sha256))
            })
    };
    let may_be_other_build = all_channels
        .builds
        .iter()
        .any(|other| other.blob_id != build.blob_id && may_be_file(other));
    if may_be_other_build || has_revision && !may_be_file(build) {
        if path.parent() == Some(Path::new(&read_apt_option("Dir::Cache::archives/d")?)) {
            fs_err::remove_file(path)?;
        }
        bail!(
            "{} is not the channel's build of that version; run the command again to download it",
            path.display()
        );
    }
    Ok(may_be_file(build))
}

fn check_known_yanks<'a>(
    client: &Client,
    channel: &ChannelName,
    history: &ChannelHistory,
    builds: impl Iterator<Item = &'a (OutputRef, &'a Build)>,
) -> anyhow::Result<()> {
    let state = read_verified_state(
        client.get_directories(),
        &client.get_genesis().compute_network_id(),
    )?;
    for (output, build) in builds {
        let version = build
            .offer
            .as_ref()
            .map_or("", |offer| &offer.recipe_version);
        let blob = BlobRef {
            id: build.blob_id,
            size: 0,
        };
        let sequence = build
            .offer
            .as_ref()
            .map_or(build.sequence, |offer| offer.sequence);
        let siblings = Vec::from_iter(history[&output.package].values().filter_map(|binary| {
            Some(
                binary
                    .builds
                    .iter()
                    .find(|each| each.sequence >= sequence)?
                    .blob_id,
            )
        }));
        if let Some(yank) = state.advisories.list_yanks().find(|yank| {
            (&yank.channel, &yank.package) == (channel, &output.package)
                && is_covered_by_yank(&yank.version, version, Some(blob), &siblings)
        }) {
            bail!("cannot install {}: {}", output.output, Yank::from(yank));
        }
    }
    Ok(())
}

/// Parses `NAME_VERSION_ARCHITECTURE.deb`, as apt names a cached file. Returns `NAME` too.
fn parse_file_name(path: &Path) -> Option<(String, CachedFile)> {
    let stem =
        percent_encoding::percent_decode_str(path.file_stem()?.to_str()?).decode_utf8_lossy();
    let [name, version, architecture] = Vec::from_iter(stem.split('_')).try_into().ok()?;
    let file = CachedFile {
        path: path.to_owned(),
        version: version.to_owned(),
        is_foreign: !["all", ARCHITECTURE].contains(&architecture),
    };
    Some((name.to_owned(), file))
}
