//! The scripts and modules in the output that is being checked.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use super::language::{Language, is_module_directory, remove_abi_tag};
use crate::references::{PATH_DELIMITERS, normalize_path};

/// A larger file is not searched for imports.
const MAX_SOURCE_BYTES: u64 = 16 << 20;

/// Users neither import nor start a top-level file whose name starts with one of these.
const AUXILIARY_PREFIXES: [&str; 13] = [
    "_", "bench", "conftest", "doc.", "docs", "example", "pytest_", "setup.", "test.", "test/",
    "test_", "testing", "tests",
];

const VENDOR_NAME_PARTS: [&str; 6] = ["bundled", "deps", "extern", "lib", "party", "vendor"];

const SEARCH_PATH_NAMES: [&str; 9] = [
    "sys.path",
    "addsitedir",
    "PYTHONPATH",
    "use lib",
    "@INC",
    "PERL5LIB",
    "perl -I",
    "module.paths",
    "NODE_PATH",
];

/// A path relative to the output, and the language of that file.
pub(super) type SourceFile<'a> = (&'a str, Language);

pub(super) struct OwnModules<'a> {
    directory: &'a Path,
    /// The output's path in the sandbox.
    prefix: PathBuf,
    paths: BTreeSet<&'a str>,
    /// The `paths` by the result of [`get_index_key`], shortest first.
    paths_by_key: HashMap<String, Vec<&'a str>>,
}

impl<'a> OwnModules<'a> {
    pub(super) fn new(directory: &'a Path, name: &str, files: &'a BTreeSet<PathBuf>) -> Self {
        let paths = BTreeSet::from_iter(files.iter().filter_map(|path| path.to_str()));
        let mut paths_by_key = HashMap::<_, Vec<_>>::new();
        for &path in &paths {
            paths_by_key
                .entry(get_index_key(path))
                .or_default()
                .push(path);
        }
        for paths in paths_by_key.values_mut() {
            paths.sort_by_key(|path| path.len());
        }
        Self {
            directory,
            prefix: Path::new("/pkg").join(name),
            paths,
            paths_by_key,
        }
    }

    /// Returns an empty text for a symbolic link and for a file above [`MAX_SOURCE_BYTES`].
    pub(super) fn read_source(&self, path: &str) -> io::Result<String> {
        let host_path = self.directory.join(path);
        let metadata = fs_err::symlink_metadata(&host_path)?;
        if !metadata.is_file() || metadata.len() > MAX_SOURCE_BYTES {
            return Ok(String::new());
        }
        Ok(String::from_utf8_lossy(&fs_err::read(host_path)?).into_owned())
    }

    /// Returns the file to which `target` leads from the directory of `origin`.
    fn resolve_reference(&self, origin: &str, target: &Path) -> Option<&'a str> {
        let path = normalize_path(&self.prefix.join(origin).parent()?.join(target));
        self.paths
            .get(path.strip_prefix(&self.prefix).ok()?.to_str()?)
            .copied()
    }

    /// Returns the file that `importer` loads for `module`. A program can add any of its directories to
    /// its search path, so an absolute name matches in each that is no package.
    pub(super) fn find_module(&self, importer: SourceFile<'_>, module: &str) -> Option<&'a str> {
        let (origin, language) = importer;
        let suffixes = language.list_suffixes().iter();
        let mut candidates = suffixes.map(|suffix| format!("{module}{suffix}"));
        if module.starts_with('.') {
            let path = candidates.find_map(|path| self.resolve_reference(origin, Path::new(&path)));
            return path.or_else(|| self.resolve_reference(origin, Path::new(module)));
        }
        candidates.find_map(|candidate| {
            let mut paths = self
                .paths_by_key
                .get(&get_index_key(&candidate))?
                .iter()
                .copied();
            let package = candidate.rsplit_once('/').unwrap_or_default().0;
            paths.find(|path| {
                let directory = path.rsplit_once('/').unwrap_or_default().0;
                directory.strip_suffix(package).is_some_and(|parent| {
                    (package.is_empty() || parent.is_empty() || parent.ends_with('/'))
                        && self.may_be_searched(parent.trim_end_matches('/'))
                })
            })
        })
    }

    /// Returns false if `directory` is a Python package, unless it holds copies of other projects.
    fn may_be_searched(&self, directory: &str) -> bool {
        let name = directory.rsplit('/').next().unwrap_or_default();
        VENDOR_NAME_PARTS.iter().any(|part| name.contains(part))
            || !self
                .paths
                .contains(format!("{directory}/__init__.py").as_str())
    }

    /// Returns the main module that the manifest of a Node.js package at `path` names.
    pub(super) fn find_main_module(&self, path: &str) -> io::Result<Option<&'a str>> {
        let manifest: serde_json::Value =
            serde_json::from_str(&self.read_source(path)?).unwrap_or_default();
        let pointers = [
            "/exports",
            "/exports/.",
            "/exports/./default",
            "/exports/default",
            "/main",
        ];
        let main = pointers
            .iter()
            .find_map(|pointer| manifest.pointer(pointer)?.as_str())
            .unwrap_or("index");
        Ok(self.find_module((path, Language::Node), &format!("./{main}")))
    }

    /// Returns the scripts that users start, and the main modules of libraries.
    pub(super) fn list_entry_points(&self) -> io::Result<BTreeSet<SourceFile<'a>>> {
        let mut entry_points = BTreeSet::from_iter(self.list_main_perl_modules());
        for &path in &self.paths {
            if is_program_path(path) {
                entry_points.extend(self.list_started_scripts(path)?);
            }
            let (directory, module) = split_module_path(path);

            let is_top_level = |suffix| {
                module.strip_suffix(suffix).is_some_and(|name| {
                    name.matches('/').count() == usize::from(name.starts_with('@'))
                })
            };
            if is_auxiliary(module) {
                continue;
            } else if directory.ends_with("-packages/")
                && (is_top_level(".py") || self.is_outermost_package(directory, module))
            {
                entry_points.insert((path, Language::Python));
            } else if directory.ends_with("node_modules/") && is_top_level("/package.json") {
                entry_points.insert((path, Language::Node));
            }
        }
        Ok(entry_points)
    }

    /// Returns whether `module`, a path in the module directory `directory`, is the `__init__.py` of a package
    /// with at most a namespace around it.
    fn is_outermost_package(&self, directory: &str, module: &str) -> bool {
        match Vec::from_iter(module.split('/'))[..] {
            [_, "__init__.py"] => true,
            [namespace, name, "__init__.py"] => {
                !is_auxiliary(&format!("{name}/"))
                    && !self
                        .paths
                        .contains(format!("{directory}{namespace}/__init__.py").as_str())
            }
            _ => false,
        }
    }

    /// Returns whether one of the output's programs or `source_files` may change an interpreter's search path.
    pub(super) fn has_custom_search_path(
        &self,
        source_files: &BTreeSet<SourceFile<'a>>,
    ) -> io::Result<bool> {
        let programs = self.paths.iter().filter(|path| is_program_path(path));
        for path in programs.chain(source_files.iter().map(|(path, _)| path)) {
            let source = self.read_source(path)?;
            if SEARCH_PATH_NAMES.iter().any(|name| source.contains(name)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the script at `path`, or those that it names if it is a link or a shell script.
    fn list_started_scripts(&self, path: &'a str) -> io::Result<Vec<SourceFile<'a>>> {
        let target = fs_err::read_link(self.directory.join(path)).ok();
        let target = target.and_then(|target| self.resolve_reference(path, &target));
        let path = target.unwrap_or(path);
        let source = self.read_source(path)?;
        if !source.starts_with("#!") {
            return Ok(Vec::new());
        }
        if let Some(language) = source.lines().next().and_then(Language::detect_in_script) {
            return Ok(vec![(path, language)]);
        }
        let words = source.split(|character: char| {
            u8::try_from(character)
                .is_ok_and(|byte| byte <= b' ' || PATH_DELIMITERS.contains(&byte))
        });
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let modules = words.windows(3).filter_map(|command| {
            let &[program, "-m", module] = command else {
                return None;
            };
            let module = module.replace('.', "/");
            let importer = (path, Language::Python);
            let script = self
                .find_module(importer, &format!("{module}/__main__"))
                .or_else(|| self.find_module(importer, &module))?;
            (program.contains("python") && script.ends_with(".py"))
                .then_some((script, Language::Python))
        });
        let scripts = words
            .iter()
            .filter(|word| word.starts_with("/pkg/"))
            .filter_map(|word| {
                self.resolve_reference(path, Path::new(word))
                    .zip(Language::detect_in_path(word))
            });
        Ok(scripts.chain(modules).collect())
    }

    /// Returns the modules that name a distribution's `.packlist`, or else those of the least depth.
    fn list_main_perl_modules(&self) -> impl Iterator<Item = SourceFile<'a>> + use<'a> {
        let ranked_modules = Vec::from_iter(self.paths.iter().filter_map(|path| {
            let (directory, module) = split_module_path(path);
            let name = module
                .strip_suffix(".pm")
                .filter(|_| directory.contains("perl"))?;
            let list_path = format!("auto/{name}/.packlist");
            let lists = self.paths_by_key.get(&get_index_key(&list_path));
            let has_list = lists
                .into_iter()
                .flatten()
                .any(|path| path.ends_with(&list_path));
            let rank = if has_list { 0 } else { name.split('/').count() };
            (has_list || !name.starts_with("Test")).then_some((rank, *path))
        }));
        let min_rank = ranked_modules.iter().map(|(rank, _)| *rank).min();
        ranked_modules
            .into_iter()
            .filter(move |(rank, _)| Some(*rank) == min_rank)
            .map(|(_, path)| (path, Language::Perl))
    }
}

fn is_auxiliary(path: &str) -> bool {
    AUXILIARY_PREFIXES
        .iter()
        .any(|prefix| path.starts_with(prefix))
}

fn is_program_path(path: &str) -> bool {
    match path.split_once('/') {
        None => !is_auxiliary(path),
        Some(("libexec", rest)) => !rest.contains("test"),
        Some((directory, _)) => matches!(directory, "bin" | "sbin"),
    }
}

/// Returns the file name of `path`, after that of its directory if many directories have such a file.
fn get_index_key(path: &str) -> String {
    let mut names = path.rsplit('/');
    match names.next().unwrap_or_default() {
        name @ ("__init__.py" | "index.js" | "package.json" | ".packlist") => {
            format!("{}/{name}", names.next().unwrap_or_default())
        }
        name => remove_abi_tag(name),
    }
}

/// Splits `path` after the separator that follows its innermost module directory.
fn split_module_path(path: &str) -> (&str, &str) {
    let directories = path
        .split_inclusive('/')
        .take_while(|name| name.strip_suffix('/').is_some_and(is_module_directory));
    path.split_at(directories.map(str::len).sum())
}
