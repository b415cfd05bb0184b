//! The directories of packages that a program's search paths list, in a view or in an image.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use hearth_core::hash_in_domain;

use crate::environment::{has_directory, list_file_names};
use crate::links::{PackageEntry, link_union};
use crate::{PACKAGE_DIRECTORY, Store, ViewPackage};

/// Linux limits a variable to 128 KiB. The rest is for the inherited directories.
const MAX_LISTED_BYTES: usize = 64 << 10;
/// The limit where no union can be written.
const MAX_COMPLETE_BYTES: usize = 124 << 10;
/// The search paths of build tools, each with the subdirectories of a prefix that it lists.
pub(crate) const BUILD_SEARCH_PATHS: [(&str, &[&str]); 5] = [
    ("CMAKE_PREFIX_PATH", &[""]),
    ("CPATH", &["include"]),
    ("LD_RUN_PATH", &["lib"]),
    ("LIBRARY_PATH", &["lib"]),
    ("PKG_CONFIG_PATH", &["lib/pkgconfig", "share/pkgconfig"]),
];

/// The name of a package, and a directory on this machine with some of its files.
type Tree<'a> = (&'a str, PathBuf);

/// The directories of one variable.
pub struct SearchPath {
    pub variable: &'static str,
    /// The first directories, as paths below `/pkg`.
    pub paths: Vec<PathBuf>,
    /// All directories in name order, if `paths` cannot hold them, and otherwise none.
    union_sources: Vec<PackageEntry>,
    /// All directories, as paths below `/pkg`.
    complete_paths: Vec<PathBuf>,
}

impl SearchPath {
    fn new(variable: &'static str, mut entries: Vec<PackageEntry>) -> Self {
        let mut paths = Vec::new();
        let mut complete_paths = Vec::new();
        let mut listed_bytes = 0;
        let mut is_complete = true;
        for entry in &entries {
            let path = Path::new(PACKAGE_DIRECTORY).join(&entry.view_path);
            listed_bytes += path.as_os_str().len() + 1;
            // `components` drops the slash that joining an empty subdirectory leaves.
            let path = PathBuf::from_iter(path.components());
            complete_paths.push(path.clone());
            // Only the program can resolve a symlink, so a union cannot hold its files.
            if listed_bytes <= MAX_LISTED_BYTES || entry.store_path.is_symlink() {
                paths.push(path);
            } else {
                is_complete = false;
            }
        }
        paths.dedup();
        entries.retain(|entry| !is_complete && !entry.store_path.is_symlink());
        entries.sort_by(|left, right| left.view_path.as_os_str().cmp(right.view_path.as_os_str()));
        Self {
            variable,
            paths,
            union_sources: entries,
            complete_paths,
        }
    }

    /// Whether the directory of [`Self::write_union`] must follow `paths`.
    pub fn needs_union(&self) -> bool {
        !self.union_sources.is_empty()
    }

    /// Returns all directories, if they fit in a variable beside those of `inherited_paths` that stay.
    pub(crate) fn list_complete_paths(&self, inherited_paths: &[PathBuf]) -> Option<Vec<PathBuf>> {
        let kept_paths = inherited_paths
            .iter()
            .filter(|path| !path.starts_with(PACKAGE_DIRECTORY));
        let paths = self.complete_paths.iter().chain(kept_paths);
        let byte_count: usize = paths.map(|path| path.as_os_str().len() + 1).sum();
        (byte_count <= MAX_COMPLETE_BYTES).then(|| self.complete_paths.clone())
    }

    pub(crate) fn compute_union_id(&self) -> String {
        let sources = self.union_sources.iter();
        let paths = sources.flat_map(|entry| [&entry.view_path, &entry.store_path]);
        let parts = Vec::from_iter(paths.map(|path| path.as_os_str().as_encoded_bytes()));
        hex::encode(&hash_in_domain("search-path", &parts)[..8])
    }

    /// Fills `directory` with symlinks into `/pkg` for the files of all directories.
    pub fn write_union(&self, directory: &Path) -> io::Result<()> {
        link_union(
            directory,
            self.union_sources.clone(),
            PACKAGE_DIRECTORY.as_ref(),
        )
    }
}

/// Returns `PATH` for `program_trees`, and the other search paths for `trees`.
pub fn list_search_paths(program_trees: &[Tree], trees: &[Tree]) -> Vec<SearchPath> {
    let create_entry = |(name, tree): &Tree, subdirectory: &Path| PackageEntry {
        store_path: tree.join(subdirectory),
        view_path: Path::new(name).join(subdirectory),
    };
    let program_entries = program_trees
        .iter()
        .map(|tree| create_entry(tree, "bin".as_ref()))
        .filter(|entry| {
            entry
                .store_path
                .symlink_metadata()
                .is_ok_and(|each| !each.is_file())
        });
    let trees = select_library_trees(trees.to_vec());
    let mut search_paths = vec![
        SearchPath::new("PATH", program_entries.collect()),
        SearchPath::new("PYTHONPATH", list_python_directories(&trees)),
    ];
    for (variable, subdirectories) in BUILD_SEARCH_PATHS {
        let mut entries = Vec::new();
        for tree in &trees {
            let existing = subdirectories
                .iter()
                .filter(|each| has_directory(&tree.1, each));
            entries.extend(existing.map(|each| create_entry(tree, each.as_ref())));
        }
        search_paths.push(SearchPath::new(variable, entries));
    }
    search_paths
}

pub(crate) fn list_stored_trees<'a>(store: &Store, packages: &[ViewPackage<'a>]) -> Vec<Tree<'a>> {
    let mut trees = Vec::new();
    for package in packages {
        let paths = package.list_stored_paths(store).into_iter();
        trees.extend(paths.map(|path| (package.name.as_str(), path)));
    }
    trees
}

/// Returns the `trees` of each package that has no dynamic loader. A C library works only with its
/// own loader, so it must not be found by a compiler that uses another.
pub(crate) fn select_library_trees(mut trees: Vec<Tree>) -> Vec<Tree> {
    let is_loader = |name: &OsString| {
        let name = name.as_encoded_bytes();
        name.starts_with(b"ld-linux") || name.starts_with(b"ld-musl")
    };
    let has_loader = |tree: &Path| {
        ["lib", "lib64"]
            .iter()
            .any(|each| list_file_names(&tree.join(each)).iter().any(is_loader))
    };
    let loader_trees = trees.iter().filter(|(_, tree)| has_loader(tree));
    let loader_names: HashSet<_> = loader_trees.map(|(name, _)| *name).collect();
    trees.retain(|(name, _)| !loader_names.contains(name));
    trees
}

/// Returns each `site-packages` in `trees`. If they have an
/// interpreter, those of other Python versions are omitted, and so is its own, which it finds.
pub(crate) fn list_python_directories(trees: &[Tree]) -> Vec<PackageEntry> {
    let mut directories = Vec::new();
    let mut interpreter_directory = None;
    for (package, tree) in trees {
        let mut names = list_file_names(&tree.join("lib"));
        names.retain(|name| name.as_encoded_bytes().starts_with(b"python3"));
        for directory in names.iter().map(|name| Path::new("lib").join(name)) {
            if tree.join(&directory).join("os.py").exists() {
                interpreter_directory.get_or_insert(directory);
            } else if has_directory(tree, directory.join("site-packages")) {
                directories.push((package, tree, directory.join("site-packages")));
            }
        }
    }
    if let Some(interpreter_directory) = interpreter_directory {
        directories.retain(|(_, _, path)| {
            path.starts_with(&interpreter_directory) || path.starts_with("lib/python3")
        });
    }
    let create_entry = |(package, tree, path): (_, &PathBuf, PathBuf)| PackageEntry {
        store_path: tree.join(&path),
        view_path: Path::new(package).join(path),
    };
    directories.into_iter().map(create_entry).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_search_path_ends_with_a_union_of_all_packages() {
        let directory = tempfile::tempdir().unwrap();
        let names = Vec::from_iter((0..1500).rev().map(|index| format!("p{index:090}")));
        let trees = Vec::from_iter(names.iter().map(|name| {
            let tree = directory.path().join(name);
            fs_err::create_dir_all(tree.join("include/shared")).unwrap();
            fs_err::write(tree.join("include/shared").join(name), "").unwrap();
            (name.as_str(), tree)
        }));
        assert!(
            !list_search_paths(&[], &trees[..500])
                .iter()
                .any(SearchPath::needs_union)
        );
        let count_complete_paths = |(tree_count, inherited_bytes): (usize, usize)| {
            let search_paths = list_search_paths(&[], &trees[..tree_count]);
            let long_path = search_paths.into_iter().find(SearchPath::needs_union);
            let paths = long_path
                .unwrap()
                .list_complete_paths(&["a".repeat(inherited_bytes).into()]);
            paths.map(|paths| paths.len())
        };
        assert_eq!(
            [(1000, 1), (1000, 30_000), (1500, 1)].map(count_complete_paths),
            [Some(1000), None, None]
        );
        let mut search_paths = list_search_paths(&[], &trees);
        search_paths.retain(|each| !each.paths.is_empty());
        assert_eq!(search_paths.len(), 2);
        for (search_path, subdirectory) in search_paths.iter().zip(["include/shared", "shared"]) {
            assert!(std::env::join_paths(&search_path.paths).unwrap().len() <= MAX_LISTED_BYTES);
            assert!(search_path.paths[0].starts_with(format!("/pkg/{}", names[0])));
            let union = directory.path().join(search_path.compute_union_id());
            search_path.write_union(&union).unwrap();
            for name in &names {
                let target = union.join(subdirectory).join(name).read_link().unwrap();
                assert_eq!(
                    target,
                    Path::new(&format!("/pkg/{name}/include/shared/{name}"))
                );
            }
        }
    }
}
