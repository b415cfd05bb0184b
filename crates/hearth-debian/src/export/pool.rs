//! The `.deb` files of an export, each with its revision and its statement.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::{BufReader, BufWriter, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::ensure;
use hearth_client::Client;
use hearth_core::{BlobId, BlobRef, OperatorName, OutputRef};
use hearth_io::fs::{PendingFile, ignore_not_found, remove_temporary_files, write_durable};
use hearth_transfer::{Fetcher, run_blocking};
use hearth_verify::{Query, Status};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{ExportOptions, statement};
use crate::archive::{compute_sha256, hash_reader};
use crate::build_history::Build;
use crate::control::Control;
use crate::deb::replace_deb_version;
use crate::extract::fetch_output_file;
use crate::release::find_blob_to_install;
use crate::version::VersionLabel;

const DIRECTORY_NAME: &str = "pool";
/// A statement's path is that of its file with this suffix.
const STATEMENT_SUFFIX: &str = ".intoto.json";
/// How much of the unchanged files one export hashes, and how much it counts for a small file.
const MAX_SCRUBBED_BYTES: u64 = 256 << 20;
const MIN_SCRUBBED_FILE_BYTES: u64 = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ExportedFile {
    /// Relative to the export's directory.
    pub path: String,
    /// As the index has it.
    pub stanza: String,
    /// The operator whose variant of a disputed binary this is.
    pub waived_by: Option<OperatorName>,
    blob_id: BlobId,
    size: u64,
    statement_sha256: String,
    /// Those of the file and of its statement, in nanoseconds, when their digests were last computed.
    change_times: [i64; 2],
    /// The number of exports since then.
    unverified_export_count: u64,
}

/// Returns the paths of the files that an export hashes although their metadata is unchanged, as it
/// is after a fault of the disk.
pub(super) fn select_scrubbed_paths<'a>(
    files: impl Iterator<Item = &'a ExportedFile>,
) -> HashSet<String> {
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|file| Reverse(file.unverified_export_count));
    let mut total_bytes = 0;
    let is_within_limit = |file: &&ExportedFile| {
        total_bytes += file.size.max(MIN_SCRUBBED_FILE_BYTES);
        total_bytes - file.size.max(MIN_SCRUBBED_FILE_BYTES) < MAX_SCRUBBED_BYTES
    };
    let files = files.into_iter().take_while(is_within_limit);
    files.map(|file| file.path.clone()).collect()
}

pub(super) struct Pool<'a> {
    pub client: &'a Client,
    pub fetcher: Fetcher,
    pub options: &'a ExportOptions<'a>,
    pub scrubbed_paths: HashSet<String>,
    pub written_file_count: AtomicUsize,
}

impl Pool<'_> {
    /// Writes the file of `build`, unless `old_file` is that file. The inner error says why it is invalid.
    pub(super) async fn export_build(
        &self,
        output: &OutputRef,
        build: &Build,
        old_file: Option<&ExportedFile>,
    ) -> anyhow::Result<Result<ExportedFile, String>> {
        let control = Control::parse(&build.stanza)?;
        let path = format!(
            "{DIRECTORY_NAME}/{}/{}_{}_{}.deb",
            output.package,
            output.output,
            build.apt_version.replace(':', "_"),
            control.get_value("Architecture")
        );
        let destination = self.options.directory.join(&path);
        let statement_path = self.options.directory.join(path.clone() + STATEMENT_SUFFIX);
        if let Some(file) = old_file
            && (&file.path, file.blob_id) == (&path, build.blob_id)
            && file.waived_by.is_some() == build.offer.as_ref().is_some_and(|offer| offer.is_waived)
            && let Some(file) = self
                .verify_file(file, [&destination, &statement_path])
                .await
        {
            return Ok(Ok(file));
        }
        let (blob, waived_by) = self.find_blob(output, build).await?;
        let directory = destination.with_file_name("");
        fs_err::create_dir_all(&directory)?;
        let built_file = tempfile::tempfile_in(&directory)?;
        let name = Some(output.output.as_str());
        let pending_file = PendingFile::create_in(&directory)?;
        let label = create_label(build);
        let result = async {
            let built_file =
                fetch_output_file(&self.fetcher, blob, name, ".deb", u64::MAX, built_file).await?;
            let file = pending_file.as_file().try_clone()?;
            let label = label.clone();
            let sha256 = control.get_value("SHA256").to_owned();
            run_blocking(move || revise_file(built_file, &sha256, &label, file)).await
        };
        let (size, sha256) = match result.await {
            Ok(digest) => digest,
            Err(error) if is_host_error(&error) => {
                return Err(error.context(format!("cannot export {output}")));
            }
            Err(error) => return Ok(Err(format!("{output} has an invalid file: {error:#}"))),
        };
        let predicate = json!({
            "network": self.client.get_genesis().compute_network_id(),
            "channel": self.options.channel,
            "release": build.sequence,
            "output": output.to_string(),
            "blob": blob.id,
            "builtVersion": build.built_version,
            "builtSha256": control.get_value("SHA256"),
            "waivedBy": waived_by,
        });
        let envelope =
            statement::sign_statement(self.options.statement_key, &path, &sha256, predicate);
        // The statement comes first, because it marks the file as one that a later export may remove.
        write_durable(&statement_path, envelope.as_bytes())?;
        pending_file.commit(&destination)?;
        self.written_file_count.fetch_add(1, Relaxed);
        let mut control = control.apply_label(&label);
        control.set_value("Size", size.to_string());
        control.set_value("SHA256", sha256);
        control.set_value("Filename", path.clone());
        Ok(Ok(ExportedFile {
            path,
            stanza: control.to_string(),
            waived_by,
            blob_id: blob.id,
            size,
            statement_sha256: compute_sha256(envelope.as_bytes()),
            change_times: read_change_times([&destination, &statement_path])?,
            unverified_export_count: 0,
        }))
    }

    /// Returns the new state of `file`, unless it or its statement is damaged. `paths` are theirs.
    async fn verify_file(&self, file: &ExportedFile, paths: [&PathBuf; 2]) -> Option<ExportedFile> {
        let mut file = file.clone();
        let change_times = read_change_times(paths).ok()?;
        if change_times == file.change_times && !self.scrubbed_paths.contains(&file.path) {
            file.unverified_export_count += 1;
            return Some(file);
        }
        let paths = paths.map(PathBuf::clone);
        let hash_file = |path| hash_reader(fs_err::File::open(path).ok()?).ok();
        let [sha256, statement_sha256] = run_blocking(move || paths.map(hash_file)).await;
        let is_intact = sha256? == Control::parse(&file.stanza).ok()?.get_value("SHA256")
            && statement_sha256? == file.statement_sha256;
        is_intact.then_some(ExportedFile {
            change_times,
            unverified_export_count: 0,
            ..file
        })
    }

    /// Returns the blob of `build`, and the operator whose variant it is if a waiver has selected it.
    async fn find_blob(
        &self,
        output: &OutputRef,
        build: &Build,
    ) -> anyhow::Result<(BlobRef, Option<OperatorName>)> {
        let query = Query {
            roots: [output.clone()].into(),
            release_sequence: Some(build.sequence),
            ..Query::new(self.options.channel.clone(), [])
        };
        let graph = self.client.fetch_graph(query).await?;
        let blob = find_blob_to_install(&graph, output)?;
        ensure!(
            blob.id == build.blob_id,
            "{output} has changed during the export"
        );
        let waived_by = match graph.get_output(output).map(|report| &report.status) {
            Some(Status::Waived { operator, .. }) => Some(operator.clone()),
            _ => None,
        };
        Ok((blob, waived_by))
    }

    /// Removes each file that an export has written, other than `paths` and their statements. It is
    /// one of `old_paths` or, after a crash, has a statement.
    pub(super) fn remove_obsolete_files(
        &self,
        paths: &HashSet<String>,
        old_paths: &HashSet<String>,
    ) -> anyhow::Result<()> {
        let directory = self.options.directory;
        let sources = ignore_not_found(fs_err::read_dir(directory.join(DIRECTORY_NAME)))?;
        for source in sources.into_iter().flatten() {
            let source_directory = source?.path();
            if !source_directory.is_dir() {
                continue;
            }
            remove_temporary_files(&source_directory)?;
            let mut has_removed = false;
            for entry in fs_err::read_dir(&source_directory)? {
                let entry_path = entry?.path();
                let relative_path = entry_path.strip_prefix(directory)?.to_string_lossy();
                let path = relative_path.trim_end_matches(STATEMENT_SUFFIX);
                if !paths.contains(path)
                    && (old_paths.contains(path)
                        || path != relative_path && statement::is_about_file(&entry_path, path))
                {
                    for suffix in ["", STATEMENT_SUFFIX] {
                        let path = directory.join([path, suffix].concat());
                        ignore_not_found(fs_err::remove_file(path))?;
                    }
                    has_removed = true;
                }
            }
            if has_removed {
                // It stays if it has other files, or is a symbolic link.
                fs_err::remove_dir(source_directory).ok();
            }
        }
        Ok(())
    }
}

fn read_change_times(paths: [&PathBuf; 2]) -> std::io::Result<[i64; 2]> {
    let [first, second] = paths.map(|path| {
        let metadata = fs_err::metadata(path)?;
        std::io::Result::Ok(metadata.ctime() * 1_000_000_000 + metadata.ctime_nsec())
    });
    Ok([first?, second?])
}

fn create_label(build: &Build) -> VersionLabel {
    let versions = [&*build.built_version, build.get_base_version()];
    let versions = (versions[0] != versions[1]).then_some(versions);
    VersionLabel {
        version: build.apt_version.clone(),
        provided_versions: versions.into_iter().flatten().map(str::to_owned).collect(),
    }
}

/// Whether `error` says nothing about the output's content.
fn is_host_error(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        let io_error = cause.downcast_ref::<std::io::Error>();
        cause.is::<hearth_transfer::FetchError>()
            || io_error.is_some_and(|error| error.raw_os_error().is_some())
    })
}

/// Writes `built_file` with `label` to `file`, and returns the size and the SHA-256 of that.
fn revise_file(
    mut built_file: std::fs::File,
    built_sha256: &str,
    label: &VersionLabel,
    mut file: std::fs::File,
) -> anyhow::Result<(u64, String)> {
    let (built_size, sha256) = measure_file(&mut built_file)?;
    ensure!(
        sha256.eq_ignore_ascii_case(built_sha256),
        "its SHA-256 is {sha256}, but its stanza has {built_sha256}"
    );
    built_file.rewind()?;
    let input = BufReader::new(built_file);
    replace_deb_version(input, (built_size, &sha256), label, BufWriter::new(&file))?;
    Ok(measure_file(&mut file)?)
}

fn measure_file(file: &mut std::fs::File) -> std::io::Result<(u64, String)> {
    file.rewind()?;
    let sha256 = hash_reader(&*file)?;
    Ok((file.stream_position()?, sha256))
}
