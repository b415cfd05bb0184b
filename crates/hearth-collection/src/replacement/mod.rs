//! Run-time replacements: what `replaces` declares, and the check and the trailer that a release gets for it.

mod check;
mod plan;
mod rebuild;

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{Job, Package, PackageName, Recipe};
use hearth_io::Diagnostic;
use hearth_verify::CHECK_NAME;
use serde::{Deserialize, Serialize};

pub use self::plan::{PlannedRelease, ReplacementPlanner};
pub use self::rebuild::is_rebuilt;
use crate::trie_difference::PackageKey;

/// The variable of a check that has the [`Declaration`] of each library, as a JSON object.
const DECLARATIONS_VARIABLE: &str = "HEARTH_DECLARATIONS";
/// The template that supplies the root of a check, and further commands.
pub(crate) const TEMPLATE_NAME: &str = "replacement";

/// The table `replaces` of a package.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Declaration {
    pub(crate) versions: BTreeSet<String>,
    /// A shell command for each package whose earlier build is to run on the new library.
    #[serde(default)]
    pub(crate) tests: BTreeMap<PackageName, String>,
    /// Points at the table, unless it comes from a published check.
    #[serde(skip)]
    pub(crate) location: Option<Diagnostic>,
}

/// The replacements that a collection declares.
#[derive(Debug, Clone, Default)]
pub(crate) struct Declarations {
    pub(crate) libraries: BTreeMap<PackageKey, Declaration>,
    /// A command with the template [`TEMPLATE_NAME`] applied, if the collection has that.
    pub(crate) template: Option<Recipe>,
    /// Whether the release keeps the channel's other packages, so that a missing `template` removes none.
    keeps_published: bool,
}

pub(crate) fn is_check(package: &Package) -> bool {
    package.recipe.name.as_str() == CHECK_NAME
}

impl Declaration {
    fn create_error(&self, message: String, hint: &str) -> anyhow::Error {
        let location = self
            .location
            .clone()
            .unwrap_or_else(|| Diagnostic::new(CHECK_NAME.as_ref(), ""));
        Diagnostic {
            message,
            ..location
        }
        .with_hint(hint)
        .into()
    }
}

impl Declarations {
    /// Adds what the checks among `kept_packages` declare for the libraries among them.
    pub(crate) fn add_published(&mut self, kept_packages: &[std::sync::Arc<Package>]) {
        self.keeps_published = true;
        for check in kept_packages.iter().filter(|package| is_check(package)) {
            let platform = &check.recipe.platform;
            let is_kept = |name: &PackageName| {
                kept_packages.iter().any(|package| {
                    (&package.recipe.name, &package.recipe.platform) == (name, platform)
                })
            };
            for (name, declaration) in parse_declarations(&check.recipe).unwrap_or_default() {
                if is_kept(&name) {
                    self.libraries.insert((name, platform.clone()), declaration);
                }
            }
        }
    }
}

/// Returns the versions that the generated `check` replaces, for each of its libraries.
pub fn list_replaced_versions(check: &Recipe) -> BTreeMap<PackageName, BTreeSet<String>> {
    let declarations = parse_declarations(check).unwrap_or_default().into_iter();
    declarations
        .map(|(name, declaration)| (name, declaration.versions))
        .collect()
}

fn parse_declarations(check: &Recipe) -> Option<BTreeMap<PackageName, Declaration>> {
    serde_json::from_str(get_declarations(check)?).ok()
}

fn get_declarations(check: &Recipe) -> Option<&String> {
    let Job::Command(job) = &check.job else {
        return None;
    };
    job.environment.get(DECLARATIONS_VARIABLE)
}

/// Shortens `releases`, the newest first, to `max_count`. The oldest stays, because it is the last one
/// that was complete or unfixed.
pub fn limit_releases<T>(releases: &mut Vec<T>, max_count: usize) {
    if releases.len() > max_count {
        releases.drain(max_count - 1..releases.len() - 1);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn limit_keeps_the_oldest_release() {
        for (max_count, expected) in [(3, &[5, 4, 1][..]), (5, &[5, 4, 3, 2, 1])] {
            let mut releases = vec![5, 4, 3, 2, 1];
            super::limit_releases(&mut releases, max_count);
            assert_eq!(releases, expected);
        }
    }
}
