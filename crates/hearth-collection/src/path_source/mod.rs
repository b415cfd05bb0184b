//! Turns a `path` source into a blob, unless it has a file that may be secret.
//!
//! What the log has stored cannot be deleted. A source's content is its files without those that
//! match `exclude`. Every other rule only refuses, so equal files and recipes give equal blobs.

mod base64_runs;
mod base85;
mod binary_keys;
mod containers;
mod dumps;
mod findings;
mod gitignore;
mod input;
mod patterns;
mod search;
mod secrets;
mod transcriptions;

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use hearth_io::fs::link_or_copy;
use serde::Deserialize;
use tempfile::TempDir;

use self::findings::Cause;
pub(crate) use self::findings::Findings;
use self::gitignore::{IgnoreScope, IgnoreScopeCache};
pub(crate) use self::patterns::Pattern;
use self::patterns::PatternSet;
pub(crate) use self::search::scan_file;
use self::secrets::is_version_control_path;
use crate::Source;
use crate::source::{Sha256Digest, SourceError};

/// The files that a recipe publishes although they may be secret.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct AllowTable {
    ignored: Vec<Pattern>,
    private_keys: Vec<Pattern>,
    version_control: Vec<Pattern>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct PathOrigin {
    pub(crate) path: PathBuf,
    pub(crate) sha256: Option<Sha256Digest>,
    pub(crate) exclude: Vec<Pattern>,
    pub(crate) allow: AllowTable,
}

/// Resolves the `path` sources of one collection. Several threads may use it.
pub(crate) struct PathResolver {
    collection_directory: PathBuf,
    /// Holds the copies of the sources from which `exclude` removes a file.
    copy_directory: PathBuf,
    scopes: IgnoreScopeCache,
}

impl PathResolver {
    pub(crate) fn new(collection_directory: &Path, cache_directory: &Path) -> io::Result<Self> {
        let collection_directory = fs_err::canonicalize(collection_directory)?;
        Ok(Self {
            scopes: IgnoreScopeCache::new(&collection_directory),
            collection_directory,
            copy_directory: cache_directory.join("filtered-sources"),
        })
    }

    /// Checks and hashes `origin`, which the recipe file `recipe_path` names.
    pub(crate) fn resolve_source(
        &self,
        origin: &PathOrigin,
        recipe_path: &Path,
    ) -> Result<Source, SourceError> {
        let root = fs_err::canonicalize(&origin.path)?;
        let is_visible = |name: &OsStr| !name.as_encoded_bytes().starts_with(b".");
        if root == self.collection_directory
            || !root
                .strip_prefix(&self.collection_directory)
                .is_ok_and(|relative_path| relative_path.iter().all(is_visible))
        {
            return Err(SourceError::OutsideCollection(root));
        }
        if !origin.exclude.is_empty() && !root.is_dir() {
            return Err(SourceError::ExcludeInFile);
        }
        let mut scan = SourceScan::new(origin, &root, recipe_path, &self.scopes)?;
        scan.visit_tree(self.inspect_ancestors(&scan)?)?;
        if !scan.findings.0.is_empty() {
            return Err(SourceError::PossibleSecrets(scan.findings));
        }
        if !scan.has_excluded_entry {
            return Source::from_pinned_path(&root, origin.sha256);
        }
        let copy = self.copy_entries(&root, &scan.included_entries)?;
        Ok(Source::from_pinned_path(copy.path(), origin.sha256)?.with_directory(copy))
    }

    /// Returns the state of the directory that holds the source.
    fn inspect_ancestors(&self, scan: &SourceScan) -> io::Result<EntryState> {
        let parent = scan.root.parent().unwrap_or(scan.root);
        Ok(EntryState {
            scope: self.scopes.load_scope(parent)?,
            ignore_pattern: self.scopes.find_directory_pattern(
                parent,
                &scan.recipe_path,
                scan.get_unversioned_recipe(),
            )?,
            is_version_control: parent
                .ancestors()
                .take_while(|path| {
                    !scan.recipe_path.starts_with(path) && *path != self.collection_directory
                })
                .any(|path| is_version_control_path(path, true)),
        })
    }

    fn copy_entries(&self, root: &Path, entries: &[(PathBuf, bool)]) -> io::Result<TempDir> {
        fs_err::create_dir_all(&self.copy_directory)?;
        let copy = tempfile::tempdir_in(&self.copy_directory)?;
        for (relative_path, is_directory) in entries {
            let destination = copy.path().join(relative_path);
            if *is_directory {
                fs_err::create_dir(destination)?;
            } else {
                link_or_copy(&root.join(relative_path), &destination)?;
            }
        }
        Ok(copy)
    }
}

/// Lists the entries below the canonical path `root` that Git or Mercurial tracks or does not ignore,
/// each after its parent. It omits those for which `is_excluded` holds. If the project's own file
/// `manifest_path` is ignored, a pattern that ignores its whole directory does not count.
pub fn list_unignored_paths(
    root: &Path,
    manifest_path: &Path,
    is_excluded: impl Fn(&Path) -> bool,
) -> io::Result<Vec<PathBuf>> {
    let scopes = IgnoreScopeCache::new(root);
    let unversioned_manifest = scopes
        .is_unversioned(manifest_path)?
        .then_some(manifest_path);
    let root_state = EntryState {
        scope: scopes.load_scope(root)?,
        ..EntryState::default()
    };
    let mut pending_directories = vec![(root.to_owned(), root_state)];
    let mut paths = Vec::new();
    while let Some((directory, parent_state)) = pending_directories.pop() {
        parent_state.scope.check_git()?;
        for entry in fs_err::read_dir(directory)? {
            let entry = entry?;
            let path = entry.path();
            let is_directory = entry.file_type()?.is_dir();
            let mut state = parent_state.inspect_entry(&path, is_directory, unversioned_manifest);
            let is_ignored = state.ignore_pattern.is_some() && !state.scope.has_tracked_path(&path)
                || state.scope.is_ignored_by_mercurial(&path)
                    && !state.scope.is_ignored_by_mercurial(manifest_path);
            if is_ignored || is_excluded(&path) {
                continue;
            }
            if is_directory {
                state.scope = state.scope.enter_directory(&path)?;
                pending_directories.push((path.clone(), state));
            }
            paths.push(path);
        }
    }
    Ok(paths)
}

/// What holds for an entry, and is inherited by the entries below it.
#[derive(Clone, Default)]
struct EntryState {
    scope: IgnoreScope,
    ignore_pattern: Option<String>,
    is_version_control: bool,
}

impl EntryState {
    /// Returns the state of the entry `path` of this directory. Its scope is still this directory's.
    fn inspect_entry(
        &self,
        path: &Path,
        is_directory: bool,
        unversioned_recipe: Option<&Path>,
    ) -> Self {
        let find_pattern = || {
            self.scope
                .find_pattern(path, is_directory, unversioned_recipe)
        };
        Self {
            scope: self.scope.clone(),
            ignore_pattern: self.ignore_pattern.clone().or_else(find_pattern),
            is_version_control: self.is_version_control
                || is_version_control_path(path, is_directory),
        }
    }
}

/// One traversal of a source.
struct SourceScan<'a> {
    root: &'a Path,
    recipe_path: PathBuf,
    is_recipe_unversioned: bool,
    excluded: PatternSet,
    allowed_ignored: PatternSet,
    allowed_private_keys: PatternSet,
    allowed_version_control: PatternSet,
    findings: Findings,
    has_excluded_entry: bool,
    /// Each relative path below the root, and whether it is a directory.
    included_entries: Vec<(PathBuf, bool)>,
}

impl<'a> SourceScan<'a> {
    fn new(
        origin: &PathOrigin,
        root: &'a Path,
        recipe_path: &Path,
        scopes: &IgnoreScopeCache,
    ) -> io::Result<Self> {
        let recipe_path = fs_err::canonicalize(recipe_path)?;
        Ok(Self {
            root,
            is_recipe_unversioned: scopes.is_unversioned(&recipe_path)?,
            recipe_path,
            excluded: PatternSet::compile(&origin.exclude)?,
            allowed_ignored: PatternSet::compile(&origin.allow.ignored)?,
            allowed_private_keys: PatternSet::compile(&origin.allow.private_keys)?,
            allowed_version_control: PatternSet::compile(&origin.allow.version_control)?,
            findings: Findings::default(),
            has_excluded_entry: false,
            included_entries: Vec::new(),
        })
    }

    fn get_unversioned_recipe(&self) -> Option<&Path> {
        self.is_recipe_unversioned.then_some(&self.recipe_path)
    }

    fn visit_tree(&mut self, parent_state: EntryState) -> Result<(), SourceError> {
        // The state at an index is that of the parent of the entries at that depth.
        let mut states = vec![parent_state];
        let mut entries = walkdir::WalkDir::new(self.root)
            .sort_by_file_name()
            .into_iter();
        while let Some(entry) = entries.next() {
            let entry = entry.map_err(io::Error::from)?;
            states.truncate(entry.depth() + 1);
            let state = self.visit_entry(&entry, &states[entry.depth()])?;
            match (state, entry.file_type().is_dir()) {
                (Some(mut state), true) => {
                    state.scope = state.scope.enter_directory(entry.path())?;
                    states.push(state);
                }
                (None, true) => entries.skip_current_dir(),
                (_, false) => {}
            }
        }
        Ok(())
    }

    /// Returns the entry's state, or `None` if nothing below it needs a check.
    fn visit_entry(
        &mut self,
        entry: &walkdir::DirEntry,
        parent_state: &EntryState,
    ) -> Result<Option<EntryState>, SourceError> {
        let path = entry.path();
        let is_directory = entry.file_type().is_dir();
        let relative_path = match path.strip_prefix(self.root) {
            Ok(relative_path) if entry.depth() > 0 => relative_path,
            _ => Path::new(entry.file_name()),
        };
        if entry.depth() > 0 {
            if self.excluded.is_match(relative_path, is_directory) {
                self.has_excluded_entry = true;
                return Ok(None);
            }
            self.included_entries
                .push((relative_path.to_owned(), is_directory));
        }
        let state = parent_state.inspect_entry(path, is_directory, self.get_unversioned_recipe());
        if state.is_version_control {
            let is_allowed = entry.depth() > 0 && parent_state.is_version_control
                || self.check_permission(Cause::VersionControl, relative_path, is_directory);
            if !is_allowed {
                return Ok(None);
            }
        } else if let Some(pattern) = &state.ignore_pattern
            && !is_directory
            && !state.scope.is_tracked(path)
        {
            self.check_permission(Cause::Ignored(pattern.clone()), relative_path, false);
        } else if state.scope.is_ignored_by_mercurial(path)
            && !state.scope.is_ignored_by_mercurial(&self.recipe_path)
        {
            self.check_permission(Cause::Ignored("Mercurial".to_owned()), relative_path, false);
        }
        if entry.file_type().is_file() {
            let secrets = scan_file(path, fs_err::File::open(path)?)?;
            if secrets.has_hearth_key {
                return Err(SourceError::PrivateKey(path.to_owned()));
            }
            if secrets.has_other_key {
                self.check_permission(Cause::PrivateKey, relative_path, false);
            }
            if secrets.has_password {
                self.check_permission(Cause::Password, relative_path, false);
            }
            if secrets.exceeds_limits {
                self.check_permission(Cause::SearchLimit, relative_path, false);
            }
            if let Some(error) = secrets.archive_error {
                self.check_permission(Cause::UnreadableArchive(error), relative_path, false);
            }
            if secrets.has_version_control_data {
                self.check_permission(Cause::VersionControl, relative_path, false);
            }
        }
        Ok(Some(state))
    }

    /// Returns whether the recipe allows `relative_path` despite `cause`, and else records a finding.
    fn check_permission(&mut self, cause: Cause, relative_path: &Path, is_directory: bool) -> bool {
        let patterns = match cause {
            Cause::VersionControl => &self.allowed_version_control,
            Cause::PrivateKey
            | Cause::Password
            | Cause::SearchLimit
            | Cause::UnreadableArchive(_) => &self.allowed_private_keys,
            Cause::Ignored(_) => &self.allowed_ignored,
        };
        let is_allowed = patterns.is_match(relative_path, is_directory);
        if !is_allowed {
            self.findings.0.insert((cause, relative_path.to_owned()));
        }
        is_allowed
    }
}
