//! The `.deb` files of an export, each with its revision and its statement.

use std::collections::HashSet;
use std::io::{BufReader, BufWriter, Seek};

use anyhow::ensure;
use hearth_client::Client;
use hearth_core::{BlobId, BlobRef, OutputRef};
use hearth_io::fs::{PendingFile, ignore_not_found, write_atomic};
use hearth_transfer::{Fetcher, run_blocking};
use hearth_verify::Query;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{ExportOptions, statement};
use crate::archive::hash_reader;
use crate::build_history::Build;
use crate::control::Control;
use crate::deb::replace_deb_version;
use crate::extract::fetch_output_file;
use crate::release::find_blob_to_install;
use crate::version::VersionLabel;

const DIRECTORY_NAME: &str = "pool";
/// A statement's path is that of its file with this suffix.
const STATEMENT_SUFFIX: &str = ".intoto.json";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ExportedFile {
    /// Relative to the export's directory.
    pub path: String,
    /// As the index has it.
    pub stanza: String,
    blob_id: BlobId,
    size: u64,
}

pub(super) struct Pool<'a> {
    pub client: &'a Client,
    pub fetcher: Fetcher,
    pub options: &'a ExportOptions<'a>,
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
            && destination
                .metadata()
                .is_ok_and(|metadata| metadata.len() == file.size)
            && statement_path.exists()
        {
            return Ok(Ok(file.clone()));
        }
        let blob = self.find_blob(output, build).await?;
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
        pending_file.commit(&destination)?;
        let predicate = json!({
            "network": self.client.get_genesis().compute_network_id(),
            "channel": self.options.channel,
            "release": build.sequence,
            "output": output.to_string(),
            "blob": blob.id,
            "builtVersion": build.built_version,
            "builtSha256": control.get_value("SHA256"),
        });
        let envelope =
            statement::sign_statement(self.options.statement_key, &path, &sha256, predicate);
        write_atomic(&statement_path, envelope.as_bytes())?;
        let mut control = control.apply_label(&label);
        control.set_value("Size", size.to_string());
        control.set_value("SHA256", sha256);
        control.set_value("Filename", path.clone());
        Ok(Ok(ExportedFile {
            path,
            stanza: control.to_string(),
            blob_id: blob.id,
            size,
        }))
    }

    async fn find_blob(&self, output: &OutputRef, build: &Build) -> anyhow::Result<BlobRef> {
        let query = Query {
            roots: [output.clone()].into(),
            release_sequence: Some(build.sequence),
            ..Query::new(self.options.channel.clone(), [])
        };
        let blob = find_blob_to_install(&self.client.fetch_graph(query).await?, output)?;
        ensure!(
            blob.id == build.blob_id,
            "{output} has changed during the export"
        );
        Ok(blob)
    }

    /// Removes every file but `paths` and their statements.
    pub(super) fn remove_other_files(&self, paths: &HashSet<String>) -> anyhow::Result<()> {
        let directory = self.options.directory;
        let sources = ignore_not_found(fs_err::read_dir(directory.join(DIRECTORY_NAME)))?;
        for source in sources.into_iter().flatten() {
            let source_directory = source?.path();
            let mut is_used = false;
            for entry in fs_err::read_dir(&source_directory)? {
                let path = entry?.path();
                let relative_path = path.strip_prefix(directory)?.to_string_lossy();
                if paths.contains(relative_path.trim_end_matches(STATEMENT_SUFFIX)) {
                    is_used = true;
                } else {
                    fs_err::remove_file(path)?;
                }
            }
            if !is_used {
                fs_err::remove_dir(source_directory)?;
            }
        }
        Ok(())
    }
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
