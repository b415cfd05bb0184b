//! The package that runs a source's test suite. It is the source's build without `nocheck` and without
//! outputs, so a test cannot change a `.deb`, and its failure stops only `promote`.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use hearth_core::{Job, PROMOTION_CHECK_SUFFIX, Package, PackageName, Recipe};
use hearth_io::WithHint;

use crate::recipe::{
    PACKAGE_HEADER, STAGE1_BOOTSTRAP_NAME, STAGE1_SUFFIX, find_value, get_source_name, quote_text,
};

/// Precedes the package, which ends its file.
const HEADING: &str = "\n# The test suite.\n";
const COMMAND_HEADER: &str = "[package.command]";

/// Returns the file `text` of a source without the package of its test suite.
pub(crate) fn remove_test_suite(text: &str) -> &str {
    text.split_once(HEADING).map_or(text, |(text, _)| text)
}

/// Returns the text to append to the file `text` of a source or a private build, if that has a recipe.
pub(crate) fn format_test_suite(text: &str, build_options: &str) -> Option<String> {
    let tables = text.split(PACKAGE_HEADER);
    let table = tables
        .skip(1)
        .find(|table| table.contains(COMMAND_HEADER))?;
    let name = find_value(table, "name")?;
    let mut suite_text =
        format!("{HEADING}{PACKAGE_HEADER}name = \"{name}{PROMOTION_CHECK_SUFFIX}\"\n");
    let replaced_prefixes = [
        "name = ",
        "outputs.",
        "root = ",
        "arguments.binaries = ",
        "arguments.build_options = ",
    ];
    for line in table.trim_end().lines() {
        if line.starts_with("arguments.buildinfo_variables = ") {
            suite_text.extend([&line.replace("nocheck", ""), "\n"]);
        } else if !replaced_prefixes
            .iter()
            .any(|prefix| line.starts_with(prefix))
        {
            suite_text.extend([line, "\n"]);
        }
        if line == COMMAND_HEADER {
            let options = quote_text(build_options);
            suite_text += &format!(
                "root = \"{STAGE1_BOOTSTRAP_NAME}\"\narguments.build_options = {options}\n"
            );
        }
    }
    Some(suite_text)
}

/// Returns the packages that a publication of `names` must have too, so that a release has no test
/// suite of another patch than its builds have. They are those of each file that has a test suite.
pub fn list_tested_packages(
    recipe_files: &[PathBuf],
    names: &BTreeSet<PackageName>,
) -> anyhow::Result<BTreeSet<PackageName>> {
    let names = names.iter().map(PackageName::as_str);
    let stems = HashSet::<_>::from_iter(names.flat_map(|name| {
        [
            get_source_name(name),
            name.trim_end_matches(PROMOTION_CHECK_SUFFIX),
        ]
    }));
    let mut tested_names = BTreeSet::new();
    for path in recipe_files {
        if let Some((directory, stem)) = path.parent().zip(path.file_stem())
            && (directory.ends_with("debian/packages") || directory.ends_with("debian/private"))
            && stems.contains(&*stem.to_string_lossy())
        {
            let text = fs_err::read_to_string(path)?;
            if text.contains(HEADING) {
                let tables = text.split(PACKAGE_HEADER).skip(1);
                let names = tables.filter_map(|table| find_value(table, "name")?.parse().ok());
                tested_names.extend(names);
            }
        }
    }
    Ok(tested_names)
}

/// Whether `recipe` runs the test suite of a Debian source.
pub fn is_test_suite(recipe: &Recipe) -> bool {
    recipe.name.as_str().ends_with(PROMOTION_CHECK_SUFFIX)
        && matches!(&recipe.job, Job::Command(job) if job.root.as_str() == STAGE1_BOOTSTRAP_NAME)
}

/// Returns each test suite among `packages` that tests one of the others.
pub fn list_needed_test_suites(packages: &[Arc<Package>]) -> Vec<PackageName> {
    let recipes = packages.iter().map(|package| &package.recipe);
    let (suites, builds): (Vec<_>, Vec<_>) = recipes.partition(|recipe| is_test_suite(recipe));
    let builds = HashSet::<_>::from_iter(builds.into_iter().map(|build| identify_build(build)));
    let suites = suites.into_iter();
    suites
        .filter(|suite| builds.contains(&identify_build(suite)))
        .map(|suite| suite.name.clone())
        .collect()
}

/// Fails if a build among `kept` would lose its test suite. `replaced` has the released packages that
/// the publication changes.
pub fn check_replaced_test_suites(
    kept: &[Arc<Package>],
    replaced: &[Arc<Package>],
) -> anyhow::Result<()> {
    let suites = replaced.iter().filter(|each| is_test_suite(&each.recipe));
    let tested_builds = HashSet::<_>::from_iter(suites.map(|each| identify_build(&each.recipe)));
    let is_tested = |package: &&Arc<Package>| {
        package.recipe.name.as_str().ends_with(STAGE1_SUFFIX)
            && tested_builds.contains(&identify_build(&package.recipe))
    };
    match kept.iter().find(is_tested) {
        Some(package) => Err(anyhow!(
            "{} would keep its patch and lose the test suite of that patch",
            package.recipe.name
        ))
        .with_hint("omit the package names"),
        None => Ok(()),
    }
}

/// Returns a value that is equal for a build, its stage 1 and its test suite.
fn identify_build(recipe: &Recipe) -> (&str, &str) {
    let name = recipe.name.as_str();
    let name = name.trim_end_matches(PROMOTION_CHECK_SUFFIX);
    (name.trim_end_matches(STAGE1_SUFFIX), &recipe.version)
}
