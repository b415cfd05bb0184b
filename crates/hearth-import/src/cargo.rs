//! Imports Rust programs, with the crates that their `Cargo.lock` names.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use hearth_collection::list_unignored_paths;
use hearth_io::fs::{ignore_not_found, read_limited};
use hearth_io::{Diagnostic, WithHint, load_toml};
use serde::Deserialize;
use serde_json::json;
use sha2::{Digest, Sha256};
use tokio::process::Command;

use crate::archive::{MAX_ARCHIVE_BYTES, read_tar_gz};
use crate::program::run_program;
use crate::recipe_draft::RecipeDraft;
use crate::request::is_safe_word;
use crate::template::Template;
use crate::toolchain::{LIBC_RUNTIME, RUST_TOOLCHAIN};
use crate::{ImportedPackage, Importer, PackageRequest, Toolchain, check_entry_count};

const TARGET: &str = "x86_64-unknown-linux-gnu";
const TEMPLATE: Template = Template {
    name: "cargo-install",
    script: include_str!("../templates/cargo-install.sh"),
    build_dependencies: &[RUST_TOOLCHAIN],
    runtime_dependencies: &[LIBC_RUNTIME],
};

#[derive(Deserialize)]
struct LockFile {
    package: Vec<LockEntry>,
    /// Version 1 has the checksums here.
    #[serde(default)]
    metadata: HashMap<String, String>,
}

#[derive(Deserialize)]
struct LockEntry {
    name: String,
    version: String,
    source: Option<String>,
    checksum: Option<String>,
}

/// The output of `cargo metadata`.
#[derive(Deserialize)]
struct Metadata {
    /// Those that [`TARGET`] may compile.
    packages: Vec<CargoPackage>,
    workspace_default_members: Vec<String>,
    workspace_root: PathBuf,
    target_directory: PathBuf,
}

#[derive(Deserialize)]
struct CargoPackage {
    id: String,
    name: String,
    version: String,
    source: Option<String>,
    description: Option<String>,
    license: Option<String>,
    homepage: Option<String>,
    manifest_path: PathBuf,
    targets: Vec<CargoTarget>,
}

#[derive(Deserialize)]
struct CargoTarget {
    kind: Vec<String>,
}

/// A resolved workspace whose crates are in Cargo's cache.
struct Workspace {
    metadata: Metadata,
    /// `NAME-VERSION` and the SHA-256 of each registry crate.
    crates: Vec<(String, String)>,
}

/// Returns the registry crates of the lock file `path`.
fn read_lock_file(path: &Path) -> anyhow::Result<Vec<(String, String)>> {
    let lock: LockFile = load_toml(path)?;
    let list_crates = || {
        check_entry_count(lock.package.len())?;
        let mut crates = Vec::new();
        let mut sources = HashSet::new();
        for entry in &lock.package {
            let Some(source) = &entry.source else {
                continue;
            };
            let stem = format!("{}-{}", entry.name, entry.version);
            ensure!(
                is_safe_word(&stem),
                "invalid crate name or version {stem:?}"
            );
            let key = format!("checksum {} {} ({source})", entry.name, entry.version);
            let Some(checksum) = entry
                .checksum
                .as_ref()
                .or(lock.metadata.get(&key))
                .filter(|_| source.starts_with("registry+"))
            else {
                bail!("crate {stem} has no checksum or is not from the default registry");
            };
            sources.insert(source);
            crates.push((stem, checksum.to_ascii_lowercase()));
        }
        ensure!(
            sources.len() <= 1,
            "the crates come from {} registries, and a recipe supports one",
            sources.len()
        );
        Ok(crates)
    };
    Ok(list_crates().map_err(|error: anyhow::Error| Diagnostic::new(path, error.to_string()))?)
}

/// Returns the archive `STEM.crate` from Cargo's cache, which has one directory for each registry.
fn read_cached_crate(stem: &str, checksum: Option<&str>) -> anyhow::Result<Vec<u8>> {
    let cargo_home = std::env::var_os("CARGO_HOME")
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(".cargo")))
        .context("neither $CARGO_HOME nor $HOME is set")?;
    let mut archives = Vec::new();
    for registry in fs_err::read_dir(cargo_home.join("registry/cache"))? {
        let path = registry?.path().join(format!("{stem}.crate"));
        archives.extend(ignore_not_found(read_limited(&path, MAX_ARCHIVE_BYTES))?);
    }
    archives.retain(|archive| {
        checksum.is_none_or(|checksum| hex::encode(Sha256::digest(archive)) == checksum)
    });
    archives.dedup();
    ensure!(
        archives.len() == 1,
        "Cargo's cache has {} matching archives of {stem}, expected 1",
        archives.len()
    );
    Ok(archives.remove(0))
}

/// Returns `manifest` without the targets that have no `path`, whose source files Cargo would look
/// for, and without the keys that require such a target.
fn remove_inferred_targets(manifest: &[u8]) -> anyhow::Result<Vec<u8>> {
    let original: toml::Table = toml::from_slice(manifest)?;
    let mut table = original.clone();
    for kind in ["bench", "bin", "example", "test"] {
        if let Some(toml::Value::Array(targets)) = table.get_mut(kind) {
            targets.retain(|target| target.get("path").is_some());
        }
    }
    if let Some(toml::Value::Table(package)) = table.get_mut("package") {
        package.remove("default-run");
        // The resolver needs `links`, which Cargo accepts only with a build script.
        if package.contains_key("links") && !package.get("build").is_some_and(toml::Value::is_str) {
            package.insert("build".to_owned(), "build.rs".into());
        }
    }
    if table == original {
        return Ok(manifest.to_vec());
    }
    Ok(toml::to_string(&table)?.into_bytes())
}

/// Returns a tar archive with only what Cargo's resolver reads of a vendored crate.
fn create_manifest_archive(archive: &[u8], checksum: &str) -> anyhow::Result<Vec<u8>> {
    let archive = read_tar_gz(archive, &["Cargo.toml"])?;
    let checksum_file = json!({"files": {}, "package": checksum}).to_string();
    let manifest = archive.get_contents("Cargo.toml");
    let manifest = remove_inferred_targets(manifest.context("it has no Cargo.toml")?)?;
    let mut builder = tar::Builder::new(Vec::new());
    for (path, contents) in [
        ("crate/Cargo.toml", &manifest[..]),
        ("crate/.cargo-checksum.json", checksum_file.as_bytes()),
        ("crate/src/lib.rs", b""),
    ] {
        let mut header = tar::Header::new_ustar();
        header.set_size(contents.len() as u64);
        header.set_mode(0o644);
        builder.append_data(&mut header, path, contents)?;
    }
    Ok(builder.into_inner()?)
}

impl Workspace {
    /// Cargo runs in the caller's directory, so it reads no configuration that `directory` holds.
    async fn fetch(directory: &Path) -> anyhow::Result<Self> {
        let run_cargo = async |arguments: &[&str]| {
            let mut command = Command::new("cargo");
            command.args(arguments).args(["--quiet", "--manifest-path"]);
            run_program(command.arg(directory.join("Cargo.toml"))).await
        };
        let lock_path = directory.join("Cargo.lock");
        if !lock_path.try_exists()? {
            run_cargo(&["generate-lockfile"]).await?;
        }
        let crates = read_lock_file(&lock_path)?;
        run_cargo(&["fetch", "--locked"]).await?;
        let arguments = [
            "metadata",
            "--locked",
            "--format-version=1",
            "--all-features",
            "--filter-platform",
            TARGET,
        ];
        let metadata = serde_json::from_str(&run_cargo(&arguments).await?)
            .context("invalid output of `cargo metadata`")?;
        Ok(Self { metadata, crates })
    }

    /// Returns the default members that have a program.
    fn list_programs(&self) -> anyhow::Result<Vec<&CargoPackage>> {
        let programs = Vec::from_iter(self.metadata.packages.iter().filter(|package| {
            self.metadata
                .workspace_default_members
                .contains(&package.id)
                && package.targets.iter().any(|target| target.kind == ["bin"])
        }));
        ensure!(
            !programs.is_empty(),
            "it has no binary target, so there is nothing to install"
        );
        Ok(programs)
    }

    /// Copies the project without hidden and ignored files, build results and the collection `excluded_directory`.
    fn copy_project(&self, destination: &Path, excluded_directory: &Path) -> anyhow::Result<()> {
        let root = &self.metadata.workspace_root;
        for package in self
            .metadata
            .packages
            .iter()
            .filter(|package| package.source.is_none())
        {
            ensure!(
                package.manifest_path.starts_with(root),
                "the path dependency {} is outside {}",
                package.name,
                root.display()
            );
        }
        let excluded_paths = [
            self.metadata.target_directory.clone(),
            root.join("target"),
            fs_err::canonicalize(excluded_directory)?,
        ];
        // Cargo marks each of its target directories with these two files.
        let is_excluded = |path: &Path| {
            path.file_name()
                .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
                || excluded_paths.iter().any(|excluded| excluded == path)
                || path.join("CACHEDIR.TAG").is_file() && path.join(".rustc_info.json").is_file()
        };
        fs_err::create_dir_all(destination)?;
        for source in list_unignored_paths(root, &root.join("Cargo.toml"), is_excluded)? {
            let path = destination.join(source.strip_prefix(root)?);
            match fs_err::symlink_metadata(&source)?.file_type() {
                kind if kind.is_dir() => fs_err::create_dir(path)?,
                kind if kind.is_symlink() => {
                    fs_err::os::unix::fs::symlink(fs_err::read_link(&source)?, path)?
                }
                kind if kind.is_file() => drop(fs_err::copy(&source, path)?),
                _ => {}
            }
        }
        Ok(())
    }

    /// Adds the lock file and the crates to `draft`, which has the source of `package`.
    fn commit_recipe(
        &self,
        mut draft: RecipeDraft,
        package: &CargoPackage,
    ) -> anyhow::Result<ImportedPackage> {
        let root = &self.metadata.workspace_root;
        fs_err::copy(
            root.join("Cargo.lock"),
            draft.add_public_source("Cargo.lock"),
        )?;
        let packages = self.metadata.packages.iter();
        let compiled_stems = HashSet::<_>::from_iter(
            packages.map(|package| format!("{}-{}", package.name, package.version)),
        );
        for (stem, checksum) in &self.crates {
            let archive = read_cached_crate(stem, Some(checksum))?;
            if compiled_stems.contains(stem) {
                draft.add_archive(&format!("{stem}.crate"), &archive)?;
            } else {
                let manifest = create_manifest_archive(&archive, checksum)
                    .with_context(|| format!("invalid crate {stem}"))?;
                draft.add_archive(&format!("{stem}.tar"), &manifest)?;
            }
        }
        let package_path = package.manifest_path.strip_prefix(root)?.parent();
        let table = json!({
            "name": draft.name,
            "version": package.version,
            "description": package.description.as_deref().unwrap_or_default().trim(),
            "license": package.license.as_deref().unwrap_or_default(),
            "homepage": package.homepage.as_deref().unwrap_or_default(),
            "command": {"template": TEMPLATE.name, "environment": {"PACKAGE_PATH": package_path}, "sources": draft.sources},
        });
        draft.commit(&package.version, &[table])
    }
}

impl Importer<'_> {
    async fn prepare_cargo_template(&self) -> anyhow::Result<()> {
        self.add_missing_toolchain(Toolchain::Rust).await?;
        self.write_template(&TEMPLATE)
    }

    /// Imports a program from the registry. Without a version, Cargo selects the latest that its rustc supports.
    pub async fn import_crate(&self, request: &PackageRequest) -> anyhow::Result<ImportedPackage> {
        (self.on_progress)(format!("Fetching {request}"));
        // Without `--registry`, a member of the enclosing workspace would take precedence.
        let arguments = ["info", "--quiet", "--color=never", "--registry=crates-io"];
        let information = run_program(
            Command::new("cargo")
                .args(arguments)
                .arg(request.to_string()),
        )
        .await?;
        let read_field = |prefix| {
            information
                .lines()
                .rev()
                .find_map(|line| line.strip_prefix(prefix)?.split(' ').next())
        };
        let name = information.split_whitespace().next().unwrap_or_default();
        let stem = format!("{name}-{}", read_field("version: ").unwrap_or_default());
        ensure!(
            is_safe_word(&stem),
            "`cargo info` printed the invalid name and version {stem:?}"
        );
        let archive = read_cached_crate(&stem, None)?;
        read_tar_gz(&archive, &[]).with_context(|| format!("invalid crate {stem}"))?;
        let directory = tempfile::tempdir()?;
        tar::Archive::new(flate2::read::GzDecoder::new(&archive[..])).unpack(directory.path())?;
        let workspace = Workspace::fetch(&directory.path().join(&stem)).await?;
        let package = workspace
            .list_programs()
            .with_hint("import a program that depends on this library")?[0];
        self.prepare_cargo_template().await?;
        let mut draft = RecipeDraft::create(
            self,
            "cargo",
            request.to_package_name()?,
            &request.to_string(),
        )?;
        fs_err::write(draft.add_public_source("archive"), archive)?;
        workspace.commit_recipe(draft, package)
    }

    /// Imports each program of the project whose lock file is `lock_path`.
    pub async fn import_cargo_project(
        &self,
        lock_path: &Path,
    ) -> anyhow::Result<Vec<ImportedPackage>> {
        read_lock_file(lock_path)?;
        let lock_path = fs_err::canonicalize(lock_path)?;
        ensure!(
            lock_path.ends_with("Cargo.lock"),
            "{} is not named Cargo.lock",
            lock_path.display()
        );
        let workspace = Workspace::fetch(&lock_path.with_file_name("")).await?;
        let programs = workspace.list_programs()?;
        self.prepare_cargo_template().await?;
        let import_program = |package: &CargoPackage| {
            let mut draft =
                RecipeDraft::create(self, "cargo", package.name.parse()?, &package.name)?;
            workspace.copy_project(&draft.add_private_source("project"), &self.directory)?;
            workspace.commit_recipe(draft, package)
        };
        programs.into_iter().map(import_program).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_lock(entries: &[(&str, &str)]) -> anyhow::Result<Vec<(String, String)>> {
        let format_entry = |(name, source): &(&str, &str)| {
            format!(
                "[[package]]\r\nname = '{name}'\r\nversion = '1.0.0'\r\nsource = '{source}'\r\nchecksum = 'AB'\r\n"
            )
        };
        let file = tempfile::NamedTempFile::new()?;
        fs_err::write(
            &file,
            format!(
                "\u{feff}{}",
                String::from_iter(entries.iter().map(format_entry))
            ),
        )?;
        read_lock_file(file.path())
    }

    #[test]
    fn a_lock_file_with_crlf_and_a_byte_order_mark_is_read() {
        assert_eq!(
            parse_lock(&[("a", "registry+x")]).unwrap(),
            [("a-1.0.0".to_owned(), "ab".to_owned())]
        );
    }

    #[test]
    fn unsupported_lock_entries_are_refused() {
        for (entries, expected) in [
            (vec![("../a", "registry+x")], "invalid crate name"),
            (vec![("a", "git+x")], "not from the default registry"),
            (
                vec![("a", "registry+x"), ("b", "registry+y")],
                "2 registries",
            ),
            (vec![("a", "registry+x"); 20_001], "the limit is 20000"),
        ] {
            let error = parse_lock(&entries).unwrap_err().to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
