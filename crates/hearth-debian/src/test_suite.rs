//! The package that runs a source's test suite. It is the source's build without `nocheck` and without
//! outputs, so a test cannot change a `.deb`, and its failure stops only `promote`.

use std::collections::BTreeSet;
use std::path::Path;

use hearth_core::{PROMOTION_CHECK_SUFFIX, PackageName};

use crate::recipe::{
    PACKAGE_HEADER, STAGE1_BOOTSTRAP_NAME, find_value, list_references, quote_text,
};

/// Precedes the package, which ends its file.
const HEADING: &str = "\n# The test suite.\n";

/// Returns the file `text` of a source without the package of its test suite.
pub(crate) fn remove_test_suite(text: &str) -> &str {
    text.split_once(HEADING).map_or(text, |(text, _)| text)
}

/// Returns the text to append to the file `text` of a source, if that has a recipe.
pub(crate) fn format_test_suite(text: &str, build_options: &str) -> Option<String> {
    let table = text.split(PACKAGE_HEADER).nth(1)?;
    let name = find_value(table, "name")?;
    let mut suite_text =
        format!("{HEADING}{PACKAGE_HEADER}name = \"{name}{PROMOTION_CHECK_SUFFIX}\"\n");
    let replaced_prefixes = [
        "name = ",
        "outputs.",
        "arguments.binaries = ",
        "arguments.build_options = ",
    ];
    for line in table.trim_end().lines() {
        if !replaced_prefixes
            .iter()
            .any(|prefix| line.starts_with(prefix))
        {
            suite_text.extend([line, "\n"]);
        }
        if line == "[package.command]" {
            let options = quote_text(build_options);
            suite_text += &format!(
                "root = \"{STAGE1_BOOTSTRAP_NAME}\"\narguments.build_options = {options}\n"
            );
        }
    }
    Some(suite_text)
}

/// Returns the test suites of the sources `names` and of their inputs, in the collection `directory`.
pub fn list_test_suites(directory: &Path, names: &[PackageName]) -> Vec<PackageName> {
    let mut pending_names = Vec::from_iter(names.iter().map(ToString::to_string));
    let mut visited_names = BTreeSet::new();
    let mut suite_names = Vec::new();
    while let Some(name) = pending_names.pop() {
        let path = directory.join(format!("debian/packages/{name}.toml"));
        if visited_names.insert(name.clone())
            && let Ok(text) = fs_err::read_to_string(path)
        {
            let inputs = list_references(&text).filter_map(|input| input.split_once(':'));
            pending_names.extend(inputs.map(|(package, _)| package.to_owned()));
            if text.contains(HEADING) {
                suite_names
                    .extend(format!("{name}{PROMOTION_CHECK_SUFFIX}").parse::<PackageName>());
            }
        }
    }
    suite_names
}
