//! A project: `hearth.toml`, which names packages, and `hearth.lock`, which fixes their release.
//!
//! The lock file only selects. What it names is verified like any other install.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use hearth_core::{ChannelName, ClosureId, NetworkId, OutputRef, PackageName, Platform};
use hearth_io::fs::{PendingFile, stage_user_file};
use hearth_io::{Diagnostic, load_toml};
use serde::{Deserialize, Serialize};

use crate::{BaseConstraint, ClientError, ProfileName};

const PROJECT_FILE_NAME: &str = "hearth.toml";
const LOCK_FILE_NAME: &str = "hearth.lock";
/// The version of a lock file without a replacement, which earlier programs can read too.
const PLAIN_LOCK_FILE_VERSION: u32 = 1;
const LOCK_FILE_VERSION: u32 = 2;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ProjectFile {
    /// `None` means that of the lock file, or else that of the settings.
    pub(crate) channel: Option<ChannelName>,
    pub(crate) packages: BTreeSet<OutputRef>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LockFile {
    version: u32,
    pub(crate) network: NetworkId,
    pub(crate) channel: ChannelName,
    pub(crate) release: u64,
    pub(crate) platforms: BTreeMap<Platform, BTreeMap<OutputRef, LockedPackage>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LockedPackage {
    pub(crate) version: String,
    pub(crate) closure: ClosureId,
    /// The release that built the package, if its closure has a replaced library.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) base_release: Option<u64>,
    /// As [`crate::InstalledReplacement::check_index`].
    #[serde(default, skip_serializing_if = "crate::replacement::is_zero")]
    pub(crate) check_index: usize,
}

impl LockFile {
    pub(crate) fn new(
        network: NetworkId,
        channel: ChannelName,
        release: u64,
        platforms: BTreeMap<Platform, BTreeMap<OutputRef, LockedPackage>>,
    ) -> Self {
        let mut lock = Self {
            version: PLAIN_LOCK_FILE_VERSION,
            network,
            channel,
            release,
            platforms,
        };
        if lock.has_replacement() {
            lock.version = LOCK_FILE_VERSION;
        }
        lock
    }

    fn has_replacement(&self) -> bool {
        let mut packages = self.platforms.values().flat_map(BTreeMap::values);
        packages.any(|package| package.base_release.is_some())
    }

    /// Returns the bases from which `package` may come. Unless `is_update`, it gains or loses no
    /// replacement, and a package that the file lacks gets one only if another has one.
    pub(crate) fn get_base_constraint(
        &self,
        package: &PackageName,
        is_update: bool,
    ) -> BaseConstraint {
        let mut outputs = self
            .platforms
            .get(&Platform::get_host())
            .into_iter()
            .flatten();
        let locked = outputs.find(|(name, _)| name.package == *package);
        match locked.map(|(_, locked)| (locked.base_release, locked.check_index)) {
            Some((base_release, _)) if is_update => BaseConstraint::Newest {
                min_sequence: base_release.unwrap_or(self.release),
                is_replaced: base_release.is_some(),
            },
            Some((Some(sequence), check_index)) => BaseConstraint::Exact {
                sequence,
                check_index,
                installed_check: None,
                allows_yanked: false,
            },
            None if is_update || self.has_replacement() => BaseConstraint::ANY,
            _ => BaseConstraint::Plain,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Project {
    directory: PathBuf,
}

impl Project {
    /// Finds the project file in `directory` or its nearest ancestor.
    pub fn find_enclosing(directory: &Path) -> Result<Self, ClientError> {
        let directory = fs_err::canonicalize(directory)?;
        let found = directory
            .ancestors()
            .find(|each| each.join(PROJECT_FILE_NAME).exists());
        found
            .map(|each| Self {
                directory: each.to_owned(),
            })
            .ok_or_else(|| {
                Diagnostic::new(
                    &directory.join(PROJECT_FILE_NAME),
                    "no such file, here or in a parent directory",
                )
                .with_hint("create it with a line such as `packages = [\"lua\"]`")
                .into()
            })
    }

    pub(crate) fn from_file_path(path: &Path) -> Self {
        Self {
            directory: path.with_file_name(""),
        }
    }

    /// The path alone decides it, so a project's files cannot select another of the user's profiles.
    pub fn compute_profile_name(&self) -> ProfileName {
        let hash = blake3::hash(self.directory.as_os_str().as_encoded_bytes()).to_hex();
        format!("project-{}", &hash[..16])
            .parse()
            .expect("the name has only letters, digits and `-`")
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        self.directory.join(PROJECT_FILE_NAME)
    }

    pub(crate) fn get_lock_path(&self) -> PathBuf {
        self.directory.join(LOCK_FILE_NAME)
    }

    pub(crate) fn read_file(&self) -> Result<ProjectFile, Diagnostic> {
        let path = self.get_file_path();
        let file: ProjectFile = load_toml(&path)?;
        if file.packages.is_empty() {
            Err(Diagnostic::new(&path, "`packages` is empty"))
        } else {
            Ok(file)
        }
    }

    pub(crate) fn read_lock(&self) -> Result<Option<LockFile>, Diagnostic> {
        let path = self.get_lock_path();
        let lock: Option<LockFile> = path
            .symlink_metadata()
            .is_ok()
            .then(|| load_toml(&path))
            .transpose()
            .map_err(|error| {
                if path.is_symlink() {
                    error.with_hint("this is a symlink; repair its target, or delete it")
                } else {
                    error
                }
            })?;
        match lock.as_ref().map(|lock| lock.version) {
            None | Some(PLAIN_LOCK_FILE_VERSION..=LOCK_FILE_VERSION) => Ok(lock),
            Some(version) => Err(Diagnostic::new(
                &path,
                format!(
                    "version {version} is not {PLAIN_LOCK_FILE_VERSION} or {LOCK_FILE_VERSION}"
                ),
            )),
        }
    }

    /// Writes and flushes `lock` under a temporary name. Returns the file and its destination.
    pub(crate) fn stage_lock(&self, lock: &LockFile) -> std::io::Result<(PendingFile, PathBuf)> {
        let text = toml::to_string(lock).map_err(std::io::Error::other)?;
        let text = format!("# `hearth sync` writes this file. Commit it.\n{text}");
        let (file, destination) = stage_user_file(&self.get_lock_path(), text.as_bytes())?;
        fs_err::File::from_parts(file.as_file().try_clone()?, &destination).sync_all()?;
        Ok((file, destination))
    }
}
