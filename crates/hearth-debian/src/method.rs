//! apt's method protocol, for the source `deb [trusted=yes] hearth:HOME CHANNEL/`.
//!
//! | File in `HOME/CHANNEL` | Content |
//! |---|---|
//! | `Release`, `Packages` | the installable binaries of the latest release |
//! | `SEQUENCE_SOURCE_BINARY.deb` | that output, if the policy accepts it at the time of the request |

use std::collections::{BTreeSet, HashMap};
use std::io::{BufRead, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, anyhow, bail};
use hearth_client::{Client, Directories, get_unix_seconds};
use hearth_core::{ChannelName, OutputRef};
use hearth_io::hint::escape_control_characters;
use hearth_transfer::Fetcher;
use hearth_verify::{Freshness, Query};
use sha2::{Digest, Sha256};

use crate::ARCHITECTURE;
use crate::archive::compute_sha256;
use crate::channel::{ChannelIndex, find_file, find_installable_blob};

const MAX_REFUSAL_WARNING_COUNT: usize = 10;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Repository {
    home: PathBuf,
    channel: ChannelName,
}

impl Repository {
    /// Returns the repository and the file name of `uri`.
    fn parse_uri(uri: &str) -> Option<(Self, &str)> {
        let (directory, file_name) = uri.strip_prefix("hearth:")?.rsplit_once('/')?;
        let (home, channel) = directory
            .rsplit_once('/')
            .filter(|(home, _)| home.starts_with('/'))?;
        Some((
            Self {
                home: home.into(),
                channel: channel.parse().ok()?,
            },
            file_name,
        ))
    }

    fn open_client(&self) -> anyhow::Result<Client> {
        Ok(Client::open(&Directories::under(&self.home))?)
    }
}

struct Method<W> {
    output: W,
    /// The text of `Packages`, or the error, so that it agrees with the `Release` before it.
    indexes: HashMap<Repository, Result<String, String>>,
    /// A fetcher remembers which sources are corrupt or slow.
    fetchers: HashMap<Repository, Fetcher>,
}

/// Answers apt's requests on `input`, one at a time, until it ends.
pub async fn serve_apt_method(input: impl BufRead, output: impl Write) -> anyhow::Result<()> {
    let mut method = Method {
        output,
        indexes: HashMap::new(),
        fetchers: HashMap::new(),
    };
    method.send_message(
        "100 Capabilities",
        &[("Version", "1.0"), ("Single-Instance", "true")],
    )?;
    let mut lines: Vec<String> = Vec::new();
    for line in input.lines() {
        let line = line?;
        if !line.is_empty() {
            lines.push(line);
            continue;
        }
        let find_field = |prefix| lines.iter().find_map(|line| line.strip_prefix(prefix));
        if lines.first().is_some_and(|line| line.starts_with("600 ")) {
            let (uri, path) = (find_field("URI: ").zip(find_field("Filename: ")))
                .context("apt's request lacks URI or Filename")?;
            method.handle_request(uri, path).await?;
        }
        lines.clear();
    }
    Ok(())
}

impl<W: Write> Method<W> {
    fn send_message(&mut self, status: &str, fields: &[(&str, &str)]) -> std::io::Result<()> {
        // A publisher's text must not become a field or a message.
        let format_field = |&(key, value): &(&str, &str)| match key {
            "Message" => format!(
                "{key}: {}\n",
                escape_control_characters(value).replace('\n', " ")
            ),
            _ => format!("{key}: {value}\n"),
        };
        writeln!(
            self.output,
            "{status}\n{}",
            String::from_iter(fields.iter().map(format_field))
        )?;
        self.output.flush()
    }

    async fn handle_request(&mut self, uri: &str, path: &str) -> std::io::Result<()> {
        match self
            .create_file(uri, path.as_ref())
            .await
            .and_then(|()| hash_file(path.as_ref()))
        {
            Ok((size, sha256)) => {
                let size = &*size.to_string();
                self.send_message("200 URI Start", &[("URI", uri), ("Size", size)])?;
                self.send_message(
                    "201 URI Done",
                    &[
                        ("URI", uri),
                        ("Filename", path),
                        ("Size", size),
                        ("Checksum-FileSize-Hash", size),
                        ("SHA256-Hash", &sha256),
                    ],
                )
            }
            Err(error) => self.send_message(
                "400 URI Failure",
                &[("URI", uri), ("Message", &format!("{error:#}"))],
            ),
        }
    }

    async fn create_file(&mut self, uri: &str, path: &Path) -> anyhow::Result<()> {
        let (repository, file_name) = Repository::parse_uri(uri)
            .context("expected the source `deb [trusted=yes] hearth:/HOME CHANNEL/`")?;
        let text = match (file_name, file_name.strip_suffix(".deb")) {
            (_, Some(stem)) => return self.fetch_binary(&repository, stem, path).await,
            ("Packages", _) => self.fetch_index(&repository, uri).await?,
            ("Release", _) => format_release(
                &repository.channel,
                &self.fetch_index(&repository, uri).await?,
            ),
            _ => {
                // After a failed `Release`, apt reports only the error of its next guess.
                if let Some(Err(error)) = self.indexes.get(&repository) {
                    bail!("{error}");
                }
                bail!("a channel has no file {file_name}")
            }
        };
        Ok(hearth_io::fs::write_atomic(path, text.as_bytes())?)
    }

    async fn fetch_index(&mut self, repository: &Repository, uri: &str) -> anyhow::Result<String> {
        if !self.indexes.contains_key(repository) {
            let result = async {
                ChannelIndex::fetch(&repository.open_client()?, repository.channel.clone(), None)
                    .await
            }
            .await;
            for warning in result.iter().flat_map(list_warnings) {
                self.send_message("104 Warning", &[("URI", uri), ("Message", &warning)])?;
            }
            let result = result
                .map(|index| format_packages(&index))
                .map_err(|error| format!("{error:#}"));
            self.indexes.insert(repository.clone(), result);
        }
        self.indexes[repository]
            .clone()
            .map_err(|error| anyhow!(error))
    }

    async fn fetch_binary(
        &mut self,
        repository: &Repository,
        stem: &str,
        path: &Path,
    ) -> anyhow::Result<()> {
        let [sequence, source, binary] = Vec::from_iter(stem.split('_'))[..] else {
            bail!("expected SEQUENCE_SOURCE_BINARY.deb, got {stem}.deb");
        };
        let output: OutputRef = format!("{source}:{binary}").parse()?;
        let query = Query {
            roots: [output.clone()].into(),
            release_sequence: Some(sequence.parse()?),
            ..Query::new(repository.channel.clone(), [])
        };
        let client = repository.open_client()?;
        let graph = client.fetch_graph(query).await?;
        let blob = find_installable_blob(&graph, &output)?;
        if !self.fetchers.contains_key(repository) {
            self.fetchers.insert(
                repository.clone(),
                client.create_output_fetcher(&graph.charter).await,
            );
        }
        let staging = tempfile::tempdir_in(path.parent().unwrap_or(path))?;
        let tree = staging.path().join("output");
        self.fetchers[repository].fetch_to_path(blob, &tree).await?;
        Ok(fs_err::rename(
            find_file(&tree.join(binary), ".deb")?,
            path,
        )?)
    }
}

fn list_warnings(index: &ChannelIndex) -> Vec<String> {
    let refusals = BTreeSet::from_iter(
        index
            .binaries
            .iter()
            .filter_map(|(_, stanza)| stanza.as_ref().err()),
    );
    let mut warnings = Vec::from_iter(
        refusals
            .iter()
            .take(MAX_REFUSAL_WARNING_COUNT)
            .map(|reason| format!("not offered: {reason}")),
    );
    if refusals.len() > warnings.len() {
        warnings.push(format!(
            "and {} more refusals; see `hearth status`",
            refusals.len() - warnings.len()
        ));
    }
    let (head, sequence) = (&index.head, index.head.release.sequence);
    if matches!(head.freshness, Freshness::Old | Freshness::Outdated) {
        warnings.push(format!(
            "release {sequence} may not be the latest: the newest evidence is of {}",
            head.cosigned_at
        ));
    }
    if head.is_stale(get_unix_seconds()) {
        warnings.push(format!("release {sequence} has expired"));
    }
    warnings
}

fn format_packages(index: &ChannelIndex) -> String {
    let (release, mut text) = (&index.head.release, String::new());
    for (OutputRef { package, output }, stanza) in &index.binaries {
        if let Ok(stanza) = stanza {
            text.extend(
                stanza
                    .lines()
                    .filter(|line| !line.starts_with("Filename:"))
                    .flat_map(|line| [line, "\n"]),
            );
            text += &format!(
                "Filename: {}/{}_{package}_{output}.deb\n\n",
                release.channel, release.sequence
            );
        }
    }
    text
}

/// apt ignores a `Release` that is dated before its copy. A change of the policy or a new record
/// changes the index within one release, so the date is the current time.
fn format_release(channel: &ChannelName, packages: &str) -> String {
    format!(
        "Origin: Hearth\nSuite: {channel}\nDate: {}\nArchitectures: all {ARCHITECTURE}\nSHA256:\n {} {} Packages\n",
        httpdate::fmt_http_date(SystemTime::now()),
        compute_sha256(packages.as_bytes()),
        packages.len(),
    )
}

/// Returns the size and the SHA-256.
fn hash_file(path: &Path) -> anyhow::Result<(u64, String)> {
    let (mut file, mut hasher, mut buffer) =
        (fs_err::File::open(path)?, Sha256::new(), vec![0; 1 << 16]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    Ok((file.metadata()?.len(), hex::encode(hasher.finalize())))
}
