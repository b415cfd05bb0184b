//! Imports Node.js programs with their locked dependencies, and recipes that rebuild npm's tarballs from Git.

pub(crate) mod ambiguities;
pub(crate) mod lock;
pub(crate) mod repository;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_io::HttpUrl;
use serde_json::json;
use tokio::process::Command;

use self::lock::{Lock, MODULE_DIRECTORY, read_lock_file};
use self::repository::Repository;
use crate::archive::{Archive, read_tar_gz};
use crate::program::run_program;
use crate::published::{MAX_CONCURRENT_ARCHIVES, PublishedArchive};
use crate::recipe_draft::RecipeDraft;
use crate::template::Template;
use crate::toolchain::{NODE_RUNTIME, NODE_TOOLCHAIN};
use crate::{ImportReport, ImportedPackage, Importer, PackageRequest, Toolchain};

const INSTALL_TEMPLATE: Template = Template {
    name: "npm-install",
    script: include_str!("../../templates/npm-install.sh"),
    build_dependencies: &[NODE_TOOLCHAIN],
    runtime_dependencies: &[NODE_RUNTIME],
};
pub(crate) const REBUILD_TEMPLATE: Template = Template {
    name: "npm-rebuild",
    script: include_str!("../../templates/npm-rebuild.sh"),
    build_dependencies: &[NODE_TOOLCHAIN],
    runtime_dependencies: &[],
};

/// A resolved tree of npm packages, each registry package with its URL.
pub struct NpmProject {
    request: PackageRequest,
    lock: Lock,
}

impl NpmProject {
    /// Lets npm resolve `request`, which runs no package's code.
    pub async fn resolve(request: &PackageRequest) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        fs_err::write(directory.path().join("package.json"), "{}")?;
        let mut command = Command::new("npm");
        command.args([
            "install",
            "--package-lock-only",
            "--package-lock",
            "--lockfile-version=3",
            "--ignore-scripts",
        ]);
        command
            .args(["--no-audit", "--no-fund", "--save", "--prefix"])
            .arg(directory.path());
        command.env("npm_config_allow_git", "none");
        run_program(command.arg(request.to_string())).await?;
        let mut lock = read_lock_file(&directory.path().join("package-lock.json"))?;
        let path = format!("node_modules/{}", request.name);
        let entry = lock.entries.iter().find(|entry| entry.path == path);
        lock.version = entry
            .with_context(|| format!("npm did not lock {path}"))?
            .version
            .clone();
        Self::add_urls(request.clone(), lock).await
    }

    pub async fn read(lock_path: &Path) -> anyhow::Result<Self> {
        let lock = read_lock_file(lock_path)?;
        let name = lock.name.as_deref().unwrap_or("project");
        let request = name
            .parse()
            .map_err(|_| anyhow!("invalid project name {name:?}"))?;
        Self::add_urls(request, lock).await
    }

    /// A lock may omit `resolved`, for the registry that npm is configured with.
    async fn add_urls(request: PackageRequest, mut lock: Lock) -> anyhow::Result<Self> {
        let output = run_program(Command::new("npm").args([
            "config",
            "list",
            "--json",
            "--workspaces=false",
        ]))
        .await?;
        let settings: serde_json::Value =
            serde_json::from_str(&output).context("invalid output of `npm config list`")?;
        let archives = lock
            .entries
            .iter_mut()
            .filter_map(|entry| entry.archive.as_mut().ok());
        for archive in archives.filter(|archive| archive.url.is_none()) {
            let (scope, base_name) = archive.name.split_once('/').unwrap_or(("", &archive.name));
            let registry = settings[format!("{scope}:registry")]
                .as_str()
                .or(settings["registry"].as_str());
            let registry: HttpUrl = registry
                .context("npm has no configured registry")?
                .parse()?;
            archive.url = Some(registry.join(&format!(
                "{}/-/{base_name}-{}.tgz",
                archive.name, archive.version
            )));
        }
        Ok(Self { request, lock })
    }
}

impl Importer<'_> {
    async fn download_tarball(
        &self,
        archive: &PublishedArchive,
    ) -> anyhow::Result<(Vec<u8>, Archive)> {
        let contents = self
            .download_archive(archive.url.as_ref(), archive.digest)
            .await?;
        let members = read_tar_gz(&contents, &["package.json"])
            .with_context(|| format!("invalid archive {}", archive.file_name))?;
        Ok((contents, members))
    }

    /// Writes a recipe that installs the tree of `project`, with the programs of its direct dependencies.
    pub async fn import_npm_installation(
        &self,
        project: &NpmProject,
    ) -> anyhow::Result<ImportedPackage> {
        let NpmProject { request, lock } = project;
        ensure!(
            !lock.has_links,
            "the lock file has workspaces or local directories, which only --rebuild supports"
        );
        let mut paths_by_archive = BTreeMap::<_, Vec<&str>>::new();
        let mut programs = BTreeMap::new();
        let mut conflicts = Vec::new();
        let mut optional_paths = String::new();
        for entry in lock.entries.iter().filter(|entry| entry.supports_toolchain) {
            ensure!(
                entry.path.starts_with(MODULE_DIRECTORY),
                "cannot install {:?}, which is outside {MODULE_DIRECTORY}",
                entry.path
            );
            match &entry.archive {
                Ok(archive) => paths_by_archive
                    .entry(archive)
                    .or_default()
                    .push(&entry.path),
                Err(_) if entry.is_bundled => {}
                Err(reason) => anyhow::bail!("cannot install {}: {reason}", entry.path),
            }
            for (program, file) in &entry.programs {
                let path = &entry.path[MODULE_DIRECTORY.len()..];
                let line = format!("{program} {path}/{file}\n");
                if entry.is_direct {
                    programs.entry(program).or_insert(line);
                } else {
                    conflicts.push((program, line));
                }
            }
            if entry.has_optional_script {
                let mut paths = vec![entry.path.as_str()];
                paths.extend(lock.list_optional_dependents(entry));
                optional_paths.extend([&paths.join(" "), "\n"]);
            }
        }
        conflicts.retain(|(program, _)| programs.contains_key(program));
        self.add_missing_toolchain(Toolchain::Node).await?;
        self.write_template(&INSTALL_TEMPLATE)?;
        (self.on_progress)(format!(
            "Fetching {} archives for {request}",
            paths_by_archive.len()
        ));
        let mut draft = RecipeDraft::create(
            self,
            "npm",
            request.to_package_name()?,
            &request.to_string(),
        )?;
        let downloads = futures::stream::iter(paths_by_archive)
            .map(async |(archive, paths)| {
                anyhow::Ok((archive, paths, self.download_tarball(archive).await?.0))
            })
            .buffer_unordered(MAX_CONCURRENT_ARCHIVES);
        let mut downloads = std::pin::pin!(downloads);
        let mut layout = BTreeMap::new();
        while let Some((archive, paths, contents)) = downloads.try_next().await? {
            let location = draft.add_archive(
                &format!("{}.tgz", archive.compute_package_name()),
                &contents,
            )?;
            layout.extend(
                paths
                    .into_iter()
                    .map(|path| (path, format!("{location} {path}\n"))),
            );
        }
        fs_err::write(
            draft.add_public_source("layout"),
            String::from_iter(layout.into_values()),
        )?;
        fs_err::write(
            draft.add_public_source("programs"),
            String::from_iter(programs.into_values()),
        )?;
        let conflicts = String::from_iter(conflicts.into_iter().map(|(_, line)| line));
        // Without this file, the template replaces every link.
        fs_err::write(draft.add_public_source("conflicts"), conflicts)?;
        if !optional_paths.is_empty() {
            fs_err::write(draft.add_public_source("optional"), optional_paths)?;
        }
        let table = json!({
            "name": draft.name,
            "version": lock.version,
            "description": format!("{} from npm, with its locked dependencies", request.name),
            "command": {"template": INSTALL_TEMPLATE.name, "sources": draft.sources},
        });
        draft.commit(&lock.version, &[table])
    }

    /// Writes recipes that rebuild each tarball of `projects` from the repository that it names,
    /// if that is on a well-known public host or on one of `public_git_hosts`.
    pub async fn import_npm_rebuilds(
        &self,
        projects: &[NpmProject],
        public_git_hosts: &[String],
    ) -> anyhow::Result<ImportReport> {
        run_program(Command::new("git").arg("--version")).await?;
        self.add_missing_toolchain(Toolchain::Node).await?;
        self.write_template(&REBUILD_TEMPLATE)?;
        let mut report = ImportReport::default();
        let mut jobs = BTreeMap::new();
        for entry in projects.iter().flat_map(|project| &project.lock.entries) {
            let label = format!("{} {}", entry.name, entry.version);
            match &entry.archive {
                Ok(archive) => drop(jobs.insert(
                    archive.compute_package_name(),
                    (label, self.import_npm_rebuild(archive, public_git_hosts)),
                )),
                Err(reason) => drop(report.skipped.insert(label, (*reason).to_owned())),
            }
        }
        self.run_imports(jobs.into_values().collect(), &mut report)
            .await;
        Ok(report)
    }

    async fn import_npm_rebuild(
        &self,
        archive: &PublishedArchive,
        public_git_hosts: &[String],
    ) -> anyhow::Result<ImportedPackage> {
        let (contents, members) = self.download_tarball(archive).await?;
        let repository = Repository::parse(
            members
                .get_contents("package.json")
                .context("it has no package.json")?,
        )?;
        let (commit, pack) = repository.fetch_commit(archive, public_git_hosts).await?;
        let mut draft = archive.create_draft(self)?;
        fs_err::write(draft.add_public_source("repository.pack"), pack)?;
        let environment = json!({"SOURCE_COMMIT": commit, "PACKAGE_PATH": repository.package_path});
        archive.commit_rebuild(draft, environment, &contents)
    }
}
