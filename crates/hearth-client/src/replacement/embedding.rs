//! Estimates whether an earlier build holds a copy of a replaced library. No estimate clears one.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hearth_core::PackageName;
use hearth_verify::{Embedder, LibraryUse};
use serde::Serialize;
use walkdir::{DirEntry, WalkDir};

use crate::{InstalledPackage, Manifest, Store};

/// A linker puts the names of the needed libraries near the start of an ELF file.
const MAX_SEARCHED_BYTES: u64 = 32 << 20;
const ELF_MAGIC: [u8; 4] = *b"\x7fELF";

/// An installed build that may hold code of `version` of `library`, until it is rebuilt.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct AffectedPackage {
    pub library: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    /// Whether its recipe names `library`, and none of its ELF files names one of its shared objects.
    pub is_probable: bool,
    pub package: PackageName,
}

impl Manifest {
    /// Returns those of `embedders` that are installed, ordered by library.
    pub fn list_affected_packages(
        &self,
        store: &Store,
        embedders: &BTreeSet<Embedder>,
    ) -> BTreeSet<AffectedPackage> {
        if embedders.is_empty() {
            return BTreeSet::new();
        }
        let list_files = |is_selected: &dyn Fn(&InstalledPackage) -> bool| {
            let outputs = self.packages.values().filter(|output| is_selected(output));
            let paths = Vec::from_iter(
                outputs.filter_map(|output| Some(store.get_path(output.get_tree_id()?))),
            );
            paths.into_iter().flat_map(WalkDir::new).flatten()
        };
        let installed_names =
            HashSet::<_>::from_iter(self.packages.values().map(|output| &output.name));
        let mut library_files = HashMap::new();
        let mut affected_packages = BTreeSet::new();
        for Embedder {
            package,
            library,
            library_use,
        } in embedders
            .iter()
            .filter(|embedder| installed_names.contains(&embedder.package))
        {
            let is_probable = match library_use {
                LibraryUse::Indirect => false,
                LibraryUse::BuildOnly => true,
                LibraryUse::Runtime => {
                    let names = library_files.entry(&library.name).or_insert_with(|| {
                        list_shared_objects(list_files(&|output| output.name == library.name))
                    });
                    !names.is_empty()
                        && lacks_reference(list_files(&|output| output.name == *package), names)
                }
            };
            affected_packages.insert(AffectedPackage {
                library: library.name.clone(),
                version: library.old_version.clone(),
                is_probable,
                package: package.clone(),
            });
        }
        affected_packages
    }
}

fn list_shared_objects(entries: impl Iterator<Item = DirEntry>) -> HashSet<Vec<u8>> {
    let names = entries.map(|entry| entry.file_name().as_bytes().to_vec());
    names
        .filter(|name| {
            name.split(|byte| *byte == b'.')
                .skip(1)
                .any(|part| part == b"so")
        })
        .collect()
}

/// Whether `entries` include an ELF file, and none has one of `names` as a string.
fn lacks_reference(entries: impl Iterator<Item = DirEntry>, names: &HashSet<Vec<u8>>) -> bool {
    let files = entries.filter(|entry| entry.file_type().is_file());
    let mut contents = files
        .filter_map(|entry| read_elf_prefix(entry.path()).ok().flatten())
        .peekable();
    contents.peek().is_some()
        && !contents.any(|bytes| {
            bytes
                .split(|byte| *byte == 0)
                .any(|text| names.contains(text))
        })
}

fn read_elf_prefix(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut file = fs_err::File::open(path)?;
    let mut magic = [0; ELF_MAGIC.len()];
    file.read_exact(&mut magic)?;
    if magic != ELF_MAGIC {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    file.take(MAX_SEARCHED_BYTES).read_to_end(&mut bytes)?;
    Ok(Some(bytes))
}
