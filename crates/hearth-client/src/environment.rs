//! The search paths through which programs, compilers and Python find a profile's packages.

use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};

use crate::links::{BIN_DIRECTORY, PREFIX_DIRECTORY, PYTHON_DIRECTORY};
use crate::{Profile, ProfileName, Store, View};

/// Every package is built to run from a subdirectory of this one.
pub const PACKAGE_DIRECTORY: &str = "/pkg";
/// What a shell searches if `$PATH` is unset.
const DEFAULT_PATH: &str = "/usr/bin:/bin";
/// The search paths of build tools, each with the subdirectories of a prefix that it lists.
const BUILD_SEARCH_PATHS: [(&str, &[&str]); 5] = [
    ("CMAKE_PREFIX_PATH", &[""]),
    ("CPATH", &["include"]),
    ("LD_RUN_PATH", &["lib"]),
    ("LIBRARY_PATH", &["lib"]),
    ("PKG_CONFIG_PATH", &["lib/pkgconfig", "share/pkgconfig"]),
];

/// Changes to this process's environment. `None` unsets a variable.
pub type Variables = Vec<(&'static str, Option<OsString>)>;

impl Profile {
    /// Returns the variables for a shell. They need no `/pkg`, and follow changes to the profile.
    /// [`Self::export_links`] creates the directories that they name.
    pub fn compute_shell_variables(&self) -> io::Result<Variables> {
        let paths = ["PATH", "PYTHONPATH"]
            .into_iter()
            .chain(BUILD_SEARCH_PATHS.map(|(name, _)| name));
        self.prepend_paths(paths.map(|name| (name, self.list_shell_paths(name))))
    }

    fn list_shell_paths(&self, name: &str) -> Vec<PathBuf> {
        let current = self.get_current_path();
        let prefix = current.join(PREFIX_DIRECTORY);
        match name {
            "PATH" => vec![current.join(BIN_DIRECTORY)],
            "PYTHONPATH" => vec![prefix.join(PYTHON_DIRECTORY)],
            _ => BUILD_SEARCH_PATHS
                .iter()
                .filter(|(each, _)| *each == name)
                .flat_map(|(_, subdirectories)| subdirectories.iter().map(|each| prefix.join(each)))
                .collect(),
        }
    }

    /// Returns the profiles whose launchers are in `$PATH`, in its order.
    fn list_path_profiles(&self) -> Vec<Self> {
        let get_identity = |path: &Path| path.canonicalize().ok();
        let find_profile = |path: PathBuf| {
            let directory = path.ancestors().nth(2)?;
            let profile = self.get_sibling(directory.file_name()?.to_str()?.parse().ok()?);
            (path.ends_with(Path::new("current").join(BIN_DIRECTORY))
                && get_identity(&path)? == get_identity(&profile.get_bin_path())?)
            .then_some(profile)
        };
        list_inherited_paths("PATH")
            .into_iter()
            .filter_map(find_profile)
            .collect()
    }

    /// Returns the other profile whose environment a program of this one must keep, as a global
    /// `make` must in a project's shell. A profile that the user named instead replaces it.
    pub fn find_enclosing_profile(&self, is_launcher: bool) -> Option<Self> {
        let profiles = self.list_path_profiles();
        let is_in_path = profiles
            .iter()
            .any(|each| each.get_name() == self.get_name());
        let is_implicit = *self.get_name() == ProfileName::default() || is_launcher && is_in_path;
        profiles
            .into_iter()
            .next()
            .filter(|first| is_implicit && first.get_name() != self.get_name())
    }

    /// Returns the variables for a program that has `view` under `/pkg`. With an `enclosing`
    /// profile, which is exported, only the program's closure is added to that one's paths.
    pub fn compute_program_variables(
        &self,
        view: &View,
        enclosing: Option<&Self>,
    ) -> io::Result<Variables> {
        let store = self.get_store();
        let get_mount_path = |name: &str| Path::new(PACKAGE_DIRECTORY).join(name);
        let mut program_paths: Vec<_> = view.packages[..view.primary_count]
            .iter()
            .filter(|package| {
                package
                    .list_stored_paths(&store)
                    .iter()
                    .any(|tree| tree.join("bin").symlink_metadata().is_ok())
            })
            .map(|package| get_mount_path(package.name.as_str()).join("bin"))
            .collect();
        // A directory that the user put first, such as a virtual environment's, stays before it.
        let launcher_path = self.get_current_path().join(BIN_DIRECTORY);
        let first_profile = self.list_path_profiles().into_iter().next();
        if enclosing.is_none()
            && first_profile.is_none_or(|first| first.get_name() != self.get_name())
        {
            program_paths.push(launcher_path);
        }
        let mut trees = list_library_trees(&store, view);
        if enclosing.is_some() {
            let closure = &view.packages[..view.primary_count];
            trees.retain(|(name, _)| closure.iter().any(|package| package.name.as_str() == *name));
        }
        let list_enclosing_paths =
            |name| enclosing.map_or(Vec::new(), |each| each.list_shell_paths(name));
        let list_build_paths = |variable, subdirectories: &[&str]| {
            let mut paths = list_enclosing_paths(variable);
            for (name, tree) in &trees {
                let existing = subdirectories
                    .iter()
                    .filter(|each| has_directory(tree, each));
                paths.extend(existing.map(|each| get_mount_path(name).join(each)));
            }
            paths
        };
        let python_paths = list_python_directories(&trees)
            .into_iter()
            .map(|(name, subdirectory)| get_mount_path(name).join(subdirectory));
        let paths = [
            ("PATH", program_paths),
            (
                "PYTHONPATH",
                python_paths
                    .chain(list_enclosing_paths("PYTHONPATH"))
                    .collect(),
            ),
        ];
        let build_paths =
            BUILD_SEARCH_PATHS.map(|(name, each)| (name, list_build_paths(name, each)));
        self.prepend_paths(paths.into_iter().chain(build_paths))
    }

    /// Puts each list of directories before the inherited ones. It drops those of another view or
    /// profile, which may hold other builds of the same packages.
    fn prepend_paths(
        &self,
        search_paths: impl Iterator<Item = (&'static str, Vec<PathBuf>)>,
    ) -> io::Result<Variables> {
        let is_foreign = |path: &PathBuf| {
            let relative_path = path.strip_prefix(self.get_profiles_directory());
            let is_prefix = |path: &Path| path.iter().nth(2) == Some(OsStr::new(PREFIX_DIRECTORY));
            path.starts_with(PACKAGE_DIRECTORY) || relative_path.is_ok_and(is_prefix)
        };
        let mut variables = Variables::new();
        for (name, mut paths) in search_paths {
            paths.dedup();
            let mut inherited_paths = list_inherited_paths(name);
            inherited_paths.retain(|path| !is_foreign(path) && !paths.contains(path));
            // `components` drops the slash that joining an empty subdirectory leaves.
            let own_paths = paths.iter().map(|path| path.components().collect());
            let value =
                std::env::join_paths(own_paths.chain(inherited_paths)).map_err(|error| {
                    let directory = self.get_profiles_directory();
                    io::Error::other(format!("cannot add {directory:?} to ${name}: {error}"))
                })?;
            variables.push((name, Some(value).filter(|value| !value.is_empty())));
        }
        // The store's file modes do not stop root.
        if rustix::process::geteuid().is_root() {
            variables.push(("PYTHONDONTWRITEBYTECODE", Some("1".into())));
        }
        Ok(variables)
    }
}

fn list_inherited_paths(name: &str) -> Vec<PathBuf> {
    // Splitting an empty value would give one empty entry, which means the working directory.
    let value = std::env::var_os(name)
        .filter(|value| !value.is_empty())
        .or((name == "PATH").then(|| DEFAULT_PATH.into()));
    value.iter().flat_map(std::env::split_paths).collect()
}

/// Returns whether `subdirectory` is a directory of `tree`, reached without any symlink. This
/// process would resolve a symlink against the host's files.
pub(crate) fn has_directory(tree: &Path, subdirectory: impl AsRef<Path>) -> bool {
    subdirectory.as_ref().ancestors().all(|ancestor| {
        let path: PathBuf = tree.join(ancestor).components().collect();
        path.symlink_metadata()
            .is_ok_and(|metadata| metadata.is_dir())
    })
}

/// Returns the names in `directory`, sorted. It is empty if `directory` cannot be read.
pub(crate) fn list_file_names(directory: &Path) -> Vec<OsString> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let mut names: Vec<_> = entries.map(|entry| entry.file_name()).collect();
    names.sort();
    names
}

/// Returns the stored trees of each package of `view` that has no dynamic loader. A C library
/// works only with its own loader, so it must not be found by a compiler that uses another.
pub(crate) fn list_library_trees<'a>(store: &Store, view: &View<'a>) -> Vec<(&'a str, PathBuf)> {
    let is_loader = |name: &OsString| {
        let name = name.as_encoded_bytes();
        name.starts_with(b"ld-linux") || name.starts_with(b"ld-musl")
    };
    let has_loader = |tree: &Path| {
        ["lib", "lib64"]
            .iter()
            .any(|each| list_file_names(&tree.join(each)).iter().any(is_loader))
    };
    view.packages
        .iter()
        .map(|package| (package.name.as_str(), package.list_stored_paths(store)))
        .filter(|(_, trees)| !trees.iter().any(|tree| has_loader(tree)))
        .flat_map(|(name, trees)| trees.into_iter().map(move |tree| (name, tree)))
        .collect()
}

/// Returns the package name and the subdirectory of each `site-packages` in `trees`. If they have an
/// interpreter, those of other Python versions are omitted, and so is its own, which it finds.
pub(crate) fn list_python_directories<'a>(trees: &[(&'a str, PathBuf)]) -> Vec<(&'a str, PathBuf)> {
    let mut directories = Vec::new();
    let mut interpreter_directory = None;
    for (package, tree) in trees {
        let mut names = list_file_names(&tree.join("lib"));
        names.retain(|name| name.as_encoded_bytes().starts_with(b"python3"));
        for directory in names.iter().map(|name| Path::new("lib").join(name)) {
            if tree.join(&directory).join("os.py").exists() {
                interpreter_directory.get_or_insert(directory);
            } else if has_directory(tree, directory.join("site-packages")) {
                directories.push((*package, directory.join("site-packages")));
            }
        }
    }
    if let Some(interpreter_directory) = interpreter_directory {
        directories.retain(|(_, path)| {
            path.starts_with(&interpreter_directory) || path.starts_with("lib/python3")
        });
    }
    directories
}
