//! Parses a directory of recipe files, and selects packages. Every error points at a file and a line.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_core::{BlobRef, Package, PackageName, Platform, Recipe};
use hearth_io::toml_file::find_closest_name;
use hearth_io::{Diagnostic, TomlFile, redact_credentials};
use hearth_state::GraphError;
use rayon::prelude::*;

use crate::CollectionError;
use crate::path_source::scan_file;
use crate::recipe_file::{
    Defect, PackageTable, RecipeFile, SourceTable, Template, check_template_sizes,
};
use crate::replacement::{Declarations, TEMPLATE_NAME};
use crate::source::{SourceError, SourceOrigin};

/// Directories with this name hold source files, which may include TOML that is not a recipe.
const SOURCES_DIRECTORY_NAME: &str = "sources";

/// The packages to load, besides everything that they depend on.
#[derive(Debug, Clone, Default)]
pub struct Selection {
    /// Empty means every package.
    pub names: Vec<PackageName>,
    /// Leaves out the other platforms, except for a named package that has no recipe for this one.
    pub platform: Option<Platform>,
}

/// A package with the file that defines it. Its template is not applied.
pub(crate) struct Definition {
    pub(crate) file: Arc<TomlFile>,
    pub(crate) table: PackageTable,
}

/// The selected packages of a directory, and all of its templates.
pub(crate) struct Definitions {
    directory: PathBuf,
    pub(crate) packages: Vec<Definition>,
    templates: HashMap<String, Template>,
}

impl Definition {
    pub(crate) fn get_name(&self) -> &PackageName {
        self.table.name.get_ref()
    }

    fn describe_defect(&self, (span, message, hint): Defect) -> Diagnostic {
        self.file.create_diagnostic(span, message).with_hint(hint)
    }

    pub(crate) fn describe_source_error(
        &self,
        source: &SourceTable,
        error: &SourceError,
    ) -> Diagnostic {
        let (span, hint) = match error {
            SourceError::PossibleSecrets(findings) => (source.get_span(), &*findings.format_hint()),
            SourceError::ExcludeInFile => (
                source.get_span(),
                "remove `exclude`; it does not apply inside an archive",
            ),
            SourceError::WrongDigest { .. } => (
                source.sha256.as_ref().map(|digest| digest.span()),
                "update `sha256` only if the new content is what you intend to publish",
            ),
            SourceError::OutsideCollection(_) | SourceError::PrivateKey(_) => (
                source.get_span(),
                "a published source is public permanently; copy only the files that it needs into `sources`",
            ),
            SourceError::Download(_) | SourceError::Unanswered(_) => (
                source.get_span(),
                "check the URL and the network connection",
            ),
            _ => (
                source.get_span(),
                "a `path` is relative to the directory of its recipe file",
            ),
        };
        let span = span.unwrap_or(self.table.name.span());
        self.file
            .create_diagnostic(span, redact_credentials(&error.to_string()))
            .with_hint(hint)
    }
}

impl Definitions {
    pub(crate) fn parse(directory: &Path, selection: &Selection) -> Result<Self, Diagnostic> {
        let parse_file = |path: &PathBuf| {
            let file = Arc::new(TomlFile::read(path)?);
            // A parse error would quote the key's line.
            let secrets = scan_file(path, file.text.as_bytes()).expect("a slice is readable");
            if secrets.has_hearth_key || secrets.has_other_key {
                return Err(Diagnostic::new(path, "the recipe file holds a private key")
                    .with_hint("a published recipe is public permanently; remove the key, or move a test key into a source with `allow.private_keys`"));
            }
            Ok((file.parse()?, file))
        };
        // Collecting every result first makes the reported error the same on each run.
        let results: Vec<Result<(RecipeFile, _), Diagnostic>> = list_recipe_files(directory)?
            .par_iter()
            .map(parse_file)
            .collect();
        let mut definitions = Vec::with_capacity(results.len());
        let mut templates = HashMap::new();
        for result in results {
            let (RecipeFile { package, template }, file) = result?;
            definitions.extend(package.into_iter().map(|table| Definition {
                file: file.clone(),
                table,
            }));
            for (name, template) in template {
                if templates.insert(name.get_ref().clone(), template).is_some() {
                    let message = format!(
                        "an earlier file also defines the template {:?}",
                        name.get_ref()
                    );
                    return Err(file
                        .create_diagnostic(name.span(), message)
                        .with_hint("rename or remove one"));
                }
            }
        }
        if definitions.is_empty() {
            return Err(
                Diagnostic::new(directory, "the directory defines no package")
                    .with_hint("add a *.toml file with a [[package]] table"),
            );
        }

        let mut parsed = Self {
            directory: directory.to_owned(),
            packages: definitions,
            templates,
        };
        parsed.select_packages(selection)?;
        let tables = parsed.packages.iter().map(|each| &each.table);
        check_template_sizes(tables, &parsed.templates)
            .map_err(|(index, defect)| parsed.packages[index].describe_defect(defect))?;
        let find_error = |each: &Definition| {
            parsed
                .expand_table(each)
                .and_then(|table| {
                    table
                        .validate()
                        .map_err(|defect| each.describe_defect(defect))
                })
                .err()
        };
        match parsed.packages.par_iter().find_map_first(find_error) {
            Some(error) => Err(error),
            None => Ok(parsed),
        }
    }

    fn select_packages(&mut self, selection: &Selection) -> Result<(), Diagnostic> {
        if selection.names.is_empty() {
            self.packages.retain(|each| {
                selection
                    .platform
                    .as_ref()
                    .is_none_or(|platform| each.table.get_platform() == *platform)
            });
            return Ok(());
        }
        let mut indexes_by_name: HashMap<_, Vec<_>> = HashMap::new();
        for (index, each) in self.packages.iter().enumerate() {
            indexes_by_name
                .entry(each.get_name())
                .or_default()
                .push(index);
        }
        let find_indexes = |name: &PackageName, platform: Option<&Platform>| {
            let mut indexes = indexes_by_name.get(name).cloned().unwrap_or_default();
            indexes.retain(|index| {
                platform.is_none_or(|each| self.packages[*index].table.get_platform() == *each)
            });
            indexes
        };
        let mut pending_indexes = Vec::new();
        for name in &selection.names {
            let candidates =
                [selection.platform.as_ref(), None].map(|platform| find_indexes(name, platform));
            let Some(indexes) = candidates.into_iter().find(|each| !each.is_empty()) else {
                let hint = find_closest_name(
                    name.as_str(),
                    indexes_by_name.keys().map(|each| each.as_str()),
                )
                .map_or("omit the names to select every package".into(), |closest| {
                    format!("did you mean {closest}?")
                });
                return Err(
                    Diagnostic::new(&self.directory, format!("no recipe is named {name}"))
                        .with_hint(hint),
                );
            };
            pending_indexes.extend(indexes);
        }
        let mut is_selected = vec![false; self.packages.len()];
        while let Some(index) = pending_indexes.pop() {
            if std::mem::replace(&mut is_selected[index], true) {
                continue;
            }
            let table = self.expand_table(&self.packages[index])?;
            let platform = table.get_platform();
            for (output, _) in table.list_dependencies() {
                let indexes = find_indexes(&output.get_ref().package, Some(&platform));
                pending_indexes.extend(indexes.into_iter().filter(|index| !is_selected[*index]));
            }
        }
        let mut flags = is_selected.into_iter();
        let others = Vec::from_iter(
            self.packages
                .extract_if(.., |_| flags.next() == Some(false)),
        );
        // Freeing a large collection's tables takes as long as hashing it.
        rayon::spawn(move || drop(others));
        Ok(())
    }

    /// Returns a copy with the template applied. Keeping every copy would double a collection's size.
    fn expand_table(&self, definition: &Definition) -> Result<PackageTable, Diagnostic> {
        let mut table = definition.table.clone();
        table
            .apply_template(&self.templates)
            .map_err(|defect| definition.describe_defect(defect))?;
        Ok(table)
    }

    pub(crate) fn create_package(
        &self,
        definition: &Definition,
        get_blob: impl Fn(&SourceOrigin) -> BlobRef,
    ) -> Package {
        let table = self
            .expand_table(definition)
            .expect("parsing has applied the template once");
        table.to_package(|source| get_blob(&source.to_origin(&definition.file)))
    }

    pub(crate) fn list_declarations(&self) -> Result<Declarations, Diagnostic> {
        let mut declarations = Declarations::default();
        for Definition { file, table } in &self.packages {
            if let Some(replaces) = &table.replaces {
                let mut declaration = replaces.as_ref().clone();
                declaration.location = Some(file.create_diagnostic(table.name.span(), ""));
                declarations.libraries.insert(
                    (table.name.get_ref().clone(), table.get_platform()),
                    declaration,
                );
            }
        }
        if self.templates.contains_key(TEMPLATE_NAME) {
            let template = PackageTable::from_template(TEMPLATE_NAME, &self.templates);
            match template {
                Ok(table) => {
                    declarations.template = Some(Recipe::clone(
                        &table.to_package(|_| BlobRef::from_nar(&[])).recipe,
                    ))
                }
                Err((_, message, hint)) if !declarations.libraries.is_empty() => {
                    return Err(Diagnostic::new(&self.directory, message).with_hint(hint));
                }
                Err(_) => {}
            }
        }
        Ok(declarations)
    }

    fn find_dependency_span(&self, definition: &Definition, name: &PackageName) -> Range<usize> {
        let table = self.expand_table(definition).ok();
        let mention = table
            .iter()
            .flat_map(PackageTable::list_dependencies)
            .find(|(output, _)| output.get_ref().package == *name);
        mention.map_or(definition.table.name.span(), |(output, _)| output.span())
    }

    pub(crate) fn describe_error(&self, error: &CollectionError) -> Diagnostic {
        self.locate_error(error)
            .unwrap_or_else(|| Diagnostic::new(&self.directory, error.to_string()))
    }

    /// Returns `None` for an error that concerns no single package.
    fn locate_error(&self, error: &CollectionError) -> Option<Diagnostic> {
        let definitions = &self.packages;
        let find_definition = |name| definitions.iter().find(|each| each.get_name() == name);
        let (definition, span, hint) = match error {
            CollectionError::RecipeTooLarge { package, .. } => {
                let definition = find_definition(package)?;
                (
                    definition,
                    definition.table.name.span(),
                    "move the long script into a source file".to_owned(),
                )
            }
            CollectionError::Graph(GraphError::DuplicatePackage(name)) => {
                let mut matches = definitions.iter().filter(|each| each.get_name() == name);
                let first = matches.next()?;
                let second = matches.next()?;
                let first = first
                    .file
                    .create_diagnostic(first.table.name.span(), "the other definition");
                (
                    second,
                    second.table.name.span(),
                    format!("rename or remove one; see {first}"),
                )
            }
            CollectionError::Graph(GraphError::UnknownDependency {
                package,
                dependency,
            }) => {
                let definition = find_definition(package)?;
                let names = definitions.iter().map(|each| each.get_name().as_str());
                let hint = match find_closest_name(
                    dependency.as_str(),
                    names.filter(|name| *name != package.as_str()),
                ) {
                    Some(closest) => format!("did you mean `{closest}`?"),
                    None => {
                        format!("add a [[package]] named {dependency}, or remove the dependency")
                    }
                };
                (
                    definition,
                    self.find_dependency_span(definition, dependency),
                    hint,
                )
            }
            CollectionError::Graph(GraphError::UnknownOutput { package, output }) => {
                let definition = find_definition(package)?;
                (
                    definition,
                    self.find_dependency_span(definition, &output.package),
                    format!("name one of the `outputs` of {}", output.package),
                )
            }
            CollectionError::Graph(GraphError::Cycle(names)) => {
                let definition = find_definition(names.first()?)?;
                let hint =
                    "remove one of these dependencies, or add a bootstrap package that lacks it";
                (
                    definition,
                    self.find_dependency_span(definition, &names[1 % names.len()]),
                    hint.to_owned(),
                )
            }
            CollectionError::Graph(_) => return None,
        };
        Some(
            definition
                .file
                .create_diagnostic(span, error.to_string())
                .with_hint(hint),
        )
    }
}

/// Follows symlinks, because a skipped recipe would silently remove its packages from the release.
pub fn list_recipe_files(directory: &Path) -> Result<Vec<PathBuf>, Diagnostic> {
    let is_included = |entry: &walkdir::DirEntry| {
        entry.depth() == 0
            || !(is_hidden(entry.path()) || entry.file_name() == SOURCES_DIRECTORY_NAME)
    };
    let mut paths = Vec::new();
    for entry in walkdir::WalkDir::new(directory)
        .follow_links(true)
        .into_iter()
        .filter_entry(is_included)
    {
        let entry = match entry {
            Ok(entry) => entry,
            // The filter does not see dangling symlinks, such as an editor's `.#name.toml` lock.
            Err(error) if error.depth() > 0 && error.path().is_some_and(is_hidden) => continue,
            Err(error) => {
                let message = error
                    .io_error()
                    .map_or(error.to_string(), ToString::to_string);
                return Err(Diagnostic::new(error.path().unwrap_or(directory), message)
                    .with_hint("name a readable directory of recipe files"));
            }
        };
        let is_toml = entry
            .path()
            .extension()
            .is_some_and(|extension| extension.eq_ignore_ascii_case("toml"));
        if is_toml && entry.file_type().is_file() && !is_importer_settings(entry.path()) {
            paths.push(entry.into_path());
        }
    }
    paths.par_sort_unstable_by(|left, right| left.as_os_str().cmp(right.as_os_str()));
    Ok(paths)
}

/// Whether `path` is the file of settings that `hearth import debian` reads beside its output.
fn is_importer_settings(path: &Path) -> bool {
    path.ends_with("overrides.toml") && path.with_file_name("debian/template.toml").exists()
}

fn is_hidden(path: &Path) -> bool {
    path.file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}
