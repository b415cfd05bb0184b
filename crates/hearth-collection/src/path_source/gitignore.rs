//! Finds the files that Git ignores.
//!
//! The rules differ between machines, so they only ever refuse a source and never change its content.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};

use hearth_io::fs::read_limited;
use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder, gitconfig_excludes_path};
use parking_lot::Mutex;

const MAX_IGNORE_FILE_BYTES: u64 = 16 << 20;

/// The rules for the entries of one directory.
#[derive(Clone, Default)]
pub(super) struct IgnoreScope {
    /// The last one that matches decides.
    matchers: Vec<Arc<Gitignore>>,
    repository: Option<Arc<Repository>>,
}

impl IgnoreScope {
    /// Returns the scope of `directory`, which is an entry of this one.
    pub(super) fn enter_directory(&self, directory: &Path) -> io::Result<Self> {
        let mut scope = self.clone();
        let mut paths = Vec::new();
        if directory.join(".git").exists() {
            let repository = Repository {
                root: directory.to_owned(),
                tracked_paths: OnceLock::new(),
            };
            paths.extend(repository.list_exclude_files());
            scope.repository = Some(Arc::new(repository));
        }
        paths.push(directory.join(".gitignore"));
        for path in paths.iter().filter(|path| path.is_file()) {
            scope
                .matchers
                .push(Arc::new(read_matcher(directory, path)?));
        }
        Ok(scope)
    }

    /// Describes the pattern that ignores the entry `path`. One that ignores `recipe_path` too does not
    /// count, because it marks a generated or unversioned collection instead of a private file.
    pub(super) fn find_pattern(
        &self,
        path: &Path,
        is_directory: bool,
        recipe_path: &Path,
    ) -> Option<String> {
        for matcher in self.matchers.iter().rev() {
            let glob = match matcher.matched(path, is_directory) {
                Match::None => continue,
                Match::Whitelist(_) => return None,
                Match::Ignore(glob) => glob,
            };
            let ignores_recipe = recipe_path.starts_with(matcher.path())
                && matcher
                    .matched_path_or_any_parents(recipe_path, false)
                    .inner()
                    .is_some_and(|other| std::ptr::eq(*other, glob));
            if !ignores_recipe {
                return Some(format!("{:?} in {:?}", glob.original(), glob.from()?));
            }
        }
        None
    }

    /// Git applies no pattern to a tracked file. Without a working `git`, no file is tracked.
    pub(super) fn is_tracked(&self, path: &Path) -> bool {
        self.repository
            .as_ref()
            .is_some_and(|repository| repository.get_tracked_paths().contains(path))
    }
}

/// The scopes of the directories above the sources of one collection.
pub(super) struct IgnoreScopeCache {
    collection_directory: PathBuf,
    scopes: Mutex<HashMap<PathBuf, IgnoreScope>>,
}

impl IgnoreScopeCache {
    pub(super) fn new(collection_directory: &Path) -> Self {
        Self {
            collection_directory: collection_directory.to_owned(),
            scopes: Mutex::default(),
        }
    }

    /// The rules of the canonical path `directory` start at the repository that holds the collection.
    pub(super) fn load_scope(&self, directory: &Path) -> io::Result<IgnoreScope> {
        if let Some(scope) = self.scopes.lock().get(directory) {
            return Ok(scope.clone());
        }
        let is_outermost =
            self.collection_directory.starts_with(directory) && directory.join(".git").exists();
        let parent_scope = match directory.parent().filter(|_| !is_outermost) {
            Some(parent) => self.load_scope(parent)?,
            None => IgnoreScope::default(),
        };
        let scope = parent_scope.enter_directory(directory)?;
        let mut scopes = self.scopes.lock();
        Ok(scopes.entry(directory.to_owned()).or_insert(scope).clone())
    }
}

/// A working tree, which may be a submodule or a linked worktree.
struct Repository {
    root: PathBuf,
    tracked_paths: OnceLock<HashSet<PathBuf>>,
}

impl Repository {
    /// Returns the paths of `core.excludesFile` and `info/exclude`. See gitrepository-layout(5).
    fn list_exclude_files(&self) -> impl Iterator<Item = PathBuf> {
        let read_pointer = |path: &Path, prefix: &str| {
            let text = std::fs::read_to_string(path).ok()?;
            Some(
                path.with_file_name("")
                    .join(text.strip_prefix(prefix)?.trim()),
            )
        };
        let git_path = self.root.join(".git");
        let git_directory = read_pointer(&git_path, "gitdir:").unwrap_or(git_path);
        let common_directory =
            read_pointer(&git_directory.join("commondir"), "").unwrap_or(git_directory);
        self.query_paths(&["config", "-z", "--path", "--get", "core.excludesFile"])
            .pop()
            .or_else(gitconfig_excludes_path)
            .into_iter()
            .chain([common_directory.join("info/exclude")])
    }

    fn get_tracked_paths(&self) -> &HashSet<PathBuf> {
        self.tracked_paths
            .get_or_init(|| HashSet::from_iter(self.query_paths(&["ls-files", "-z"])))
    }

    /// Returns the NUL-terminated paths that `git` prints, or none if it fails.
    fn query_paths(&self, arguments: &[&str]) -> Vec<PathBuf> {
        let mut command = Command::new("git");
        // The first setting names a program, and a hook's variables name another repository.
        command.args(["-c", "core.fsmonitor=false"]).args(arguments);
        for name in ["GIT_DIR", "GIT_INDEX_FILE", "GIT_WORK_TREE"] {
            command.env_remove(name);
        }
        let output = command
            .current_dir(&self.root)
            .stdin(Stdio::null())
            .output();
        output
            .iter()
            .flat_map(|output| output.stdout.split(|byte| *byte == 0))
            .filter(|bytes| !bytes.is_empty())
            .map(|bytes| self.root.join(OsStr::from_bytes(bytes)))
            .collect()
    }
}

/// `GitignoreBuilder::add` would stop at the first line that is not UTF-8.
fn read_matcher(directory: &Path, path: &Path) -> io::Result<Gitignore> {
    let bytes = read_limited(path, MAX_IGNORE_FILE_BYTES)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut builder = GitignoreBuilder::new(directory);
    for line in text.trim_start_matches('\u{feff}').lines() {
        // In Git, an invalid pattern matches nothing.
        let _ = builder.add_line(Some(path.to_owned()), line);
    }
    builder.build().map_err(io::Error::other)
}
