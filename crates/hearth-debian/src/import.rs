//! Turns an archive's sources into a collection, and checks that collection before it is used.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_io::WithHint;
use hearth_io::fs::sync_file_system;
use rayon::prelude::*;
use serde::Serialize;

use crate::bootstrap::create_bootstrap;
use crate::index::{Index, SuiteIndex};
use crate::overrides::Overrides;
use crate::patch::check_patches;
use crate::plan::Plan;
use crate::recipe::{Formatter, find_value};
use crate::recipe_directory::{HEADER, OVERRIDES_KEY, RecipeDirectory, TEMPLATE_FILE};
use crate::resolve::Resolver;
use crate::{Archive, Selection, SuiteDates};

#[derive(Debug, Serialize)]
pub struct ImportReport {
    pub source_count: usize,
    /// The sources whose file is new or changed.
    pub updated_source_count: usize,
    pub pinned_binary_count: usize,
    pub written_file_count: usize,
    pub removed_file_count: usize,
    /// Why each selected source without a recipe has none.
    pub unresolved: BTreeMap<String, String>,
    /// Why each source that keeps the recipe of an earlier import cannot be updated.
    pub outdated: BTreeMap<String, String>,
    /// Each patch and override that a source among `outdated` lacks. Only `follow` tolerates one.
    #[serde(skip)]
    pub unapplied_changes: Vec<String>,
    /// Under `follow`, the packages that supply an input to another, or take one.
    #[serde(skip)]
    pub linked_names: BTreeSet<String>,
    /// The packages whose dependents are built with a fallback.
    pub failed_names: BTreeSet<String>,
}

/// Writes the recipes of `selection` to `output_directory/debian`, and updates those already there.
pub async fn import_sources(
    archive: &Archive,
    selection: &Selection,
    output_directory: &Path,
) -> anyhow::Result<ImportReport> {
    let directory = RecipeDirectory::open(output_directory, archive.get_unix_seconds())?;
    let sources_directory = directory.path.join("sources");
    let report = import_indexes(
        archive.fetch_indexes().await?,
        selection,
        &directory,
        async |resolver| create_bootstrap(archive, resolver, &sources_directory).await,
    )
    .await?;
    SuiteDates::record_archive(output_directory, archive)?;
    sync_file_system(&directory.path)?;
    Ok(report)
}

/// `create_bootstrap` creates a directory in `sources`, and returns its name.
pub(crate) async fn import_indexes(
    suites: Vec<SuiteIndex<'_>>,
    selection: &Selection,
    directory: &RecipeDirectory,
    create_bootstrap: impl AsyncFnOnce(&Resolver<'_>) -> anyhow::Result<String>,
) -> anyhow::Result<ImportReport> {
    let requested_suites = directory
        .list_requested_suites()
        .chain(selection.list_requested_suites());
    let overrides = Overrides::read(&directory.output_directory)?;
    let recorded_binaries = overrides.list_recorded_binaries().collect();
    let index = Index::parse(suites, &requested_suites.collect(), &recorded_binaries)?;
    let resolver = Resolver::new(&index);
    let plan = Plan::new(&resolver, selection, directory, overrides)?;
    let formatter = Formatter::new(&resolver, &plan);
    let sources = directory.format_sources(&formatter)?;
    ensure!(
        !plan.layers.is_empty() || !directory.list_source_names().is_empty(),
        "no source to import: name one, or pass --dependents-of or --all"
    );
    // Every source depends on the bootstrap, whose files the base layer replaces.
    let kept_bootstrap_name = directory.bootstrap_name.clone().filter(|name| {
        plan.policy.keeps_recipes()
            && directory.policy.keeps_recipes()
            && directory.path.join("sources").join(name).is_dir()
    });
    let bootstrap_name = match kept_bootstrap_name {
        Some(name) => name,
        None => create_bootstrap(&resolver).await?,
    };
    directory.write_recipes(&formatter, sources, &bootstrap_name)
}

/// Fails if an import among a collection's `recipe_files` has an empty recipe, or a patch or an
/// override that its recipes do not account for.
pub fn check_imports(recipe_files: &[PathBuf]) -> anyhow::Result<()> {
    for template in recipe_files
        .iter()
        .filter(|file| file.ends_with(TEMPLATE_FILE))
    {
        let text = fs_err::read_to_string(template)?;
        if !text
            .trim_start_matches('\u{feff}')
            .starts_with(HEADER.trim_end())
        {
            continue;
        }
        let directory = template.with_file_name("packages");
        recipe_files
            .par_iter()
            .filter(|file| file.starts_with(&directory))
            .try_for_each(|file| {
                (fs_err::metadata(file)?.len() > 0)
                    .then_some(())
                    .with_context(|| format!("the generated recipe {} is empty", file.display()))
                    .with_hint("run `hearth import debian` again")
            })?;
        let import_directory = fs_err::canonicalize(template.with_file_name("."))?;
        check_patches(&import_directory)?;
        let overrides = Overrides::read(import_directory.parent().unwrap_or(&import_directory))?;
        (overrides.compute_digest().as_deref() == find_value(&text, OVERRIDES_KEY))
            .then_some(())
            .context("overrides.toml has changed since the last import")
            .with_hint("run `hearth import debian` again")?;
    }
    Ok(())
}
