//! Serves the channels of one client to apt.
//!
//! | File in `HOME/CHANNEL` | Content |
//! |---|---|
//! | `Release`, `Packages` | the newest installable build of each binary |
//! | `SEQUENCE_SOURCE_BINARY=LABEL.deb` | that output with a [`VersionLabel`], if the policy accepts it at the time of the request |
//! | `archive_BINARY_ARCHIVE-VERSION=LABEL.deb` | a file from the archive with that label; the parent process serves it |
//! | `foreign_BINARY:ARCHITECTURE_ARCHIVE-VERSION_FILE` | a file from the archive that dpkg accepts beside `FILE`; the parent process serves it |

use std::collections::HashMap;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use hearth_client::{Client, ClientError, format_old_format_warning, format_recency_warning};
use hearth_core::{ChannelName, OutputRef};
use hearth_io::fs::ignore_not_found;
use hearth_transfer::Fetcher;
use hearth_verify::{Query, VerifiedGraph};

use super::Uri;
use super::history::{HistoryFile, compute_release_date, read_previous_release};
use super::http_options::detect_proxies;
use super::message::Message;
use super::packages_file::PackagesGenerator;
use super::privileges::{drop_privileges, open_client};
use crate::ARCHITECTURE;
use crate::archive::{compute_sha256, hash_reader};
use crate::deb::replace_deb_version;
use crate::extract::fetch_output_file;
use crate::installed::InstalledBinaries;
use crate::release::find_blob_to_install;
use crate::version::VersionLabel;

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
    let client = open_client(home, &configuration).and_then(|client| {
        let status_path =
            configuration.get_path_option(&["Dir", "Dir::State", "Dir::State::status"]);
        worker.installed = InstalledBinaries::read(&status_path)?;
        if let Some(user) = configuration.find_sandbox_user() {
            worker.warnings.extend(drop_privileges(&client, user)?);
        }
        detect_proxies(&client);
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
                let result = self.fetch_packages_file(client, &channel, path).await;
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

    /// `destination` is the path of the requested file.
    async fn fetch_packages_file(
        &mut self,
        client: &Client,
        channel: &ChannelName,
        destination: &Path,
    ) -> anyhow::Result<String> {
        let mut generator = PackagesGenerator {
            client,
            channel,
            installed: &mut self.installed,
            warnings: &mut self.warnings,
            send_query: &mut |query: Message| {
                query.write(&mut self.output)?;
                Message::read(&mut self.input)?.context("the method's parent process has exited")
            },
        };
        generator
            .generate_text(&read_previous_release(destination)?)
            .await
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
            write_revised_file(path, &sha256, &VersionLabel::parse(version), path)
                .with_context(|| format!("cannot give {output} the version {version}"))?;
        }
        Ok(sha256)
    }
}

/// The two paths may be equal.
pub(super) fn write_revised_file(
    built_path: &Path,
    built_sha256: &str,
    label: &VersionLabel,
    path: &Path,
) -> anyhow::Result<()> {
    let built_file = fs_err::File::open(built_path)?;
    let size = built_file.metadata()?.len();
    replace_deb_version(
        BufReader::new(built_file),
        (size, built_sha256),
        label,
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

fn format_release(channel: &ChannelName, date: &str, packages: &str) -> String {
    format!(
        "Origin: Hearth\nSuite: {channel}\nDate: {date}\nArchitectures: all {ARCHITECTURE}\nSHA256:\n {} {} Packages\n",
        compute_sha256(packages.as_bytes()),
        packages.len(),
    )
}

pub(super) fn hash_file(path: &Path) -> anyhow::Result<String> {
    Ok(hash_reader(fs_err::File::open(path)?)?)
}
