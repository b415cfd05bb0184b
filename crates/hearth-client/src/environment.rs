//! The search paths through which programs, compilers and Python find a profile's packages.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use crate::links::{BIN_DIRECTORY, PREFIX_DIRECTORY, PYTHON_DIRECTORY};
use crate::profile::PROFILES_DIRECTORY_NAME;
use crate::search_paths::{BUILD_SEARCH_PATHS, list_search_paths, list_stored_trees};
use crate::{Generation, Profile, ProfileName, View};

/// Every package is built to run from a subdirectory of this one.
pub const PACKAGE_DIRECTORY: &str = "/pkg";
/// What a shell searches if `$PATH` is unset.
const DEFAULT_PATH: &str = "/usr/bin:/bin";

/// Changes to this process's environment. `None` unsets a variable.
pub type Variables = Vec<(&'static str, Option<OsString>)>;

impl Profile {
    /// Returns the variables for a shell, which need no `/pkg`. They name the libraries of `pinned`,
    /// or else follow changes to the profile. [`Self::export_links`] creates their directories.
    pub fn compute_shell_variables(&self, pinned: Option<&Generation>) -> io::Result<Variables> {
        let prefix = self.resolve_prefix(pinned)?;
        let paths = ["PATH", "PYTHONPATH"]
            .into_iter()
            .chain(BUILD_SEARCH_PATHS.map(|(name, _)| name));
        self.prepend_paths(paths.map(|name| (name, self.list_shell_paths(&prefix, name))))
    }

    fn resolve_prefix(&self, pinned: Option<&Generation>) -> io::Result<PathBuf> {
        let directory = match pinned.filter(|generation| generation.number != 0) {
            Some(generation) => self.resolve_generation_path(generation.number)?,
            None => self.get_current_path(),
        };
        Ok(directory.join(PREFIX_DIRECTORY))
    }

    fn list_shell_paths(&self, prefix: &Path, name: &str) -> Vec<PathBuf> {
        match name {
            "PATH" => vec![self.get_bin_path()],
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

    /// Returns the variables for a program of `generation` that has `view` under `/pkg`. With an
    /// `enclosing` profile, which is exported, only the program's closure is added to that one's paths.
    pub fn compute_program_variables(
        &self,
        generation: &Generation,
        view: &View,
        enclosing: Option<(&Self, &Generation)>,
    ) -> io::Result<Variables> {
        let store = self.get_store();
        let (closure, other_packages) = view.packages.split_at(view.primary_count);
        let mut trees = list_stored_trees(&store, closure);
        let closure_tree_count = trees.len();
        let enclosing_prefix = match enclosing {
            Some((profile, generation)) => Some(profile.resolve_prefix(Some(generation))?),
            None => {
                trees.extend(list_stored_trees(&store, other_packages));
                None
            }
        };
        // A directory that the user put first, such as a virtual environment's, stays before it.
        let first_profile = self.list_path_profiles().into_iter().next();
        let adds_launchers = enclosing.is_none()
            && first_profile.is_none_or(|first| first.get_name() != self.get_name());
        let search_paths = list_search_paths(&trees[..closure_tree_count], &trees);
        self.prepend_paths(search_paths.into_iter().map(|search_path| {
            let name = search_path.variable;
            let mut paths = search_path.paths.clone();
            if search_path.needs_union() {
                match self.create_search_union(generation, &search_path) {
                    Ok(path) => paths.push(path),
                    // A read-only home still runs the program.
                    Err(error) => {
                        match search_path.list_complete_paths(&list_inherited_paths(name)) {
                            Some(complete_paths) => paths = complete_paths,
                            None => tracing::error!("${name} omits some packages: {error}"),
                        }
                    }
                }
            }
            let enclosing_paths = enclosing_prefix
                .iter()
                .flat_map(|prefix| self.list_shell_paths(prefix, name));
            match name {
                "PATH" => paths.extend(adds_launchers.then(|| self.get_bin_path())),
                "PYTHONPATH" => paths.extend(enclosing_paths),
                _ => paths = enclosing_paths.chain(paths).collect(),
            }
            (name, paths)
        }))
    }

    /// Puts each list of directories before the inherited ones. It drops those of another view or
    /// profile, which may hold other builds of the same packages.
    fn prepend_paths(
        &self,
        search_paths: impl Iterator<Item = (&'static str, Vec<PathBuf>)>,
    ) -> io::Result<Variables> {
        let is_foreign = |path: &PathBuf| {
            path.starts_with(PACKAGE_DIRECTORY) || find_prefix_generation(path).is_some()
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

/// Returns the generation's directory if `path` is in `profiles/<name>/<generation>/prefix*`. It
/// ignores the path of the home, which has several spellings below a symlink or a bind mount.
pub(crate) fn find_prefix_generation(path: &Path) -> Option<&Path> {
    path.ancestors().find_map(|prefix| {
        let name = prefix.file_name()?.to_str()?;
        let generation = prefix.parent()?;
        let number = generation.file_name()?.to_str()?;
        (name.split('-').next() == Some(PREFIX_DIRECTORY)
            && (number == "current" || number.parse::<u64>().is_ok())
            && generation
                .ancestors()
                .nth(2)?
                .ends_with(PROFILES_DIRECTORY_NAME))
        .then_some(generation)
    })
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
