//! Finds the input whose module directories have a module.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use super::language::{Language, is_module_directory, remove_abi_tag};
use crate::references::{Checker, list_files};
use crate::{HostError, Input, find_in_tree};

/// The depth of `usr/local/lib/x86_64-linux-gnu/perl5/site_perl/5.40/x86_64-linux`.
const MAX_DIRECTORY_DEPTH: usize = 8;

struct ModuleDirectory<'a> {
    host_path: PathBuf,
    /// `None` for the root.
    input: Option<&'a Input>,
}

pub(super) struct ModuleProviders<'a> {
    checker: &'a Checker<'a>,
    directories: Vec<ModuleDirectory<'a>>,
    /// For each name without its extensions, the indexes of the `directories` with such an entry.
    directory_indexes: HashMap<String, Vec<usize>>,
}

impl<'a> ModuleProviders<'a> {
    pub(super) fn new(checker: &'a Checker<'a>) -> Result<Self, HostError> {
        let mut providers = Self {
            checker,
            directories: Vec::new(),
            directory_indexes: HashMap::new(),
        };
        let build = checker.build;
        let roots = build.inputs.iter().filter(|input| input.name == build.root);
        for tree in roots.flat_map(|root| &root.trees) {
            providers.add_directory(tree, None, 0)?;
        }
        for &input in checker.inputs.values().flatten() {
            providers.add_directory(&input.trees[0], Some(input), 0)?;
        }
        Ok(providers)
    }

    fn add_directory(
        &mut self,
        host_path: &Path,
        input: Option<&'a Input>,
        depth: usize,
    ) -> Result<(), HostError> {
        self.checker
            .build
            .check_interruption(self.checker.started)?;
        if !fs_err::symlink_metadata(host_path)?.is_dir() {
            return Ok(());
        }
        let index = self.directories.len();
        self.directories.push(ModuleDirectory {
            host_path: host_path.to_owned(),
            input,
        });
        for name in list_names(host_path)? {
            let indexes = self.directory_indexes.entry(get_stem(&name).to_owned());
            indexes.or_default().push(index);
            if depth < MAX_DIRECTORY_DEPTH && is_module_directory(&name) {
                self.add_directory(&host_path.join(name), input, depth + 1)?;
            }
        }
        Ok(())
    }

    /// Returns the outermost package of `module` that any input has, with that input, unless the root,
    /// a runtime dependency or the interpreter's own package has it too.
    pub(super) fn find_build_only_provider<'b>(
        &self,
        language: Language,
        module: &'b str,
    ) -> io::Result<Option<(&'b str, &'a Input)>> {
        let indexes = self.directory_indexes.get(get_stem(module));
        for package in language.list_enclosing_modules(module) {
            let mut provider = None;
            for &index in indexes.into_iter().flatten() {
                let ModuleDirectory { host_path, input } = &self.directories[index];
                // A link can lead to a package's directory.
                let is_installed_link = input.is_none_or(Input::is_runtime)
                    && find_in_tree(host_path, Path::new(package))?
                        .is_some_and(|(_, metadata)| metadata.is_symlink());
                if !is_installed_link && !has_module(host_path, language, package)? {
                    continue;
                }
                match input {
                    Some(input)
                        if !input.is_runtime() && !self.has_interpreter(input, &[language])? =>
                    {
                        provider = provider.or(Some((package, *input)));
                    }
                    _ => return Ok(None),
                }
            }
            if provider.is_some() {
                return Ok(provider);
            }
        }
        Ok(None)
    }

    /// Returns the relative paths in the runtime dependencies. An interpreter's package is left out,
    /// because its installer has private copies of common modules.
    pub(super) fn list_runtime_files(&self) -> Result<Vec<PathBuf>, HostError> {
        let mut files = Vec::new();
        for input in self.checker.inputs.values().flatten() {
            self.checker
                .build
                .check_interruption(self.checker.started)?;
            if input.is_runtime()
                && input.has_directory("")?
                && !self.has_interpreter(input, &Language::ALL)?
            {
                files.extend(list_files(&input.trees[0])?);
            }
        }
        Ok(files)
    }

    /// Any interpreter brings its standard library, so a library need not depend on this one.
    fn has_interpreter(&self, input: &Input, languages: &[Language]) -> io::Result<bool> {
        let programs = input.list_directory("bin", self.checker.build.profile)?;
        let mut names = programs.keys().filter_map(|name| name.to_str());
        Ok(names.any(|name| {
            languages
                .iter()
                .any(|language| language.is_interpreter(name))
        }))
    }
}

fn get_stem(path: &str) -> &str {
    path.split(['/', '.']).next().unwrap_or_default()
}

/// Returns the names in `directory` that are valid UTF-8, in order.
fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs_err::read_dir(directory)? {
        names.extend(entry?.file_name().into_string());
    }
    names.sort();
    Ok(names)
}

fn has_module(directory: &Path, language: Language, module: &str) -> io::Result<bool> {
    for suffix in language.list_suffixes() {
        if find_in_tree(directory, Path::new(&format!("{module}{suffix}")))?.is_some() {
            return Ok(true);
        }
    }
    let (package, name) = module.rsplit_once('/').unwrap_or(("", module));
    match find_in_tree(directory, Path::new(package))? {
        Some((path, metadata)) if language == Language::Python && metadata.is_dir() => {
            let extension_name = format!("{name}.so");
            let names = list_names(&path)?;
            Ok(names
                .iter()
                .any(|name| remove_abi_tag(name) == extension_name))
        }
        _ => Ok(false),
    }
}
