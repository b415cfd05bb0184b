//! Profiles: numbered, immutable generations, and a `current` symlink that selects one.
//!
//! A generation gets its number only after it and its trees are on stable storage, and `current`
//! changes by one rename. So a crash leaves either the old or the new generation in use.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hearth_blob::remove_tree;
use hearth_core::{ActionId, BlobRef, ChannelName, ClosureId, OperatorName, PackageName};
use hearth_io::fs::{create_directory, ignore_not_found, replace_symlink, sync_directory};
use hearth_verify::ClosurePackage;
use serde::{Deserialize, Serialize};

use crate::store::StoreWriter;
use crate::{ClientError, Directories};

const MANIFEST_VERSION: u32 = 1;
const MANIFEST_FILE_NAME: &str = "manifest.json";
const CURRENT_LINK_NAME: &str = "current";
/// Holds a generation while it is written or deleted.
const TEMPORARY_NAME: &str = ".temporary";

/// The name of a profile. It has the syntax of a package name.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ProfileName(String);

impl Default for ProfileName {
    fn default() -> Self {
        Self("default".to_owned())
    }
}

impl std::str::FromStr for ProfileName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse::<PackageName>() {
            Ok(_) => Ok(Self(text.to_owned())),
            Err(error) => Err(error.to_string().replacen("package", "profile", 1)),
        }
    }
}

impl fmt::Display for ProfileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// A package that the user asked for. Each keeps the closure of the release that it came from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledRoot {
    pub channel: ChannelName,
    pub release_sequence: u64,
    /// Unix time in seconds after which that release is stale.
    pub expires_at: u64,
    pub closure_id: ClosureId,
    /// A hash of the network and of the policy that accepted it.
    pub policy_id: String,
    /// The packages of its build graph, installed or not, that rest on a waiver.
    pub waived_packages: BTreeSet<PackageName>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledPackage {
    pub name: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    pub output: BlobRef,
    pub runtime_dependencies: Vec<ClosureId>,
    pub waived_by: Option<OperatorName>,
}

/// The content of one generation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub roots: BTreeMap<PackageName, InstalledRoot>,
    /// Exactly the closures of `roots`.
    pub packages: BTreeMap<ClosureId, InstalledPackage>,
}

impl Manifest {
    /// Returns the package that the user installed as `name`.
    pub fn find_root_package(&self, name: &PackageName) -> Option<&InstalledPackage> {
        self.packages.get(&self.roots.get(name)?.closure_id)
    }

    /// Returns the ids of `roots` and of everything that they need at run time.
    pub fn list_closure(&self, roots: impl IntoIterator<Item = ClosureId>) -> BTreeSet<ClosureId> {
        let (mut closure, mut stack) = (BTreeSet::new(), Vec::from_iter(roots));
        while let Some(id) = stack.pop() {
            if closure.insert(id) {
                stack.extend(
                    self.packages
                        .get(&id)
                        .into_iter()
                        .flat_map(|each| &each.runtime_dependencies),
                );
            }
        }
        closure
    }

    /// Returns the closure of `root_ids`, which are keys of `packages`, dependencies first.
    pub(crate) fn to_closure(&self, root_ids: Vec<ClosureId>) -> Vec<ClosurePackage> {
        let (mut closure, mut visited_ids) = (Vec::new(), HashSet::new());
        let mut stack: Vec<_> = root_ids.into_iter().map(|id| (id, false)).collect();
        while let Some((id, is_expanded)) = stack.pop() {
            if !is_expanded && !visited_ids.insert(id) {
                continue;
            }
            let package = &self.packages[&id];
            let dependencies = package.runtime_dependencies.iter();
            if is_expanded {
                closure.push(ClosurePackage {
                    name: package.name.clone(),
                    version: package.version.clone(),
                    action: package.action,
                    output: package.output,
                    closure_id: id,
                    runtime_dependencies: dependencies
                        .map(|id| self.packages[id].name.clone())
                        .collect(),
                    waived_by: package.waived_by.clone(),
                });
            } else {
                stack.push((id, true));
                stack.extend(dependencies.map(|id| (*id, false)));
            }
        }
        closure
    }

    pub(crate) fn remove_unreachable(&mut self) {
        let reachable_ids = self.list_root_closure();
        self.packages.retain(|id, _| reachable_ids.contains(id));
    }

    fn list_root_closure(&self) -> BTreeSet<ClosureId> {
        self.list_closure(self.roots.values().map(|root| root.closure_id))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    version: u32,
    /// From 1. A profile without a generation reads as an empty generation 0.
    pub number: u64,
    /// The generation that was current before this one was created, or 0.
    pub parent_number: u64,
    pub manifest: Manifest,
}

/// One profile's directory. Reading needs no lock.
#[derive(Debug, Clone)]
pub struct Profile {
    name: ProfileName,
    directory: PathBuf,
}

impl Profile {
    pub fn new(directories: &Directories, name: &ProfileName) -> Self {
        Self {
            name: name.clone(),
            directory: directories.data.join("profiles").join(&name.0),
        }
    }

    pub fn list_profiles(directories: &Directories) -> io::Result<Vec<Self>> {
        let names = list_parsed_names(&directories.data.join("profiles"))?;
        Ok(names
            .iter()
            .map(|name| Self::new(directories, name))
            .collect())
    }

    pub fn get_name(&self) -> &ProfileName {
        &self.name
    }

    /// Returns a stable path at which the current generation shows the root `package`.
    pub fn get_package_path(&self, package: &PackageName) -> PathBuf {
        self.directory
            .join(CURRENT_LINK_NAME)
            .join("pkg")
            .join(package.as_str())
    }

    pub fn list_generation_numbers(&self) -> io::Result<Vec<u64>> {
        list_parsed_names(&self.directory)
    }

    pub fn read_current(&self) -> Result<Generation, ClientError> {
        let link = self.directory.join(CURRENT_LINK_NAME);
        let Some(target) = ignore_not_found(fs_err::read_link(&link))? else {
            return Ok(Generation::default());
        };
        let number = target.to_str().and_then(|text| text.parse().ok());
        self.read_generation(
            number.ok_or_else(|| ClientError::damaged(&link, "it names no generation"))?,
        )
    }

    pub fn read_generation(&self, number: u64) -> Result<Generation, ClientError> {
        let path = self.get_generation_path(number).join(MANIFEST_FILE_NAME);
        let Some(bytes) = ignore_not_found(fs_err::read(&path))? else {
            return Err(ClientError::UnknownGeneration {
                profile: self.name.clone(),
                number: Some(number),
            });
        };
        let generation: Generation =
            serde_json::from_slice(&bytes).map_err(|error| ClientError::damaged(&path, error))?;
        let manifest = &generation.manifest;
        if generation.version != MANIFEST_VERSION {
            Err(ClientError::damaged(
                &path,
                format!("version {} is not {MANIFEST_VERSION}", generation.version),
            ))
        } else if generation.number != number
            || !manifest
                .list_root_closure()
                .iter()
                .eq(manifest.packages.keys())
        {
            Err(ClientError::damaged(
                &path,
                "its number or its closures are inconsistent",
            ))
        } else {
            Ok(generation)
        }
    }

    /// Returns the current generation, and a file that protects it from garbage collection for as
    /// long as any process holds the descriptor.
    pub fn pin_current(&self) -> Result<(Generation, Option<std::fs::File>), ClientError> {
        let generation = self.read_current()?;
        if generation.number == 0 {
            return Ok((generation, None));
        }
        let path = self
            .get_generation_path(generation.number)
            .join(MANIFEST_FILE_NAME);
        let file = fs_err::File::open(&path)?.into_parts().0;
        file.lock_shared()?;
        // A collection that held the lock first has renamed the generation by now.
        fs_err::metadata(&path)?;
        Ok((generation, Some(file)))
    }

    fn get_generation_path(&self, number: u64) -> PathBuf {
        self.directory.join(number.to_string())
    }

    /// Makes `manifest`, whose trees are all in the store, the generation after `current`. Returns
    /// the number of the generation in use.
    pub(crate) fn commit_manifest(
        &self,
        writer: &StoreWriter,
        current: &Generation,
        manifest: Manifest,
    ) -> io::Result<u64> {
        if manifest == current.manifest {
            return Ok(current.number);
        }
        create_directory(&self.directory)?;
        let number = self
            .list_generation_numbers()?
            .last()
            .map_or(1, |last| last + 1);
        let generation = Generation {
            version: MANIFEST_VERSION,
            number,
            parent_number: current.number,
            manifest,
        };
        let temporary = self.directory.join(TEMPORARY_NAME);
        remove_tree(&temporary)?;
        let links_directory = temporary.join("pkg");
        fs_err::create_dir_all(&links_directory)?;
        for (name, root) in &generation.manifest.roots {
            let id = generation.manifest.packages[&root.closure_id].output.id;
            fs_err::os::unix::fs::symlink(
                format!("../../../../store/{id}"),
                links_directory.join(name.as_str()),
            )?;
        }
        let mut file = fs_err::File::create(temporary.join(MANIFEST_FILE_NAME))?;
        file.write_all(&serde_json::to_vec(&generation)?)?;
        file.sync_all()?;
        sync_directory(&links_directory)?;
        sync_directory(&temporary)?;
        fs_err::rename(&temporary, self.get_generation_path(number))?;
        sync_directory(&self.directory)?;
        self.switch_generation(writer, number)?;
        Ok(number)
    }

    pub(crate) fn switch_generation(&self, _: &StoreWriter, number: u64) -> io::Result<()> {
        replace_symlink(
            &self.directory.join(CURRENT_LINK_NAME),
            Path::new(&number.to_string()),
        )
    }

    /// Durably deletes a generation, unless it is pinned. Returns whether it did.
    pub(crate) fn remove_generation(&self, _: &StoreWriter, number: u64) -> io::Result<bool> {
        let path = self.get_generation_path(number);
        let file = ignore_not_found(fs_err::File::open(path.join(MANIFEST_FILE_NAME)))?;
        match file.as_ref().map(|file| file.file().try_lock()) {
            Some(Err(std::fs::TryLockError::WouldBlock)) => return Ok(false),
            Some(Err(std::fs::TryLockError::Error(error))) => return Err(error),
            Some(Ok(())) | None => {}
        }
        let temporary = self.directory.join(TEMPORARY_NAME);
        remove_tree(&temporary)?;
        fs_err::rename(path, &temporary)?;
        sync_directory(&self.directory)?;
        remove_tree(&temporary)?;
        Ok(true)
    }
}

/// Returns the names in `directory` that parse as `T`, sorted. A missing directory is empty.
pub(crate) fn list_parsed_names<T: std::str::FromStr + Ord>(
    directory: &Path,
) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    for entry in ignore_not_found(fs_err::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        values.extend(
            entry?
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok()),
        );
    }
    values.sort_unstable();
    Ok(values)
}
