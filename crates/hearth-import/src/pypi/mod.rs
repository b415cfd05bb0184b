//! Imports recipes that rebuild wheels from their sdists.

mod backend;
pub(crate) mod lock;
mod uv;
pub(crate) mod wheel;

use std::path::Path;

use anyhow::Context;
use hearth_io::TomlFile;
use serde_json::json;
use tokio::process::Command;

use self::backend::BackendRequest;
use self::lock::{LockEntry, LockedFile, parse_lock};
use self::uv::{ProjectIndexes, create_uv_command};
use self::wheel::{
    PYTHON_MINOR_VERSION, find_metadata_field, is_pure_wheel, is_toolchain_wheel, read_wheel,
};
use crate::archive::read_tar_gz;
use crate::program::{ProgramFailure, run_program};
use crate::template::Template;
use crate::{ImportReport, ImportedPackage, Importer, PackageRequest, Toolchain};

pub(crate) const REBUILD_TEMPLATE: Template = Template {
    name: "pypi-rebuild",
    script: include_str!("../../templates/pypi-rebuild.sh"),
    build_dependencies: &[],
    runtime_dependencies: &[],
};

/// Locks `request` for the toolchain's and every later Python. Under `--no-build`, only a `uv.lock` keeps the sdists.
async fn resolve_request(request: &PackageRequest) -> anyhow::Result<Vec<LockEntry>> {
    let directory = tempfile::tempdir()?;
    let project = json!({"project": {
        "name": "hearth-import-request",
        "version": "0",
        "requires-python": format!(">=3.{PYTHON_MINOR_VERSION}"),
        "dependencies": [request.to_string().replace('@', "==")],
    }});
    fs_err::write(
        directory.path().join("pyproject.toml"),
        toml::to_string(&project)?,
    )?;
    let mut command = create_uv_command(&["lock"], directory.path(), ProjectIndexes::Excluded)?;
    run_program(command.arg("--no-build")).await?;
    Ok(parse_lock(&TomlFile::read(
        &directory.path().join("uv.lock"),
    )?)?)
}

/// Resolves `requirements` for the base toolchain. Without `--only-binary`, uv would run the code of sdists here.
async fn resolve_backends(
    requirements: &[String],
    constraints: &[String],
    upload_time: Option<&str>,
) -> anyhow::Result<Vec<LockEntry>> {
    if requirements.is_empty() {
        return Ok(Vec::new());
    }
    let directory = tempfile::tempdir()?;
    let mut command = create_uv_command(
        &["pip", "compile"],
        directory.path(),
        ProjectIndexes::Included,
    )?;
    command.args([
        "--only-binary=:all:",
        "--format=pylock.toml",
        "--python-platform=x86_64-manylinux_2_36",
    ]);
    command.arg(format!("--python-version=3.{PYTHON_MINOR_VERSION}"));
    command.args(upload_time.map(|time| format!("--exclude-newer={time}")));
    for (option, file_name, lines) in [
        ("--constraints", "constraints.txt", constraints),
        ("--", "requirements.txt", requirements),
    ] {
        let path = directory.path().join(file_name);
        fs_err::write(&path, lines.join("\n"))?;
        command.arg(option).arg(path);
    }
    let output = run_program(&mut command).await?;
    Ok(parse_lock(&TomlFile::new(
        "the output of uv".as_ref(),
        &output,
    ))?)
}

/// uv exits with 1 if the requirements have no solution, and with 2 if an index fails.
fn is_unsatisfiable(error: &anyhow::Error) -> bool {
    let failure = error.downcast_ref::<ProgramFailure>();
    failure.is_some_and(|failure| failure.status.code() == Some(1))
}

/// Returns every pure wheel, and one native wheel that the base toolchain can load.
fn select_wheels(entry: &LockEntry) -> Vec<&LockedFile> {
    let wheels = || entry.wheels.iter().filter(|wheel| wheel.digest.is_some());
    let native_wheel = wheels().find(|wheel| is_toolchain_wheel(&wheel.file_name));
    Vec::from_iter(
        wheels()
            .filter(|wheel| is_pure_wheel(&wheel.file_name))
            .chain(native_wheel),
    )
}

impl Importer<'_> {
    /// Imports `requests` and their dependencies. Each is resolved by itself, so two may have one name.
    pub async fn import_pypi_packages(
        &self,
        requests: &[PackageRequest],
    ) -> anyhow::Result<ImportReport> {
        let mut entries = Vec::new();
        for request in requests {
            let result = resolve_request(request).await;
            entries.extend(result.with_context(|| format!("cannot resolve {request}"))?);
        }
        self.import_pypi_entries(&entries).await
    }

    /// Imports the registry packages of a `uv.lock` or a `pylock.toml`.
    pub async fn import_pypi_lock(&self, path: &Path) -> anyhow::Result<ImportReport> {
        self.import_pypi_entries(&parse_lock(&TomlFile::read(path)?)?)
            .await
    }

    async fn import_pypi_entries(&self, entries: &[LockEntry]) -> anyhow::Result<ImportReport> {
        run_program(Command::new("uv").arg("--version")).await?;
        self.add_missing_toolchain(Toolchain::Base).await?;
        self.write_template(&REBUILD_TEMPLATE)?;
        let mut report = ImportReport::default();
        let mut jobs = std::collections::BTreeMap::new();
        for entry in entries {
            let wheels = select_wheels(entry);
            let reason = entry.find_sdist().err();
            if let Some(reason) = reason.or(wheels
                .is_empty()
                .then_some("it has no hashed wheel for the toolchain's Python and platform"))
            {
                report.skipped.insert(
                    format!("{} {}", entry.name, entry.version),
                    reason.to_owned(),
                );
                continue;
            }
            for wheel in wheels {
                jobs.insert(
                    wheel.digest,
                    (wheel.file_name.clone(), self.import_wheel(entry, wheel)),
                );
            }
        }
        self.run_imports(jobs.into_values().collect(), &mut report)
            .await;
        Ok(report)
    }

    async fn import_wheel(
        &self,
        entry: &LockEntry,
        wheel: &LockedFile,
    ) -> anyhow::Result<ImportedPackage> {
        let (sdist, sdist_digest) = entry.find_sdist().map_err(anyhow::Error::msg)?;
        let published = entry
            .describe_wheel(wheel)
            .context("the wheel has no SHA-256")?;
        let wheel_bytes = self
            .download_archive(published.url.as_ref(), published.digest)
            .await?;
        let wheel_archive = read_wheel(&wheel_bytes).context("invalid wheel")?;
        let sdist_bytes = self
            .download_archive(sdist.url.as_ref(), sdist_digest)
            .await?;
        let sdist_archive =
            read_tar_gz(&sdist_bytes, &["pyproject.toml"]).context("invalid sdist")?;
        let generator = find_metadata_field(&wheel_archive, "WHEEL", "Generator");
        let request = BackendRequest::new(
            entry,
            sdist_archive.get_contents("pyproject.toml"),
            generator,
        )?;
        let resolve_with = async |time| {
            let requirements = &request.requirements;
            // A wheel must not avoid its comparison by naming a generator that the sdist excludes.
            match resolve_backends(requirements, &request.constraints, time).await {
                Err(error) if request.constraints.len() > 1 && is_unsatisfiable(&error) => {
                    resolve_backends(requirements, &request.constraints[..1], time).await
                }
                result => result,
            }
        };
        // A time excludes every file of an index that has no upload times.
        let backends = match resolve_with(wheel.upload_time.as_deref()).await {
            Err(error) if wheel.upload_time.is_some() && is_unsatisfiable(&error) => {
                resolve_with(None).await
            }
            result => result,
        };
        let backends = backends.context("cannot resolve the build backend")?;

        let mut draft = published.create_draft(self)?;
        fs_err::write(draft.add_public_source("archive"), sdist_bytes)?;
        for backend in &backends {
            let file = select_wheels(backend).pop();
            let archive = file.and_then(|file| backend.describe_wheel(file));
            let archive = archive
                .with_context(|| format!("the backend {} has no usable wheel", backend.name))?;
            archive.file_name.parse::<hearth_core::SourceName>()?;
            let contents = self
                .download_archive(archive.url.as_ref(), archive.digest)
                .await?;
            fs_err::write(draft.add_public_source(&archive.file_name), contents)?;
        }
        let environment = json!({
            "SOURCE_SHA256": sdist_digest.to_hex(),
            "SOURCE_DATE_EPOCH": wheel_archive.compute_latest_time().to_string(),
        });
        published.commit_rebuild(draft, environment, &wheel_bytes)
    }
}
