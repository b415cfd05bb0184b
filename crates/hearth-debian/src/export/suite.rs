//! The index of an export and its signed `InRelease`.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use flate2::write::GzEncoder;
use hearth_core::{MAX_EPOCH, Release};
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, write_durable};

use super::ExportOptions;
use super::pool::ExportedFile;
use crate::ARCHITECTURE;
use crate::archive::compute_sha256;

/// Writes `dists/CHANNEL`. apt fetches the index by its hash, so a reader never mixes two exports.
pub(super) fn write_suite(
    options: &ExportOptions<'_>,
    release: &Release,
    files: &BTreeMap<String, ExportedFile>,
) -> anyhow::Result<()> {
    let suite_directory = options.directory.join(format!("dists/{}", release.channel));
    let index_directory = format!("main/binary-{ARCHITECTURE}");
    let hash_directory = suite_directory
        .join(&index_directory)
        .join("by-hash/SHA256");
    let text = String::from_iter(files.values().flat_map(|file| [&*file.stanza, "\n"]));
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::new(3));
    encoder.write_all(text.as_bytes())?;
    let compressed_bytes = encoder.finish()?;
    let compressed_sha256 = compute_sha256(&compressed_bytes);
    let release_path = suite_directory.join("InRelease");
    let old_text = ignore_not_found(fs_err::read_to_string(&release_path))?.unwrap_or_default();
    // apt ignores an `InRelease` that is dated before its copy.
    let date = old_text
        .lines()
        .filter_map(|line| httpdate::parse_http_date(line.strip_prefix("Date: ")?).ok())
        .fold(SystemTime::now(), SystemTime::max);
    let expiry = UNIX_EPOCH + Duration::from_secs(release.expires_at.min(MAX_EPOCH));
    let release_text = format!(
        "Origin: Hearth\nSuite: {0}\nCodename: {0}\nDate: {1}\nValid-Until: {2}\nAcquire-By-Hash: yes\n\
         Architectures: {ARCHITECTURE}\nComponents: main\nDescription: Release {3} of {0}\nSHA256:\n \
         {4} {5} {index_directory}/Packages\n {compressed_sha256} {6} {index_directory}/Packages.gz\n",
        release.channel,
        httpdate::fmt_http_date(date),
        httpdate::fmt_http_date(expiry),
        release.sequence,
        compute_sha256(text.as_bytes()),
        text.len(),
        compressed_bytes.len(),
    );
    let signed_bytes = sign_text(&release_text, options.signing_key_id)?;
    write_durable(&hash_directory.join(&compressed_sha256), &compressed_bytes)?;
    let index_path = suite_directory.join(index_directory).join("Packages.gz");
    write_durable(&index_path, &compressed_bytes)?;
    write_with_later_mtime(&release_path, &signed_bytes)?;
    for entry in fs_err::read_dir(hash_directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name != compressed_sha256 && !old_text.contains(&name) {
            fs_err::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// HTTP dates have whole seconds, so a web server answers apt's `If-Modified-Since` with 304
/// unless the new file is at least a second later than the old one.
fn write_with_later_mtime(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let old_metadata = ignore_not_found(fs_err::metadata(path))?;
    write_durable(path, bytes)?;
    if let Some(old_metadata) = old_metadata {
        let mtime = SystemTime::now().max(old_metadata.modified()? + Duration::from_secs(1));
        fs_err::File::open(path)?.set_modified(mtime)?;
    }
    Ok(())
}

pub(super) fn sign_text(text: &str, key_id: &str) -> anyhow::Result<Vec<u8>> {
    let file = tempfile::NamedTempFile::new()?;
    fs_err::write(file.path(), text)?;
    let output = Command::new("gpg")
        .args([
            "--batch",
            "--clearsign",
            "--digest-algo=SHA512",
            "--output=-",
        ])
        .arg(format!("--local-user={key_id}"))
        .arg(file.path())
        .output()
        .context("cannot run gpg")
        .with_hint("install the package gnupg")?;
    ensure!(
        output.status.success(),
        "gpg cannot sign with the key {key_id:?}:\n{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(output.stdout)
}
