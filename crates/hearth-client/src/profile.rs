//! Profiles: numbered, immutable generations, and a `current` symlink that selects one.
//!
//! A generation gets its number only after it and its trees are on stable storage, and `current`
//! changes by one rename. So a crash leaves either the old or the new generation in use.

use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hearth_core::PackageName;
use hearth_io::fs::{
    create_directory, ignore_not_found, replace_symlink, sync_directory, try_lock_file,
};
use hearth_io::remove_tree;
use serde::{Deserialize, Serialize};

use crate::directories::list_parsed_names;
use crate::links::write_package_links;
use crate::removal::{list_live_names, move_or_remove, remove_tombstone, remove_tombstones};
use crate::store::StoreWriter;
use crate::{ClientError, Directories, Manifest, Store};

/// Version 1 has only the output `out` of each package, and no local builds.
const MANIFEST_VERSION: u32 = 3;
/// The version of a manifest without a replacement, which earlier programs can read too.
const PLAIN_MANIFEST_VERSION: u32 = 2;
const MANIFEST_FILE_NAME: &str = "manifest.json";
const CURRENT_LINK_NAME: &str = "current";
/// An empty file that marks a profile as exported.
const EXPORTED_FILE_NAME: &str = "exported";
pub(crate) const PROFILES_DIRECTORY_NAME: &str = "profiles";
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
    data_directory: PathBuf,
    directory: PathBuf,
}

impl Profile {
    pub fn new(directories: &Directories, name: &ProfileName) -> Self {
        Self::in_data_directory(&directories.data, name.clone())
    }

    fn in_data_directory(data_directory: &Path, name: ProfileName) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            directory: data_directory.join(PROFILES_DIRECTORY_NAME).join(&name.0),
            name,
        }
    }

    /// Parses the canonical path `<data>/profiles/<name>/<generation>/bin/<program>`.
    pub fn from_launcher_path(path: &Path) -> Option<Self> {
        let directory = path.ancestors().nth(3)?;
        let name = directory.file_name()?.to_str()?.parse().ok()?;
        let profile = Self::in_data_directory(directory.ancestors().nth(2)?, name);
        (profile.directory == directory).then_some(profile)
    }

    pub(crate) fn get_sibling(&self, name: ProfileName) -> Self {
        Self::in_data_directory(&self.data_directory, name)
    }

    pub fn list_profiles(directories: &Directories) -> io::Result<Vec<Self>> {
        let names = list_parsed_names(&directories.data.join(PROFILES_DIRECTORY_NAME))?;
        Ok(names
            .iter()
            .map(|name| Self::new(directories, name))
            .collect())
    }

    pub fn get_name(&self) -> &ProfileName {
        &self.name
    }

    pub fn get_store(&self) -> Store {
        Store::new(&self.data_directory)
    }

    pub(crate) fn get_profiles_directory(&self) -> PathBuf {
        self.data_directory.join(PROFILES_DIRECTORY_NAME)
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub(crate) fn get_current_path(&self) -> PathBuf {
        self.directory.join(CURRENT_LINK_NAME)
    }

    pub(crate) fn get_yanks_path(&self) -> PathBuf {
        self.directory.join("yanks.json")
    }

    pub(crate) fn is_exported(&self) -> bool {
        self.directory.join(EXPORTED_FILE_NAME).exists()
    }

    pub(crate) fn mark_exported(&self) -> io::Result<()> {
        hearth_io::fs::write_durable(&self.directory.join(EXPORTED_FILE_NAME), b"")
    }

    pub fn list_generation_numbers(&self) -> io::Result<Vec<u64>> {
        list_live_names(&self.directory)
    }

    pub fn read_current(&self) -> Result<Generation, ClientError> {
        // Opening the directory makes an NFS client discard entries that another machine has replaced.
        let _ = std::fs::File::open(&self.directory);
        let link = self.get_current_path();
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
        if !(1..=MANIFEST_VERSION).contains(&generation.version) {
            Err(ClientError::damaged(
                &path,
                format!(
                    "version {} is not 1 to {MANIFEST_VERSION}",
                    generation.version
                ),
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
        loop {
            let link = self.get_current_path().read_link().ok();
            let result = self.try_pin_current();
            // Otherwise a collection may have found the generation without a pin meanwhile.
            let is_current = match &result {
                Ok((generation, Some(_))) => self.is_current(generation.number),
                Ok((_, None)) => true,
                Err(_) => link == self.get_current_path().read_link().ok(),
            };
            if is_current {
                return result;
            }
        }
    }

    fn is_current(&self, number: u64) -> bool {
        let target = self.get_current_path().read_link();
        target.is_ok_and(|target| target.to_string_lossy().parse() == Ok(number))
    }

    pub(crate) fn is_pinned(&self, number: u64) -> io::Result<bool> {
        match try_lock_file(&self.get_generation_path(number).join(MANIFEST_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(true),
            result => ignore_not_found(result).map(|_| false),
        }
    }

    fn try_pin_current(&self) -> Result<(Generation, Option<std::fs::File>), ClientError> {
        let generation = self.read_current()?;
        if generation.number == 0 {
            return Ok((generation, None));
        }
        let path = self
            .get_generation_path(generation.number)
            .join(MANIFEST_FILE_NAME);
        let file = fs_err::File::open(&path)?.into_parts().0;
        file.lock_shared()?;
        // A collection that held the lock first has removed the generation by now.
        fs_err::metadata(&path)?;
        Ok((generation, Some(file)))
    }

    pub(crate) fn get_generation_path(&self, number: u64) -> PathBuf {
        self.directory.join(number.to_string())
    }

    /// Returns the path of a generation without symlinks, as search paths name it.
    pub(crate) fn resolve_generation_path(&self, number: u64) -> io::Result<PathBuf> {
        fs_err::canonicalize(self.get_generation_path(number))
    }

    /// Makes `manifest`, whose trees are all in the store, the generation after `current`. Returns
    /// the number of the generation in use.
    pub(crate) fn commit_manifest(
        &self,
        writer: &StoreWriter,
        current: &Generation,
        manifest: Manifest,
    ) -> io::Result<u64> {
        writer.insert_unions(&manifest)?;
        if manifest == current.manifest {
            return self.update_links(current).map(|()| current.number);
        }
        create_directory(&self.directory)?;
        let number = self
            .list_generation_numbers()?
            .last()
            .map_or(1, |last| last + 1);
        let has_replacement = manifest
            .roots
            .values()
            .any(|root| root.replacement.is_some());
        let generation = Generation {
            version: if has_replacement {
                MANIFEST_VERSION
            } else {
                PLAIN_MANIFEST_VERSION
            },
            number,
            parent_number: current.number,
            manifest,
        };
        let temporary = self.directory.join(TEMPORARY_NAME);
        remove_tree(&temporary)?;
        let links_directory = temporary.join("pkg");
        fs_err::create_dir_all(&links_directory)?;
        let mut file = fs_err::File::create(temporary.join(MANIFEST_FILE_NAME))?;
        file.write_all(&serde_json::to_vec(&generation)?)?;
        file.sync_all()?;
        write_package_links(&links_directory, &generation.manifest.list_root_packages())?;
        sync_directory(&temporary)?;
        remove_tombstone(&self.get_generation_path(number))?;
        fs_err::rename(&temporary, self.get_generation_path(number))?;
        sync_directory(&self.directory)?;
        self.switch_generation(writer, &generation)?;
        Ok(number)
    }

    pub(crate) fn switch_generation(
        &self,
        _: &StoreWriter,
        generation: &Generation,
    ) -> io::Result<()> {
        self.update_links(generation)?;
        let link = self.get_current_path();
        let target = generation.number.to_string();
        replace_symlink(&link, Path::new(&target)).map_err(|error| {
            if link
                .read_link()
                .is_ok_and(|actual| actual == Path::new(&target))
            {
                io::Error::other(format!(
                    "generation {target} is current, but may not be after a power loss: {error}"
                ))
            } else {
                error
            }
        })
    }

    pub(crate) fn remove_tombstones(&self, _: &StoreWriter) -> io::Result<()> {
        remove_tombstones::<u64>(&self.directory)
    }

    /// Durably deletes a generation, unless it is pinned. Returns whether it did.
    pub(crate) fn remove_generation(&self, _: &StoreWriter, number: u64) -> io::Result<bool> {
        let path = self.get_generation_path(number);
        let lock = match try_lock_file(&path.join(MANIFEST_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Ok(false),
            result => ignore_not_found(result)?,
        };
        let temporary = self.directory.join(TEMPORARY_NAME);
        remove_tree(&temporary)?;
        move_or_remove(&path, &temporary)?;
        // NFS cannot remove a directory with an open file.
        drop(lock);
        sync_directory(&self.directory)?;
        remove_tree(&temporary)?;
        Ok(true)
    }
}
