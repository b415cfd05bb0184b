//! Finds the Python, Perl and Node.js modules that an output imports from a build-only input.
//!
//! Only an import that fails on every start counts: it is unconditional, and a chain of such imports
//! leads to it from a program or from a library's main module.

mod language;
mod node;
mod own_modules;
mod perl;
mod providers;
mod python;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use self::language::Language;
use self::own_modules::{OwnModules, SourceFile};
use self::providers::ModuleProviders;
use super::{Checker, describe_need};
use crate::HostError;

/// Longer names are not checked.
const MAX_MODULE_NAME_BYTES: usize = 256;
/// Further imports of one file, and further modules that the output lacks, are not checked.
const MAX_IMPORT_COUNT: usize = 1 << 16;

impl Checker<'_> {
    /// `files` are those of `output_directory`.
    pub(super) fn list_missing_modules(
        &self,
        output_directory: &Path,
        files: &BTreeSet<PathBuf>,
    ) -> Result<BTreeSet<String>, HostError> {
        let mut messages = BTreeSet::new();
        if self
            .inputs
            .values()
            .flatten()
            .all(|input| input.is_runtime())
        {
            return Ok(messages);
        }
        let own_modules = OwnModules::new(output_directory, self.build.get_output_name(), files);
        let mut source_files = own_modules.list_entry_points()?;
        let imports = self.list_external_imports(&own_modules, &mut source_files)?;
        if imports.is_empty() {
            return Ok(messages);
        }
        let providers = ModuleProviders::new(self)?;
        let mut searchable_files = Vec::new();
        if own_modules.has_custom_search_path(&source_files)? {
            searchable_files = providers.list_runtime_files()?;
            searchable_files.extend(files.iter().cloned());
        }
        for ((language, module), importer) in imports {
            self.build.check_interruption(self.started)?;
            if let Some((package, input)) = providers.find_build_only_provider(language, &module)?
                && own_modules
                    .find_module((importer, language), package)
                    .is_none()
                && !language.is_module_among(package, &searchable_files)
            {
                let need = describe_need(Path::new(&language.format_module(package)), input);
                messages.insert(format!("{importer} {need}"));
            }
        }
        Ok(messages)
    }

    /// Returns each reachable module that the output lacks, with a file that imports it.
    /// `visited_files` has the entry points, and receives each file that they reach.
    fn list_external_imports<'a>(
        &self,
        own_modules: &OwnModules<'a>,
        visited_files: &mut BTreeSet<SourceFile<'a>>,
    ) -> Result<BTreeMap<(Language, String), &'a str>, HostError> {
        let mut pending_files = visited_files.clone();
        let mut imports = BTreeMap::new();
        while let Some(file @ (path, language)) = pending_files.pop_first() {
            self.build.check_interruption(self.started)?;
            let mut loaded_paths = Vec::new();
            if path.ends_with("/package.json") {
                loaded_paths.extend(own_modules.find_main_module(path)?);
            }
            for module in language.list_imports(&own_modules.read_source(path)?) {
                self.build.check_interruption(self.started)?;
                let packages = language.list_enclosing_modules(&module);
                // Only Python executes the packages around a module.
                let first_index = if language == Language::Python {
                    0
                } else {
                    packages.len() - 1
                };
                let packages = packages[first_index..].iter();
                loaded_paths
                    .extend(packages.filter_map(|name| own_modules.find_module(file, name)));
                if imports.len() < MAX_IMPORT_COUNT
                    && !module.starts_with(['.', '/'])
                    && own_modules.find_module(file, &module).is_none()
                {
                    imports.entry((language, module)).or_insert(path);
                }
            }
            for loaded_path in loaded_paths {
                let is_source = Language::detect_in_path(loaded_path) == Some(language)
                    || loaded_path.ends_with("/package.json");
                if is_source && visited_files.insert((loaded_path, language)) {
                    pending_files.insert((loaded_path, language));
                }
            }
        }
        Ok(imports)
    }
}
