//! Downloads from a Debian archive. Every file is reached by hash from the signed `InRelease`.

use std::io::Read;
use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use hearth_io::{ClientOptions, WithHint, build_client};
use sha2::{Digest, Sha256};

use crate::ARCHITECTURE;
use crate::index::{ArchiveFile, Stanza};

const MAX_RELEASE_BYTES: u64 = 16 << 20;
/// The limit of a download, and of an index after decompression.
const MAX_FILE_BYTES: u64 = 1 << 30;
const MAX_REDIRECT_COUNT: usize = 10;

/// The component `main` of one suite.
pub struct Archive {
    http: reqwest::Client,
    pub(crate) mirror_url: String,
    pub(crate) release: Release,
}

#[derive(Debug)]
pub(crate) struct Release {
    pub unix_seconds: u64,
    files: Vec<ArchiveFile>,
}

impl Release {
    pub(crate) fn parse(text: &str, suite: &str, now: SystemTime) -> anyhow::Result<Self> {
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
        let parse_date = |text: &str| {
            httpdate::parse_http_date(&text.replace("UTC", "GMT").replace("+0000", "GMT"))
                .with_context(|| format!("InRelease has the invalid date {text:?}"))
        };
        if let Some(date) = stanza.find_field("Valid-Until") {
            ensure!(parse_date(date)? >= now, "InRelease expired on {date}");
        }
        let date = parse_date(stanza.get_field("Date")?)?;
        Ok(Self {
            unix_seconds: date.duration_since(UNIX_EPOCH)?.as_secs(),
            files: stanza.parse_files("SHA256", &format!("dists/{suite}"))?,
        })
    }
}

impl Archive {
    /// Fetches the suite's `InRelease`, which a key of `keyring` must have signed.
    pub async fn open(mirror_url: &str, suite: &str, keyring: &Path) -> anyhow::Result<Self> {
        let http = build_client(&ClientOptions {
            max_redirects: MAX_REDIRECT_COUNT,
            ..ClientOptions::default()
        })?;
        let mirror_url = mirror_url.trim().trim_end_matches('/').to_owned();
        let url = format!("{mirror_url}/dists/{suite}/InRelease");
        let message = download_url(&http, &url, MAX_RELEASE_BYTES).await?;
        let release = Release::parse(
            &verify_message(&message, keyring)?,
            suite,
            SystemTime::now(),
        )?;
        Ok(Self {
            http,
            mirror_url,
            release,
        })
    }

    pub(crate) async fn fetch_file(&self, file: &ArchiveFile) -> anyhow::Result<Vec<u8>> {
        let url = format!("{}/{}", self.mirror_url, file.path);
        let bytes = download_url(&self.http, &url, file.size.min(MAX_FILE_BYTES)).await?;
        let sha256 = compute_sha256(&bytes);
        ensure!(
            sha256 == file.sha256,
            "{url} has sha256 {sha256}, but the archive signed {}",
            file.sha256
        );
        Ok(bytes)
    }

    pub(crate) async fn fetch_source_index(&self) -> anyhow::Result<String> {
        self.fetch_index("/main/source/Sources.xz").await
    }

    pub(crate) async fn fetch_binary_index(&self) -> anyhow::Result<String> {
        self.fetch_index(&format!("/main/binary-{ARCHITECTURE}/Packages.xz"))
            .await
    }

    async fn fetch_index(&self, suffix: &str) -> anyhow::Result<String> {
        let file = (self.release.files.iter())
            .find(|file| file.path.ends_with(suffix))
            .with_context(|| format!("InRelease does not list {suffix}"))?;
        let (bytes, mut text) = (self.fetch_file(file).await?, Vec::new());
        let mut reader =
            liblzma::read::XzDecoder::new_multi_decoder(&bytes[..]).take(MAX_FILE_BYTES);
        reader
            .read_to_end(&mut text)
            .with_context(|| format!("cannot decompress {}", file.path))?;
        ensure!(
            reader.limit() > 0,
            "{} expands to the limit of {MAX_FILE_BYTES} bytes",
            file.path
        );
        Ok(String::from_utf8_lossy(&text).into_owned())
    }
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> String {
    hex::encode(Sha256::digest(bytes))
}

async fn download_url(
    http: &reqwest::Client,
    url: &str,
    max_bytes: u64,
) -> anyhow::Result<Vec<u8>> {
    let download = async {
        let (mut response, mut bytes) =
            (http.get(url).send().await?.error_for_status()?, Vec::new());
        while let Some(chunk) = response.chunk().await? {
            bytes.extend_from_slice(&chunk);
            ensure!(
                bytes.len() as u64 <= max_bytes,
                "the response exceeds {max_bytes} bytes"
            );
        }
        Ok(bytes)
    };
    download
        .await
        .with_context(|| format!("cannot download {url}"))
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
