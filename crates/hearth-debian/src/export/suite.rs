//! The index of an export and its signed `InRelease`.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use flate2::write::GzEncoder;
use hearth_core::MAX_EPOCH;
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, remove_temporary_files, write_durable};
use hearth_verify::VerifiedGraph;

use super::ExportOptions;
use super::pool::ExportedFile;
use crate::ARCHITECTURE;
use crate::archive::compute_sha256;

/// Half of the time by which apt lets the date of an `InRelease` be in the future.
const MAX_FUTURE_TIME: Duration = Duration::from_secs(5);

fn get_release_path(options: &ExportOptions<'_>) -> PathBuf {
    let path = format!("dists/{}/InRelease", options.channel);
    options.directory.join(path)
}

/// Returns the text of the previous export's `InRelease`, which is empty if there is none.
fn read_release_text(options: &ExportOptions<'_>) -> std::io::Result<String> {
    Ok(ignore_not_found(fs_err::read_to_string(get_release_path(options)))?.unwrap_or_default())
}

/// Returns the sequence number of the release that the previous export has signed.
pub(super) fn read_exported_sequence(options: &ExportOptions<'_>) -> std::io::Result<Option<u64>> {
    Ok(read_release_text(options)?.lines().find_map(|line| {
        let (sequence, _) = line
            .strip_prefix("Description: Release ")?
            .split_once(' ')?;
        sequence.parse().ok()
    }))
}

/// apt ignores an `InRelease` that is dated before its copy, and refuses one from the future. The
/// cosigners' time bounds a clock that is ahead, and tells one that is behind now from one that was
/// ahead at `old_date`.
fn select_date(old_date: SystemTime, now: SystemTime, cosigned_time: SystemTime) -> SystemTime {
    let max_date = now.max(cosigned_time) + MAX_FUTURE_TIME;
    old_date.clamp(now.min(cosigned_time), max_date)
}

/// Writes `dists/CHANNEL`. apt fetches the index by its hash, so a reader never mixes two exports.
pub(super) fn write_suite(
    options: &ExportOptions<'_>,
    head: &VerifiedGraph,
    files: &BTreeMap<String, ExportedFile>,
) -> anyhow::Result<()> {
    let release = &head.release;
    let release_path = get_release_path(options);
    let suite_directory = release_path.with_file_name("");
    let index_directory = format!("main/binary-{ARCHITECTURE}");
    let hash_directory = suite_directory
        .join(&index_directory)
        .join("by-hash/SHA256");
    let text = String::from_iter(files.values().flat_map(|file| [&*file.stanza, "\n"]));
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::new(3));
    encoder.write_all(text.as_bytes())?;
    let compressed_bytes = encoder.finish()?;
    let compressed_sha256 = compute_sha256(&compressed_bytes);
    let old_text = read_release_text(options)?;
    let convert_time = |seconds: u64| UNIX_EPOCH + Duration::from_secs(seconds.min(MAX_EPOCH));
    let old_date = old_text
        .lines()
        .find_map(|line| httpdate::parse_http_date(line.strip_prefix("Date: ")?).ok());
    let now = SystemTime::now();
    let cosigned_time = head.cosigned_at.0.map_or(now, convert_time);
    let date = select_date(old_date.unwrap_or(UNIX_EPOCH), now, cosigned_time);
    let expiry = convert_time(release.expires_at);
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
    remove_temporary_files(&hash_directory)?;
    for entry in fs_err::read_dir(hash_directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_index =
            || fs_err::read(entry.path()).is_ok_and(|bytes| compute_sha256(&bytes) == name);
        if name != compressed_sha256 && !old_text.contains(&name) && is_index() {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_decreases_only_from_the_future() {
        let convert_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        for (times, expected) in [
            ([900, 1000, 990], 990),
            ([900, 9000, 990], 990),
            ([0, 1000, 9000], 1000),
            ([1003, 1000, 0], 1003),
            ([9000, 1000, 990], 1005),
            ([900, 100, 990], 900),
            ([9000, 100, 990], 995),
        ] {
            let [old_date, now, cosigned_time] = times.map(convert_time);
            let date = select_date(old_date, now, cosigned_time);
            assert_eq!(date, convert_time(expected), "{times:?}");
        }
    }
}
