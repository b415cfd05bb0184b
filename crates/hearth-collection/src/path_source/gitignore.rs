//! Finds the files that Git or Mercurial ignores.
//!
//! The rules differ between machines, so for a recipe they only refuse a source and never change its content.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, LazyLock, OnceLock};

use hearth_io::fs::read_limited;
use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder, gitconfig_excludes_path};
use parking_lot::Mutex;
use regex::{Captures, Regex};

const MAX_IGNORE_FILE_BYTES: u64 = 16 << 20;

/// Consecutive lines of an ignore file.
struct Matcher {
    patterns: Gitignore,
    /// Whether it is a single pattern that matches every name in a directory, such as `build/*`.
    is_wildcard: bool,
}

/// The rules for the entries of one directory.
#[derive(Clone, Default)]
pub(super) struct IgnoreScope {
    /// The last one that matches decides.
    matchers: Vec<Arc<Matcher>>,
    repository: Option<Arc<Repository>>,
    ignores_case: bool,
    /// The untracked files that the innermost Mercurial repository ignores.
    mercurial_paths: Option<Arc<HashSet<PathBuf>>>,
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
                is_readable: OnceLock::new(),
            };
            paths.extend(repository.list_exclude_files());
            scope.ignores_case =
                repository.run_git(&["config", "--bool", "core.ignoreCase"]) == b"true\n";
            scope.repository = Some(Arc::new(repository));
        }
        if directory.join(".hg").is_dir() && directory.join(".hgignore").is_file() {
            scope.mercurial_paths = Some(list_mercurial_ignored_paths(directory)?.into());
        }
        paths.push(directory.join(".gitignore"));
        for path in paths.iter().filter(|path| path.is_file()) {
            scope
                .matchers
                .extend(read_matchers(directory, path, scope.ignores_case)?);
        }
        Ok(scope)
    }

    /// Describes the pattern that ignores the entry `path`. What ignores a whole directory with the file
    /// `unversioned_recipe` does not count, because it marks a generated collection instead of a private file.
    pub(super) fn find_pattern(
        &self,
        path: &Path,
        is_directory: bool,
        unversioned_recipe: Option<&Path>,
    ) -> Option<String> {
        if unversioned_recipe.is_some_and(|recipe_path| recipe_path.starts_with(path)) {
            return None;
        }
        for matcher in self.matchers.iter().rev() {
            let patterns = &matcher.patterns;
            let glob = match patterns.matched(path, is_directory) {
                Match::None => continue,
                Match::Whitelist(_) => return None,
                Match::Ignore(glob) => glob,
            };
            let ignores_recipe = |recipe_path: &Path| {
                recipe_path.starts_with(patterns.path())
                    && patterns
                        .matched_path_or_any_parents(recipe_path, false)
                        .is_ignore()
            };
            if !(matcher.is_wildcard && unversioned_recipe.is_some_and(ignores_recipe)) {
                return Some(format!("{:?} in {:?}", glob.original(), glob.from()?));
            }
        }
        None
    }

    pub(super) fn is_ignored_by_mercurial(&self, path: &Path) -> bool {
        self.mercurial_paths
            .as_ref()
            .is_some_and(|paths| paths.contains(path))
    }

    /// Git applies no pattern to a tracked file. Without a working `git`, no file is tracked.
    pub(super) fn is_tracked(&self, path: &Path) -> bool {
        self.repository
            .as_ref()
            .is_some_and(|repository| repository.get_tracked_paths().contains(path))
    }

    /// Whether Git tracks `path` or a file below it.
    pub(super) fn has_tracked_path(&self, path: &Path) -> bool {
        self.repository.as_ref().is_some_and(|repository| {
            let mut paths = repository.get_tracked_paths().range(path.to_owned()..);
            paths.next().is_some_and(|other| other.starts_with(path))
        })
    }

    /// Fails if `git` cannot tell which files are tracked and ignored.
    pub(super) fn check_git(&self) -> io::Result<()> {
        let Some(repository) = &self.repository else {
            return Ok(());
        };
        let run_query = || !repository.run_git(&["rev-parse", "--git-dir"]).is_empty();
        if *repository.is_readable.get_or_init(run_query) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "cannot list the tracked files of {:?}, because `git rev-parse` fails there",
            repository.root
        )))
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

    /// Returns whether Git ignores the file at the canonical `path`, and does not track it.
    pub(super) fn is_unversioned(&self, path: &Path) -> io::Result<bool> {
        let directory = path.parent().unwrap_or(path);
        let scope = self.load_scope(directory)?;
        let is_ignored = scope.find_pattern(path, false, None).is_some()
            || self
                .find_directory_pattern(directory, path, None)?
                .is_some();
        Ok(is_ignored && !scope.is_tracked(path))
    }

    /// Describes a pattern that ignores `directory` or an ancestor, below the repository of `recipe_path`.
    pub(super) fn find_directory_pattern(
        &self,
        directory: &Path,
        recipe_path: &Path,
        unversioned_recipe: Option<&Path>,
    ) -> io::Result<Option<String>> {
        for (path, parent) in directory.ancestors().zip(directory.ancestors().skip(1)) {
            if recipe_path.starts_with(path) && path.join(".git").exists() {
                break;
            }
            let scope = self.load_scope(parent)?;
            if let Some(pattern) = scope.find_pattern(path, true, unversioned_recipe) {
                return Ok(Some(pattern));
            }
        }
        Ok(None)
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
    tracked_paths: OnceLock<BTreeSet<PathBuf>>,
    is_readable: OnceLock<bool>,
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

    fn get_tracked_paths(&self) -> &BTreeSet<PathBuf> {
        self.tracked_paths
            .get_or_init(|| BTreeSet::from_iter(self.query_paths(&["ls-files", "-z"])))
    }

    /// Returns the NUL-terminated paths that `git` prints, or none if it fails.
    fn query_paths(&self, arguments: &[&str]) -> Vec<PathBuf> {
        parse_paths(&self.root, &self.run_git(arguments)).collect()
    }

    /// Returns the standard output of `git`.
    fn run_git(&self, arguments: &[&str]) -> Vec<u8> {
        let mut command = Command::new("git");
        // The first setting names a program, and a hook's variables name another repository.
        command.args(["-c", "core.fsmonitor=false"]);
        // No other setting makes these queries run a program, so another user may own the repository.
        command.args(["-c", "safe.directory=*"]).args(arguments);
        for name in ["GIT_DIR", "GIT_INDEX_FILE", "GIT_WORK_TREE"] {
            command.env_remove(name);
        }
        let output = command
            .current_dir(&self.root)
            .stdin(Stdio::null())
            .output();
        output.map(|output| output.stdout).unwrap_or_default()
    }
}

/// `output` has NUL-terminated paths, which are relative to `root`.
fn parse_paths(root: &Path, output: &[u8]) -> impl Iterator<Item = PathBuf> {
    output
        .split(|byte| *byte == 0)
        .filter(|bytes| !bytes.is_empty())
        .map(|bytes| root.join(OsStr::from_bytes(bytes)))
}

fn list_mercurial_ignored_paths(root: &Path) -> io::Result<HashSet<PathBuf>> {
    let create_error = |cause: &dyn std::fmt::Display| {
        io::Error::other(format!(
            "cannot list the ignored files of {root:?} with `hg status`: {cause}"
        ))
    };
    let output = Command::new("hg")
        .args(["status", "--ignored", "--no-status", "--print0"])
        // The repository's own settings can name programs.
        .envs([("HGPLAIN", "1"), ("HGRCSKIPREPO", "1")])
        .current_dir(root)
        .stdin(Stdio::null())
        .output()
        .map_err(|error| create_error(&error))?;
    if !output.status.success() {
        return Err(create_error(
            &String::from_utf8_lossy(&output.stderr).trim(),
        ));
    }
    Ok(parse_paths(root, &output.stdout).collect())
}

/// Git has no alternatives in braces, unlike `GitignoreBuilder`.
pub(super) fn escape_braces(line: &str) -> String {
    let mut escaped_line = String::new();
    let mut is_escaped = false;
    for character in line.chars() {
        if !is_escaped && matches!(character, '{' | '}') {
            escaped_line.push('\\');
        }
        is_escaped = !is_escaped && character == '\\';
        escaped_line.push(character);
    }
    escaped_line
}

/// Returns the bytes that Git's wildmatch takes for the inside of a class, without its negation.
/// Returns `None` for an unknown named class, with which the pattern matches nothing.
fn parse_class_items(items: &str) -> Option<BTreeSet<u8>> {
    static ITEM: LazyLock<regex::bytes::Regex> = LazyLock::new(|| {
        regex::bytes::Regex::new(r"(?s-u)\[:([a-z]+):\]|\\?(.)(?:-\\?(.))?")
            .expect("the pattern is valid")
    });
    let mut members = BTreeSet::new();
    for captures in ITEM.captures_iter(items.as_bytes()) {
        let Some(name) = captures.get(1) else {
            let first = captures[2][0];
            let last = captures.get(3).map_or(first, |last| last.as_bytes()[0]);
            members.extend(first..=last.max(first));
            continue;
        };
        let is_member: fn(&u8) -> bool = match name.as_bytes() {
            b"alnum" => u8::is_ascii_alphanumeric,
            b"alpha" => u8::is_ascii_alphabetic,
            b"blank" => |byte| b" \t".contains(byte),
            b"cntrl" => u8::is_ascii_control,
            b"digit" => u8::is_ascii_digit,
            b"graph" => u8::is_ascii_graphic,
            b"lower" => u8::is_ascii_lowercase,
            b"print" => |byte| (b' '..=b'~').contains(byte),
            b"punct" => u8::is_ascii_punctuation,
            b"space" => |byte| b" \t\n\r".contains(byte),
            b"upper" => u8::is_ascii_uppercase,
            b"xdigit" => u8::is_ascii_hexdigit,
            _ => return None,
        };
        members.extend((0..0x80).filter(is_member));
    }
    Some(members)
}

/// Lists the members of `class` as `GitignoreBuilder` reads them. It cannot name a single byte above ASCII,
/// so a class that has one gets all of them.
fn expand_class(class: &str) -> String {
    let body = &class[1..class.len() - 1];
    let items = body.strip_prefix(['!', '^']);
    let Some(members) = parse_class_items(items.unwrap_or(body)) else {
        return "[\0]".to_owned();
    };
    let is_negated = items.is_some() || !body.is_ascii();
    let is_inverted = is_negated && items.is_none();
    // A slash never matches, but it anchors the pattern.
    let is_listed = |byte: &u8| match byte {
        b'/' => body.contains('/'),
        _ => members.contains(byte) != is_inverted,
    };
    let mut bytes = Vec::from_iter((1..0x80).filter(is_listed));
    bytes.sort_by_key(|byte| (*byte != b']', *byte == b'-'));
    if matches!(bytes.first(), None | Some(b'!' | b'^')) {
        // No name has this byte.
        bytes.insert(0, 0);
    }
    let negation = if is_negated { "!" } else { "" };
    format!("[{negation}{}]", String::from_utf8_lossy(&bytes))
}

/// Rewrites each part of `line` that `GitignoreBuilder` reads differently from Git. Only bytes above ASCII
/// can match too much. Returns `None` for such a negation, which could then include too much.
fn convert_pattern(line: &str) -> Option<String> {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(
            r"\\[^\u{fffd}]|[{}]|\*{3,}|\\?\u{fffd}|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]",
        )
        .expect("the pattern is valid")
    });
    static PLAIN_CLASS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(concat!(
            r"^\[[!^]?[-\]]?(?:[[:alnum:]]-[[:alnum:]]|[^-\]\\:\u{fffd}]|",
            r"\[:(?:alnum|alpha|digit|lower|upper|xdigit):\])*-?\]$"
        ))
        .expect("the pattern is valid")
    });
    let mut is_exact = true;
    let pattern = TOKEN.replace_all(line, |captures: &Captures| {
        let token = &captures[0];
        let has_ordered_ranges = token.as_bytes()[1..]
            .windows(4)
            .all(|bytes| bytes[1] != b'-' || bytes[0] <= bytes[2]);
        if token.starts_with('*') {
            "**".to_owned()
        } else if token.starts_with(['{', '}']) {
            escape_braces(token)
        } else if token.ends_with('\u{fffd}') {
            is_exact = false;
            "[!\u{1}-.0-\u{7f}]".to_owned()
        } else if token.starts_with('\\') || PLAIN_CLASS.is_match(token) && has_ordered_ranges {
            token.to_owned()
        } else {
            is_exact &= token.is_ascii();
            expand_class(token)
        }
    });
    (is_exact || !line.starts_with('!')).then(|| pattern.into_owned())
}

/// `GitignoreBuilder::add` would stop at the first line that is not UTF-8.
fn read_matchers(
    directory: &Path,
    path: &Path,
    ignores_case: bool,
) -> io::Result<Vec<Arc<Matcher>>> {
    let bytes = read_limited(path, MAX_IGNORE_FILE_BYTES)?;
    // Each invalid byte becomes one replacement character.
    let text = String::from_iter(
        bytes
            .utf8_chunks()
            .map(|chunk| chunk.valid().to_owned() + &"\u{fffd}".repeat(chunk.invalid().len())),
    );
    let lines = Vec::from_iter(text.trim_start_matches('\u{feff}').lines());
    let is_wildcard = |line: &str| {
        let name = line.trim_end().trim_end_matches('/').rsplit('/').next();
        matches!(name, Some("*" | "**"))
    };
    let create_matcher = |lines: &[&str]| {
        let mut builder = GitignoreBuilder::new(directory);
        builder
            .case_insensitive(ignores_case)
            .map_err(io::Error::other)?;
        for pattern in lines.iter().copied().filter_map(convert_pattern) {
            // In Git, an invalid pattern matches nothing.
            let _ = builder.add_line(Some(path.to_owned()), &pattern);
        }
        Ok(Arc::new(Matcher {
            patterns: builder.build().map_err(io::Error::other)?,
            is_wildcard: is_wildcard(lines[0]),
        }))
    };
    lines
        .chunk_by(|left, right| !is_wildcard(left) && !is_wildcard(right))
        .map(create_matcher)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_match_the_same_names_as_in_git() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let repository = Repository {
            root: root.to_owned(),
            tracked_paths: OnceLock::new(),
            is_readable: OnceLock::new(),
        };
        repository.run_git(&["init", "--quiet"]);
        let characters = ('\u{1}'..='\u{7f}').filter(|character| *character != '/');
        let paths = Vec::from_iter(characters.map(|character| root.join(format!("x{character}"))));
        for path in &paths {
            std::fs::write(path, "").unwrap();
        }
        let names =
            "alnum alpha blank cntrl digit graph lower print punct space upper xdigit unknown";
        let other_items = r"a-c z-a \r \] \\ \! \^ a\-c ]a +-9 a-c-e [:digit:]-z {} :a é é\a";
        let all_items = names
            .split(' ')
            .map(|name| format!("[:{name}:]"))
            .chain(other_items.split(' ').chain(["\r"]).map(str::to_owned));
        for items in all_items {
            for negation in ["", "!"] {
                let pattern = format!("x[{negation}{items}]");
                std::fs::write(root.join(".gitignore"), &pattern).unwrap();
                let scope = IgnoreScope::default().enter_directory(root).unwrap();
                let is_ignored = |path: &&PathBuf| scope.find_pattern(path, false, None).is_some();
                let actual = Vec::from_iter(paths.iter().filter(is_ignored).cloned());
                let expected = repository.query_paths(&["ls-files", "-zoi", "-X", ".gitignore"]);
                assert_eq!(actual, expected, "{pattern:?}");
            }
        }
    }
}
