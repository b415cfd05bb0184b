//! Downloads from a Debian archive. Every file is reached by hash from the signed `InRelease`.

use std::io::Read;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use hearth_client::get_unix_seconds;
use hearth_io::{ClientOptions, Download, HttpClient, HttpUrl, WithHint, build_client};
use sha2::{Digest, Sha256};

use crate::index::{ArchiveFile, Stanza, SuiteIndex, SuitePriority};
use crate::{ARCHITECTURE, SuiteDates};

const MAX_RELEASE_BYTES: usize = 16 << 20;
/// The limit of a download, and of an index after decompression.
const MAX_FILE_BYTES: u64 = 1 << 30;
/// The forms of a date that apt accepts, without the weekday and the zone.
const DATE_FORMATS: [&str; 3] = ["%d %b %Y %T", "%d-%b-%y %T", "%b %d %T %Y"];

/// The component `main` of several suites.
pub struct Archive {
    http: HttpClient,
    /// The mirror of each suite. Only these URLs have credentials, so no recipe or message can.
    mirror_urls: Vec<HttpUrl>,
    pub(crate) suites: Vec<Suite>,
}

#[derive(Debug)]
pub(crate) struct Suite {
    pub name: String,
    /// Its fields `Suite` and `Codename`.
    pub signed_names: Vec<String>,
    pub priority: SuitePriority,
    pub mirror_url: String,
    pub unix_seconds: u64,
    files: Vec<ArchiveFile>,
    has_files_by_hash: bool,
}

impl Suite {
    /// Parses the signed text of `InRelease`. `mirror_url` has no credentials and no final slash.
    pub(crate) fn parse(
        text: &str,
        mirror_url: &str,
        suite: &str,
        now_unix_seconds: u64,
    ) -> anyhow::Result<Self> {
        let stanza = Stanza::parse(text)?;
        let names = Vec::from_iter(
            ["Suite", "Codename"]
                .iter()
                .filter_map(|key| stanza.find_field(key)),
        );
        ensure!(
            names.contains(&suite),
            "InRelease is signed for {names:?}, not for the suite {suite:?}"
        );
        if let Some(date) = stanza.find_field("Valid-Until") {
            ensure!(
                parse_date(date)? >= now_unix_seconds,
                "InRelease of {suite} expired on {date}"
            );
        }
        Ok(Self {
            name: suite.to_owned(),
            signed_names: names.into_iter().map(str::to_owned).collect(),
            priority: SuitePriority::from_release(&stanza),
            mirror_url: mirror_url.to_owned(),
            unix_seconds: parse_date(stanza.get_field("Date")?)?,
            files: stanza.parse_files("SHA256", &format!("{mirror_url}/dists/{suite}"))?,
            has_files_by_hash: stanza.has_flag("Acquire-By-Hash"),
        })
    }
}

/// Like apt, it ignores the weekday and accepts only UTC.
pub(crate) fn parse_date(text: &str) -> anyhow::Result<u64> {
    let mut words = Vec::from_iter(text.split_whitespace().skip(1));
    words.pop_if(|zone| ["GMT", "UTC", "Z"].contains(zone) || zone.parse() == Ok(0));
    DATE_FORMATS
        .iter()
        .find_map(|format| chrono::NaiveDateTime::parse_from_str(&words.join(" "), format).ok())
        .and_then(|time| time.and_utc().timestamp().try_into().ok())
        .with_context(|| format!("InRelease has the invalid date {text:?}"))
}

impl Archive {
    /// Fetches each suite's `InRelease`, which a key of `keyring` must have signed, from the first
    /// mirror that has one that is no older than in `dates`. Debian serves `SUITE-security` from
    /// `MIRROR-security`, which comes last.
    pub async fn open(
        mirror_urls: &[HttpUrl],
        suite_names: &[String],
        keyring: &Path,
        dates: &SuiteDates,
    ) -> anyhow::Result<Self> {
        let http = build_client(&ClientOptions::default())?;
        if let Some(url) = mirror_urls.iter().find(|url| url.has_query()) {
            bail!("the mirror URL {url} has a query, which every recipe would repeat");
        }
        let mirror_urls = mirror_urls.iter().map(HttpUrl::without_final_slash);
        let mut suites = Vec::new();
        let mut suite_urls = Vec::new();
        for name in suite_names {
            let security_urls = mirror_urls
                .clone()
                .filter(|url| name.ends_with("-security") && url.get_path().ends_with("/debian"))
                .map(|url| url.with_path(&format!("{}-security", url.get_path())));
            let urls = mirror_urls.clone().chain(security_urls);
            let parse_release = |mirror_url: &HttpUrl, message: &[u8]| {
                let text = verify_message(message, keyring)?;
                Suite::parse(
                    &text,
                    &format_public_url(mirror_url),
                    name,
                    get_unix_seconds(),
                )
            };
            // Any other error is reported below.
            let check_date = |mirror_url: &HttpUrl, message: &[u8]| {
                parse_release(mirror_url, message).map_or(Ok(()), |suite| dates.check_suite(&suite))
            };
            let (mirror_url, message) = download_release(&http, urls, name, &check_date).await?;
            suites.push(parse_release(&mirror_url, &message)?);
            suite_urls.push(mirror_url);
        }
        Ok(Self {
            http,
            mirror_urls: suite_urls,
            suites,
        })
    }

    /// Returns a digest that changes with the content of any suite.
    pub fn compute_digest(&self) -> String {
        let files = self.suites.iter().flat_map(|suite| &suite.files);
        compute_sha256(String::from_iter(files.map(|file| file.sha256.as_str())).as_bytes())
    }

    /// Returns the date of the newest `InRelease`.
    pub(crate) fn get_unix_seconds(&self) -> u64 {
        self.suites
            .iter()
            .map(|suite| suite.unix_seconds)
            .max()
            .unwrap_or_default()
    }

    pub(crate) async fn fetch_file(&self, file: &ArchiveFile) -> anyhow::Result<Vec<u8>> {
        let find_url = |mirror_url: &HttpUrl| {
            let path = file.url.strip_prefix(&format_public_url(mirror_url))?;
            path.starts_with('/').then(|| mirror_url.join(path))
        };
        let url = self.mirror_urls.iter().find_map(find_url);
        let url = url.with_context(|| format!("no mirror has {}", file.url))?;
        let bytes = Download::new(&self.http, &url)
            .read_to_end(file.size.min(MAX_FILE_BYTES) as usize)
            .await
            .with_context(|| format!("cannot download {url}"))?;
        let sha256 = compute_sha256(&bytes);
        ensure!(
            sha256 == file.sha256,
            "{url} has sha256 {sha256}, but the archive signed {}",
            file.sha256
        );
        Ok(bytes)
    }

    pub(crate) async fn fetch_indexes(&self) -> anyhow::Result<Vec<SuiteIndex<'_>>> {
        try_join_all(self.suites.iter().map(async |suite| {
            let (sources, binaries) = futures::try_join!(
                self.fetch_index(suite, "/main/source/Sources.xz"),
                self.fetch_binary_index(suite)
            )?;
            Ok(SuiteIndex {
                name: &suite.name,
                priority: suite.priority,
                mirror_url: &suite.mirror_url,
                sources,
                binaries,
            })
        }))
        .await
    }

    pub(crate) async fn fetch_binary_index(&self, suite: &Suite) -> anyhow::Result<String> {
        self.fetch_index(suite, &format!("/main/binary-{ARCHITECTURE}/Packages.xz"))
            .await
    }

    /// A mirror that is being updated has the signed file only under its hash, and a partial mirror
    /// may have it only under its name.
    async fn fetch_index(&self, suite: &Suite, suffix: &str) -> anyhow::Result<String> {
        let file = suite
            .files
            .iter()
            .find(|file| file.url.ends_with(suffix))
            .with_context(|| format!("InRelease does not list {suffix}"))?;
        let hash_url = file
            .url
            .rsplit_once('/')
            .filter(|_| suite.has_files_by_hash)
            .map(|(directory, _)| format!("{directory}/by-hash/SHA256/{}", file.sha256));
        let bytes = find_first_success(
            hash_url.into_iter().chain([file.url.clone()]),
            async |url| {
                self.fetch_file(&ArchiveFile {
                    url,
                    ..file.clone()
                })
                .await
            },
        )
        .await?;
        let mut text = Vec::new();
        let mut reader =
            liblzma::read::XzDecoder::new_multi_decoder(&bytes[..]).take(MAX_FILE_BYTES);
        reader
            .read_to_end(&mut text)
            .with_context(|| format!("cannot decompress {}", file.url))?;
        ensure!(
            reader.limit() > 0,
            "{} expands to the limit of {MAX_FILE_BYTES} bytes",
            file.url
        );
        Ok(String::from_utf8_lossy(&text).into_owned())
    }
}

fn format_public_url(mirror_url: &HttpUrl) -> String {
    mirror_url
        .to_public_string()
        .trim_end_matches('/')
        .to_owned()
}

/// Returns the hexadecimal SHA-256 of all that `reader` yields.
pub(crate) fn hash_reader(mut reader: impl std::io::Read) -> std::io::Result<String> {
    let mut hasher = Sha256::new();
    let mut buffer = vec![0; 1 << 16];
    while let length @ 1.. = reader.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    Ok(hex::encode(hasher.finalize()))
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> String {
    hex::encode(Sha256::digest(bytes))
}

/// Returns the first successful `attempt`, or else the errors of all.
async fn find_first_success<C, T>(
    candidates: impl IntoIterator<Item = C>,
    attempt: impl AsyncFn(C) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut messages = Vec::new();
    for candidate in candidates {
        match attempt(candidate).await {
            Ok(value) => return Ok(value),
            Err(error) => messages.push(format!("{error:#}")),
        }
    }
    bail!(messages.join("\n"))
}

/// Returns the first mirror that has an `InRelease` of `suite` that passes `check_release`, and that
/// file. A mirror that does not answer is retried only after all have failed.
async fn download_release(
    http: &HttpClient,
    mirror_urls: impl Iterator<Item = HttpUrl> + Clone,
    suite: &str,
    check_release: &impl Fn(&HttpUrl, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<(HttpUrl, Vec<u8>)> {
    let try_mirrors = |has_fallback| {
        find_first_success(mirror_urls.clone(), async move |mirror_url: HttpUrl| {
            let url = mirror_url.join(&format!("dists/{suite}/InRelease"));
            let download = Download::new(http, &url).with_fallback(has_fallback);
            let result = download.read_to_end(MAX_RELEASE_BYTES).await;
            let message = result.with_context(|| format!("cannot download {url}"))?;
            check_release(&mirror_url, &message)?;
            Ok((mirror_url, message))
        })
    };
    match try_mirrors(true).await {
        Err(_) => try_mirrors(false).await,
        success => success,
    }
}

/// Returns the text that `gpgv` verified, so that nothing outside the signature is ever parsed.
fn verify_message(message: &[u8], keyring: &Path) -> anyhow::Result<String> {
    let keyring = fs_err::canonicalize(keyring)
        .with_hint("install debian-archive-keyring, or pass --keyring")?;
    let directory = tempfile::tempdir()?;
    fs_err::write(directory.path().join("message"), message)?;
    let output = Command::new("gpgv")
        .current_dir(directory.path())
        .args([
            "--homedir=.",
            "--status-fd=1",
            "--weak-digest=SHA1",
            "--output=text",
            "--keyring",
        ])
        .args([keyring.as_path(), Path::new("message")])
        .output()
        .context("cannot run gpgv")
        .with_hint("install the package gpgv")?;
    ensure!(
        has_good_signature(&String::from_utf8_lossy(&output.stdout)),
        "InRelease has no valid signature by a key of {}:\n{}",
        keyring.display(),
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(fs_err::read_to_string(directory.path().join("text"))?)
}

/// An archive signs with several keys, and a keyring may lack some. `gpgv` then exits with an error,
/// so its `status` lines decide.
pub(crate) fn has_good_signature(status: &str) -> bool {
    let count_lines = |keyword| {
        status
            .lines()
            .filter(|line| line.split(' ').nth(1) == Some(keyword))
            .count()
    };
    count_lines("GOODSIG") > 0
        && count_lines("PLAINTEXT") <= 1
        && ["BADSIG", "BADARMOR", "ERROR", "NODATA", "UNEXPECTED"].map(count_lines) == [0; 5]
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    /// Sends one of `responses` to each connection.
    fn start_mirror(responses: &'static [&'static str]) -> HttpUrl {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for response in responses {
                let mut stream = listener.accept().unwrap().0;
                BufReader::new(&stream)
                    .lines()
                    .map_while(Result::ok)
                    .find(String::is_empty);
                stream.write_all(response.as_bytes()).unwrap();
            }
        });
        url.parse().unwrap()
    }

    #[tokio::test]
    async fn stale_mirror_is_skipped() {
        let http = build_client(&ClientOptions::default()).unwrap();
        let urls = [
            start_mirror(&["HTTP/1.0 200 OK\r\n\r\nstale"]),
            start_mirror(&["HTTP/1.0 200 OK\r\n\r\ncurrent"]),
        ];
        let check_release = |_: &HttpUrl, message: &[u8]| {
            ensure!(message == b"current");
            Ok(())
        };
        let result = download_release(&http, urls.iter().cloned(), "trixie", &check_release).await;
        assert_eq!(result.unwrap().0, urls[1]);
    }

    #[tokio::test]
    async fn unanswering_mirror_is_retried_only_after_the_others() {
        const RELEASE: &str = "HTTP/1.0 200 OK\r\n\r\nrelease";
        let http = build_client(&ClientOptions::default()).unwrap();
        for (second_responses, expected_index) in
            [(&[RELEASE], 1), (&["HTTP/1.0 404 No\r\n\r\n"], 0)]
        {
            let urls = [
                start_mirror(&["", "", RELEASE]),
                start_mirror(second_responses),
            ];
            let result =
                download_release(&http, urls.iter().cloned(), "trixie", &|_, _| Ok(())).await;
            assert_eq!(result.unwrap().0, urls[expected_index]);
        }
    }
}
