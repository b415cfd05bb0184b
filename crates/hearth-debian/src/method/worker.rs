//! Serves the channels of one client to apt.
//!
//! | File in `HOME/CHANNEL` | Content |
//! |---|---|
//! | `Release`, `Packages` | the newest installable build of each binary |
//! | `SEQUENCE_SOURCE_BINARY.deb` | that output, if the policy accepts it at the time of the request |
//! | `SEQUENCE_SOURCE_BINARY=VERSION.deb` | the same, with that version in its control file |
//! | `archive_BINARY_ARCHIVE-VERSION=VERSION.deb` | an update from the archive, with `VERSION` in its control file; the parent process serves it |
//! | `foreign_BINARY:ARCHITECTURE_ARCHIVE-VERSION_FILE` | a file from the archive that dpkg accepts beside `FILE`; the parent process serves it |

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use hearth_client::{
    Client, ClientError, format_old_format_warning, format_recency_warning, get_unix_seconds,
};
use hearth_core::{ChannelName, OutputRef};
use hearth_io::fs::ignore_not_found;
use hearth_transfer::Fetcher;
use hearth_verify::{Query, VerifiedGraph};
use sha2::{Digest, Sha256};

use super::Uri;
use super::archive_offers::{ArchiveOffers, must_omit_build};
use super::archive_update::{
    fetch_archive_stanzas, fetch_bounded_relations, fetch_excluded_names, fetch_installed_policies,
    fetch_stanzas_and_providers,
};
use super::history::{HistoryFile, compute_release_date};
use super::message::Message;
use super::privileges::{drop_privileges, open_client};
use crate::ARCHITECTURE;
use crate::archive::compute_sha256;
use crate::channel::{Binary, ChannelIndex};
use crate::control::Control;
use crate::deb::{compute_revised_size, replace_deb_version};
use crate::extract::fetch_output_file;
use crate::installed::InstalledBinaries;
use crate::installed_patches::search_installed_patches;
use crate::release::find_blob_to_install;
use crate::version::{ChannelHistory, Offer};

const MAX_REFUSAL_WARNING_COUNT: usize = 10;
/// apt's default for `Acquire::Retries`.
const DEFAULT_RETRY_COUNT: u32 = 3;

struct Worker<R, W> {
    input: R,
    output: W,
    /// The text of `Packages`, or the error, so that it agrees with the `Release` before it.
    indexes: HashMap<ChannelName, Result<String, String>>,
    /// It remembers which sources are corrupt or slow.
    fetcher: Option<Fetcher>,
    installed: InstalledBinaries,
    /// They are sent with the next answer.
    warnings: Vec<String>,
}

/// Answers the requests for `home` on `input`, which starts with apt's configuration. It changes the
/// process's working directory and user.
pub async fn serve_apt_worker(
    home: &Path,
    mut input: impl BufRead,
    output: impl Write,
) -> anyhow::Result<()> {
    let configuration = Message::read(&mut input)?.context("expected apt's configuration")?;
    let retry_count = configuration
        .find_option("Acquire::Retries")
        .and_then(|text| text.parse().ok())
        .unwrap_or(DEFAULT_RETRY_COUNT);
    let mut worker = Worker {
        input,
        output,
        indexes: HashMap::new(),
        fetcher: None,
        installed: InstalledBinaries::default(),
        warnings: Vec::new(),
    };
    let client = open_client(home).and_then(|client| {
        let status_path =
            configuration.get_path_option(&["Dir", "Dir::State", "Dir::State::status"]);
        worker.installed = InstalledBinaries::read(&status_path)?;
        if let Some(user) = configuration.find_sandbox_user() {
            worker.warnings.extend(drop_privileges(&client, user)?);
        }
        Ok(client)
    });
    // A change of user clears this setting.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let mut failure_counts: HashMap<String, u32> = HashMap::new();
    while let Some(request) = Message::read(&mut worker.input)? {
        let uri = request.get_field("URI")?;
        let path = Path::new(request.get_field("Absolute-Filename")?);
        let result = match &client {
            Ok(client) => worker.create_file(client, uri, path).await,
            Err(error) => Err(anyhow!("{error:#}")),
        };
        let response = match result {
            Ok(sha256) => Message::create_success(&request, &sha256)?,
            Err(error) => {
                let mut response = Message::create_failure(uri, &error);
                let failure_count = failure_counts.entry(uri.to_owned()).or_default();
                *failure_count += 1;
                // If the last failure were transient, `apt update` would exit with status 0.
                if is_transient(&error) && *failure_count <= retry_count {
                    response.add_field("Transient-Failure", "true");
                }
                response
            }
        };
        for warning in std::mem::take(&mut worker.warnings) {
            Message::with_text("104 Warning", uri, &warning).write(&mut worker.output)?;
        }
        response.write(&mut worker.output)?;
    }
    Ok(())
}

fn is_transient(error: &anyhow::Error) -> bool {
    use hearth_evidence::FetchError::{NotKnown, Unavailable};
    matches!(
        error.downcast_ref(),
        Some(ClientError::Evidence(Unavailable(_) | NotKnown { .. }))
    ) || matches!(
        error.downcast_ref(),
        Some(hearth_transfer::FetchError::Unavailable { .. })
    )
}

impl<R: BufRead, W: Write> Worker<R, W> {
    /// Returns the SHA-256 that apt is to compare with its index.
    async fn create_file(
        &mut self,
        client: &Client,
        uri: &str,
        path: &Path,
    ) -> anyhow::Result<String> {
        let Uri {
            channel, file_name, ..
        } = Uri::parse(uri)?;
        if let Some(stem) = file_name.strip_suffix(".deb") {
            return self.fetch_binary(client, uri, channel, stem, path).await;
        }
        let packages = match (file_name, self.indexes.get(&channel)) {
            ("Release", _) | ("Packages", None) => {
                Message::with_text("102 Status", uri, &format!("Verifying channel {channel}"))
                    .write(&mut self.output)?;
                let result = self.fetch_packages_file(client, &channel).await;
                let copy = result
                    .as_ref()
                    .cloned()
                    .map_err(|error| format!("{error:#}"));
                self.indexes.insert(channel.clone(), copy);
                result?
            }
            // After a failed `Release`, apt reports only the error of its next guess.
            (_, Some(Err(error))) => bail!("{error}"),
            ("Packages", Some(Ok(packages))) => packages.clone(),
            _ => bail!("a channel has no file {file_name}"),
        };
        let text = match file_name {
            "Release" => format_release(&channel, &compute_release_date(path)?, &packages),
            _ => packages,
        };
        self.announce_download(uri, text.len() as u64)?;
        create_destination(path)?.write_all(text.as_bytes())?;
        Ok(compute_sha256(text.as_bytes()))
    }

    /// apt then shows the destination's size as the progress.
    fn announce_download(&mut self, uri: &str, size: u64) -> std::io::Result<()> {
        Message::new(
            "200 URI Start",
            &[("URI", uri), ("Size", &size.to_string())],
        )
        .write(&mut self.output)
    }

    /// The history is on stable storage before apt sees a version that it assigned.
    async fn fetch_packages_file(
        &mut self,
        client: &Client,
        channel: &ChannelName,
    ) -> anyhow::Result<String> {
        let mut file = HistoryFile::read(client, channel)?;
        let names = self.installed.foreign_instances.list_names();
        let stanzas = self.query_archive(|send| fetch_archive_stanzas(&names, send));
        self.installed
            .foreign_instances
            .set_archive_stanzas(stanzas);
        let names = Vec::from_iter(self.installed.controls.keys().cloned().chain(names));
        let policies = self.query_archive(|send| fetch_installed_policies(&names, send));
        self.installed.pinned_names.extend(policies.pinned_names);
        let mut index = self.fetch_index(client, channel, &mut file.history).await?;
        let unlisted = policies
            .unlisted_names
            .iter()
            .filter_map(|name| self.installed.controls.get(name));
        let result =
            search_installed_patches(client, &index.head, unlisted, &mut file.history).await;
        if self.warn_on_error(result) {
            index = self.fetch_index(client, channel, &mut file.history).await?;
        }
        file.write()?;
        self.warnings.extend(list_warnings(&index));
        let mut packages = String::new();
        let mut builds = BTreeMap::new();
        let mut build_stanzas = Vec::new();
        for Binary { output, build, .. } in &index.binaries {
            let OutputRef { package, output } = output;
            if let Some(build) = build {
                let stem = format!("{}_{package}_{output}", build.sequence);
                let version = build.offer.as_ref().map_or("", Offer::get_source_version);
                let instances = self
                    .installed
                    .foreign_instances
                    .list_archive_stanzas(output.as_str(), version)
                    .map_err(anyhow::Error::msg)?;
                let text = format_stanzas(
                    channel,
                    Control::parse(&build.stanza)?,
                    stem,
                    &build.apt_version,
                    &instances,
                )?;
                build_stanzas.push((output.as_str(), &build.apt_version, text));
                builds.insert(output.as_str(), build);
            }
        }
        let history = file.merge_other_channels()?;
        let relations = self.query_archive(|send| fetch_bounded_relations(send));
        let names = ArchiveOffers::new(&history, &self.installed, &builds).list_names(&relations);
        let mut archive = self.query_archive(|send| fetch_archive_stanzas(&names, send));
        archive.extend(index.replacements.clone());
        let offers = ArchiveOffers::new(&history, &self.installed, &builds);
        for (name, version) in offers.select_versions(&archive, &index.replacements) {
            let control = &archive[name];
            let archive_version = control.get_value("Version");
            match self
                .installed
                .foreign_instances
                .list_archive_stanzas(name, control.get_source_version())
            {
                Ok(instances) => {
                    build_stanzas.retain(|(other, build_version, _)| {
                        *other != name || !must_omit_build(build_version, control, &version)
                    });
                    let stem = format!("archive_{name}_{archive_version}");
                    packages +=
                        &format_stanzas(channel, control.clone(), stem, &version, &instances)?;
                    self.warnings.extend(offers.format_warning(name, control));
                }
                Err(cause) => self.warnings.push(format!(
                    "not offered: the archive's {name} {archive_version} {cause}"
                )),
            }
        }
        Ok(String::from_iter(build_stanzas.into_iter().map(|(.., text)| text)) + &packages)
    }

    /// Selects the builds again if apt's preferences exclude one of them.
    async fn fetch_index(
        &mut self,
        client: &Client,
        channel: &ChannelName,
        history: &mut ChannelHistory,
    ) -> anyhow::Result<ChannelIndex> {
        let previous_history = history.clone();
        let index = self.select_builds(client, channel, history).await?;
        let mut offers = String::new();
        let mut has_upgrade = false;
        for Binary { output, build, .. } in &index.binaries {
            if let Some(build) = build {
                offers += &format!("{}={} ", output.output, build.apt_version);
                has_upgrade |= self
                    .installed
                    .controls
                    .get(output.output.as_str())
                    .is_some_and(|old| old.get_value("Version") != build.apt_version);
            }
        }
        if has_upgrade {
            let names = self.query_archive(|send| fetch_excluded_names(&offers, send));
            if !names.is_empty() {
                self.installed.excluded_names = names;
                *history = previous_history;
                let result = self.select_builds(client, channel, history).await;
                self.installed.excluded_names.clear();
                return result;
            }
        }
        Ok(index)
    }

    async fn select_builds(
        &mut self,
        client: &Client,
        channel: &ChannelName,
        history: &mut ChannelHistory,
    ) -> anyhow::Result<ChannelIndex> {
        let installed = std::mem::take(&mut self.installed);
        let result = ChannelIndex::fetch_with_history(
            client,
            channel.clone(),
            None,
            &installed,
            Some(history),
            |names| self.query_archive(|send| fetch_stanzas_and_providers(names, send)),
        )
        .await;
        self.installed = installed;
        result
    }

    fn query_archive<T: Default>(
        &mut self,
        fetch: impl FnOnce(&mut dyn FnMut(Message) -> anyhow::Result<Message>) -> anyhow::Result<T>,
    ) -> T {
        let mut send_query = |query: Message| {
            query.write(&mut self.output)?;
            Message::read(&mut self.input)?.context("the method's parent process has exited")
        };
        let result = fetch(&mut send_query);
        self.warn_on_error(result)
    }

    fn warn_on_error<T: Default>(&mut self, result: anyhow::Result<T>) -> T {
        result.unwrap_or_else(|error| {
            self.warnings.push(format!(
                "a version may hide an update from the archive: {error:#}"
            ));
            T::default()
        })
    }

    /// Returns the SHA-256 of the file as it was built, because the index cannot know any other.
    async fn fetch_binary(
        &mut self,
        client: &Client,
        uri: &str,
        channel: ChannelName,
        stem: &str,
        path: &Path,
    ) -> anyhow::Result<String> {
        let (name, version) = stem
            .split_once('=')
            .map_or((stem, None), |(name, version)| (name, Some(version)));
        let (sequence, (source, binary)) = name
            .split_once('_')
            .and_then(|(sequence, rest)| Some((sequence.parse().ok()?, rest.rsplit_once('_')?)))
            .with_context(|| format!("expected SEQUENCE_SOURCE_BINARY.deb, got {stem}.deb"))?;
        let output: OutputRef = format!("{source}:{binary}").parse()?;
        // The other instance may be newer than apt's lists.
        let instances = &self.installed.foreign_instances;
        if !instances.list_architectures(binary).is_empty() {
            let history = HistoryFile::read(client, &channel)?.history;
            let builds = history
                .get(&output.package)
                .and_then(|binaries| binaries.get(&output.output));
            let build = builds
                .into_iter()
                .flat_map(|binary| &binary.builds)
                .rfind(|build| {
                    build
                        .offer
                        .as_ref()
                        .is_some_and(|offer| offer.sequence == sequence)
                });
            instances.check_installable(&output, build)?;
        }
        let query = Query {
            roots: [output.clone()].into(),
            release_sequence: Some(sequence),
            ..Query::new(channel, [])
        };
        let graph = client.fetch_graph(query).await?;
        self.warnings.extend(list_release_warnings(&graph));
        let blob = find_blob_to_install(&graph, &output)?;
        self.announce_download(uri, blob.size)?;
        let fetcher = match &mut self.fetcher {
            Some(fetcher) => fetcher,
            empty => empty.insert(client.create_output_fetcher(&graph.charter).await),
        };
        fetch_output_file(
            fetcher,
            blob,
            Some(binary),
            ".deb",
            u64::MAX,
            create_destination(path)?,
        )
        .await?;
        let sha256 = hash_file(path)?;
        if let Some(version) = version {
            write_revised_file(path, &sha256, version, path)
                .with_context(|| format!("cannot give {output} the version {version}"))?;
        }
        Ok(sha256)
    }
}

/// The two paths may be equal.
pub(super) fn write_revised_file(
    built_path: &Path,
    built_sha256: &str,
    version: &str,
    path: &Path,
) -> anyhow::Result<()> {
    let built_file = fs_err::File::open(built_path)?;
    let size = built_file.metadata()?.len();
    replace_deb_version(
        BufReader::new(built_file),
        (size, built_sha256),
        version,
        BufWriter::new(create_destination(path)?),
    )
}

/// Replaces `path` with an empty file. A reader of the old one keeps its content.
pub(super) fn create_destination(path: &Path) -> std::io::Result<fs_err::File> {
    ignore_not_found(fs_err::remove_file(path))?;
    fs_err::File::create_new(path)
}

/// Returns what weakens the guarantee for the files of `graph`.
pub(super) fn list_release_warnings(graph: &VerifiedGraph) -> impl Iterator<Item = String> {
    let release = &graph.release;
    let old_format_warning = release
        .domain
        .is_none()
        .then(|| format_old_format_warning(&release.channel, release.sequence));
    format_recency_warning(graph)
        .into_iter()
        .chain(old_format_warning)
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

/// `stem` is the file's name, without the version and the extension. `instances` are the archive's
/// stanzas of its other architectures.
fn format_stanzas(
    channel: &ChannelName,
    mut control: Control,
    mut stem: String,
    apt_version: &str,
    instances: &[&Control],
) -> anyhow::Result<String> {
    if apt_version != control.get_value("Version") {
        control.replace_version(apt_version);
        control.set_value(
            "Size",
            compute_revised_size(control.get_value("Size").parse()?).to_string(),
        );
        stem += &format!("={apt_version}");
    }
    let mut text = format!("{control}Filename: {channel}/{stem}.deb\n\n");
    for &instance in instances {
        let [name, architecture, version, size] =
            ["Package", "Architecture", "Version", "Size"].map(|key| instance.get_value(key));
        let size = size.parse::<u64>()? + control.get_value("Size").parse::<u64>()?;
        let mut instance = instance.clone();
        instance.adopt_versions(&control);
        instance.set_value("Size", compute_revised_size(size).to_string());
        text += &format!(
            "{instance}Filename: {channel}/foreign_{name}:{architecture}_{version}_{stem}.deb\n\n"
        );
    }
    Ok(text)
}

fn format_release(channel: &ChannelName, date: &str, packages: &str) -> String {
    format!(
        "Origin: Hearth\nSuite: {channel}\nDate: {date}\nArchitectures: all {ARCHITECTURE}\nSHA256:\n {} {} Packages\n",
        compute_sha256(packages.as_bytes()),
        packages.len(),
    )
}

pub(super) fn hash_file(path: &Path) -> anyhow::Result<String> {
    let mut file = fs_err::File::open(path)?;
    let mut hasher = Sha256::new();
    let mut buffer = vec![0; 1 << 16];
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    Ok(hex::encode(hasher.finalize()))
}
