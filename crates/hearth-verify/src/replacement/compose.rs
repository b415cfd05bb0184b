//! Substitutes the new libraries of a [`Replacement`] into the closures of a base release.
//!
//! Old code may run on new libraries, never the reverse: a package from the check's release brings
//! its whole runtime closure from there. A closure has one build of each package.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_core::{ClosureId, Content, DependencyKind, OutputRef, PackageName};
use serde::{Deserialize, Serialize};

use super::{Replacement, ReplacementError};
use crate::{ClosurePackage, PackageReport, Status, VerifiedGraph};

/// A package of which a composed closure has another build than its base. Escape the versions
/// before display.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplacedPackage {
    pub name: PackageName,
    pub old_version: String,
    pub new_version: String,
}

/// An earlier build with the old files of `library` in its build graph. No comparison of libraries
/// shows that it holds no copy of their code.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Embedder {
    pub package: PackageName,
    pub library: ReplacedPackage,
    pub library_use: LibraryUse,
}

/// How a recipe depends on a library.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LibraryUse {
    Indirect,
    BuildOnly,
    Runtime,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ComposedClosure {
    /// Dependencies come first.
    pub packages: Vec<ClosurePackage>,
    /// It is empty if every closure id is that of the base.
    pub replaced_packages: BTreeSet<ReplacedPackage>,
}

/// A base release under a replacement.
#[derive(Debug, Clone)]
pub struct ComposedGraph {
    /// Every action and each of its inputs is that of the base: no build sees a replacement.
    pub base: VerifiedGraph,
    pub replacement: Arc<Replacement>,
    /// `base`, with the composed closure id of each output outside the replaced set.
    relinked_base: VerifiedGraph,
}

impl ComposedGraph {
    pub fn new(
        base: VerifiedGraph,
        replacement: Arc<Replacement>,
    ) -> Result<Self, ReplacementError> {
        if base.release.domain != replacement.release.domain {
            return Err(ReplacementError::OtherDomain);
        }
        let mut relinked_base = base.clone();
        for (index, package) in base.packages.iter().enumerate() {
            if !replacement.replaced_set.contains(&package.recipe.name) {
                let get_closure_id = |input: &OutputRef| {
                    let dependency = replacement
                        .get_new_package(&input.package)
                        .or(relinked_base.get_package(&input.package))?;
                    dependency.get_output(&input.output)?.closure_id
                };
                let dependency_ids: Option<Vec<_>> = package
                    .recipe
                    .list_runtime_dependencies()
                    .map(get_closure_id)
                    .collect();
                // `compose_closure` refuses a dependency that has no new closure.
                if let Some(dependency_ids) = dependency_ids {
                    relink_package(&mut relinked_base.packages[index], &dependency_ids);
                }
            }
        }
        Ok(Self {
            base,
            replacement,
            relinked_base,
        })
    }

    /// Returns the base with the closure ids under which its earlier builds are installed.
    pub fn get_relinked_base(&self) -> &VerifiedGraph {
        &self.relinked_base
    }

    /// Returns the runtime closure of `roots` in the base, with each package of the replaced set
    /// taken from the check's release. Yanks are not applied.
    pub fn compose_closure<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a OutputRef>,
    ) -> Result<ComposedClosure, ReplacementError> {
        let replacement = &*self.replacement;
        let (old_outputs, retained_outputs): (Vec<_>, Vec<_>) = self
            .relinked_base
            .to_closure_of(roots)?
            .into_iter()
            .partition(|output| replacement.replaced_set.contains(&output.name));
        let all_outputs = old_outputs.iter().chain(&retained_outputs);
        let loaded_outputs =
            HashSet::<_>::from_iter(all_outputs.flat_map(|output| &output.runtime_dependencies));
        let mut names = Vec::new();
        let mut replaced_packages = BTreeSet::new();
        for old_output in &old_outputs {
            let name = OutputRef {
                package: old_output.name.clone(),
                output: old_output.output_name.clone(),
            };
            let [old, new] = self
                .get_builds(&name.package)
                .expect("both graphs have the package");
            // No earlier build uses a further output that is only requested, such as `doc`.
            let needs_comparison = name.output.is_default() || loaded_outputs.contains(&name);
            if old.action != new.action && needs_comparison {
                self.check_substitution(&name, old, new)?;
            }
            if get_closure_id(old, &name) != get_closure_id(new, &name) {
                replaced_packages.insert(describe_replacement(old, new));
            }
            names.push(name);
        }
        let mut packages = replacement.graph.to_closure_of(&names)?;
        let is_irreproducible = |output: &&ClosurePackage| {
            (output.is_built_locally || output.waived_by.is_some())
                && self
                    .base
                    .get_package(&output.name)
                    .and_then(|old| old.action)
                    != Some(output.action)
        };
        if let Some(output) = packages.iter().find(is_irreproducible) {
            return Err(ReplacementError::IrreproducibleOutput(OutputRef {
                package: output.name.clone(),
                output: output.output_name.clone(),
            }));
        }
        packages.extend(retained_outputs);
        Ok(ComposedClosure {
            packages,
            replaced_packages,
        })
    }

    /// Returns the old and the new build of `name`, if it is in the base and in the replaced set.
    fn get_builds(&self, name: &PackageName) -> Option<[&PackageReport; 2]> {
        Some([
            self.base.get_package(name)?,
            self.replacement.get_new_package(name)?,
        ])
    }

    /// Fails unless the check shows that the output `name` of `new` can stand for that of `old`.
    fn check_substitution(
        &self,
        name: &OutputRef,
        old: &PackageReport,
        new: &PackageReport,
    ) -> Result<(), ReplacementError> {
        // The check sees a package's outputs merged, so it cannot notice a file that moves to another.
        if old.recipe.outputs != new.recipe.outputs {
            return Err(ReplacementError::ChangedOutputs(name.package.clone()));
        }
        let new_closure = self.replacement.graph.to_closure_of([name])?;
        let is_dropped = |input: &&OutputRef| {
            !new_closure.iter().any(|output| {
                (&output.name, &output.output_name) == (&input.package, &input.output)
            })
        };
        if let Some(dependency) = old.recipe.list_runtime_dependencies().find(is_dropped) {
            return Err(ReplacementError::DroppedDependency {
                package: name.package.clone(),
                dependency: dependency.clone(),
            });
        }
        let [old_status, new_status] = [old, new].map(|package| {
            package
                .get_output(&name.output)
                .map(|output| &output.status)
        });
        let Some(Status::Accepted { output: old_blob }) = old_status else {
            return Err(ReplacementError::IrreproducibleOutput(name.clone()));
        };
        let is_compared = |blob| {
            self.replacement
                .scope
                .old_outputs
                .contains(&(name.clone(), blob))
        };
        if old_status != new_status && !old_blob.is_none_or(is_compared) {
            return Err(ReplacementError::UnlistedOutput(name.clone()));
        }
        Ok(())
    }

    /// Returns the earlier builds in the closure of `roots` that may hold code of a replaced package.
    pub fn list_embedders<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a OutputRef>,
    ) -> Vec<Embedder> {
        let mut libraries_by_package = HashMap::<_, BTreeSet<&PackageName>>::new();
        for package in &self.base.packages {
            let mut libraries = BTreeSet::new();
            for input in package.recipe.dependencies.keys() {
                libraries.extend(&libraries_by_package[&input.package]);
                if self
                    .get_builds(&input.package)
                    .is_some_and(|[old, new]| get_content(old, input) != get_content(new, input))
                {
                    libraries.insert(&input.package);
                }
            }
            libraries_by_package.insert(&package.recipe.name, libraries);
        }
        let mut installed_names: HashSet<_> = roots.into_iter().map(|root| &root.package).collect();
        let mut embedders = Vec::new();
        for recipe in self
            .base
            .packages
            .iter()
            .rev()
            .map(|package| &package.recipe)
        {
            if !installed_names.contains(&recipe.name)
                || self.replacement.replaced_set.contains(&recipe.name)
            {
                continue;
            }
            installed_names.extend(
                recipe
                    .list_runtime_dependencies()
                    .map(|input| &input.package),
            );
            for &library in &libraries_by_package[&recipe.name] {
                let [old, new] = self
                    .get_builds(library)
                    .expect("both graphs have the library");
                let inputs = recipe
                    .dependencies
                    .iter()
                    .filter(|(input, _)| input.package == *library);
                let uses = inputs.map(|(_, kind)| match kind {
                    DependencyKind::Runtime => LibraryUse::Runtime,
                    DependencyKind::Build => LibraryUse::BuildOnly,
                    DependencyKind::Root(_) => LibraryUse::Indirect,
                });
                embedders.push(Embedder {
                    package: recipe.name.clone(),
                    library: describe_replacement(old, new),
                    library_use: uses.max().unwrap_or(LibraryUse::Indirect),
                });
            }
        }
        embedders
    }
}

fn get_closure_id(package: &PackageReport, name: &OutputRef) -> Option<ClosureId> {
    package.get_output(&name.output)?.closure_id
}

fn get_content(package: &PackageReport, name: &OutputRef) -> Option<Content> {
    package.get_output(&name.output)?.content
}

fn describe_replacement(old: &PackageReport, new: &PackageReport) -> ReplacedPackage {
    ReplacedPackage {
        name: old.recipe.name.clone(),
        old_version: old.recipe.version.clone(),
        new_version: new.recipe.version.clone(),
    }
}

/// Recomputes the closure id of each usable output of `package` from `dependency_ids`.
fn relink_package(package: &mut PackageReport, dependency_ids: &[ClosureId]) {
    for output in &mut package.outputs {
        if let Some((spec, content)) = package.spec.as_ref().zip(output.content) {
            let mut node = spec.create_closure(&package.recipe, &output.name, content);
            node.runtime_dependencies = dependency_ids.to_vec();
            output.closure_id = Some(node.compute_id());
        }
    }
}
