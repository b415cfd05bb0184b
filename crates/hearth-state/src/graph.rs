//! The dependency graph of a set of recipes.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{
    DerivationId, Format, ObjectId, OutputRef, Package, PackageName, Platform, Recipe, TrieError,
};

use crate::edges::Edges;

/// A package's position in topological order: every dependency has a smaller index.
pub type PackageIndex = u32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GraphPackage {
    pub id: ObjectId,
    pub package: Arc<Package>,
    pub recipe_id: ObjectId,
    pub recipe: Arc<Recipe>,
}

/// Recipes that cannot be built.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GraphError {
    #[error("package {package} depends on {dependency}, which is not in the release")]
    UnknownDependency {
        package: PackageName,
        dependency: PackageName,
    },
    #[error("package {package} depends on the output {output}, which its recipe does not declare")]
    UnknownOutput {
        package: PackageName,
        output: OutputRef,
    },
    /// Each package depends on the next, and the last on the first.
    #[error("dependency cycle: {}", format_cycle(.0))]
    Cycle(Vec<PackageName>),
    #[error("dependency cycle: package {package} depends on itself through {length} packages")]
    LongCycle { package: PackageName, length: usize },
    #[error("package {0} has another format version or trust domain than the release")]
    MixedFormats(PackageName),
    #[error("the release lists package {0} twice")]
    DuplicatePackage(PackageName),
    #[error(transparent)]
    Trie(#[from] TrieError),
}

fn format_cycle(names: &[PackageName]) -> String {
    let names: Vec<_> = names
        .iter()
        .chain(names.first())
        .map(PackageName::as_str)
        .collect();
    names.join(" -> ")
}

/// Packages in topological order.
#[derive(Debug, Clone)]
pub struct PackageGraph {
    packages: Vec<GraphPackage>,
    indexes: HashMap<PackageKey, PackageIndex>,
    dependencies: Edges,
    dependents: Edges,
}

/// A version 1 name means one package on every platform.
type PackageKey = (PackageName, Option<Platform>);

fn create_key(name: &PackageName, context: &Recipe) -> PackageKey {
    (
        name.clone(),
        (context.get_format() != Format::V1).then(|| context.platform.clone()),
    )
}

/// Checks that `dependency` declares `output`, which `recipe` names.
pub(crate) fn check_output(
    recipe: &Recipe,
    output: &OutputRef,
    dependency: &Recipe,
) -> Result<(), GraphError> {
    if dependency
        .list_output_names()
        .any(|name| *name == output.output)
    {
        Ok(())
    } else {
        Err(GraphError::UnknownOutput {
            package: recipe.name.clone(),
            output: output.clone(),
        })
    }
}

impl PackageGraph {
    /// The order is a function of the order of `packages`.
    pub fn new(packages: Vec<(ObjectId, Arc<Package>)>) -> Result<Self, GraphError> {
        let mut indexes = HashMap::with_capacity(packages.len());
        for (index, (_, package)) in (0..).zip(&packages) {
            if indexes
                .insert(create_key(&package.recipe.name, &package.recipe), index)
                .is_some()
            {
                return Err(GraphError::DuplicatePackage(package.recipe.name.clone()));
            }
        }
        let mut unsorted = Edges::new();
        for (_, package) in &packages {
            let recipe = &package.recipe;
            let targets = recipe.dependencies.keys().map(|output| {
                let index = indexes.get(&create_key(&output.package, recipe)).copied();
                let index = index.ok_or_else(|| GraphError::UnknownDependency {
                    package: recipe.name.clone(),
                    dependency: output.package.clone(),
                })?;
                check_output(recipe, output, &packages[index as usize].1.recipe).map(|()| index)
            });
            unsorted.push_node(targets.collect::<Result<Vec<_>, _>>()?);
        }
        let order = unsorted.sort_topologically().map_err(|cycle| {
            let names = cycle
                .iter()
                .map(|&node| &packages[node as usize].1.recipe.name);
            GraphError::Cycle(names.cloned().collect())
        })?;
        let mut sorted_indexes = vec![0; order.len()];
        let mut dependencies = Edges::new();
        let mut sorted_packages = Vec::with_capacity(order.len());
        for (index, &node) in (0..).zip(&order) {
            sorted_indexes[node as usize] = index;
            let targets = unsorted.get_targets(node).iter();
            dependencies.push_node(targets.map(|&target| sorted_indexes[target as usize]));
            let (id, package) = packages[node as usize].clone();
            let recipe_id = package.recipe.compute_id();
            let recipe = package.recipe.clone();
            sorted_packages.push(GraphPackage {
                id,
                package,
                recipe_id,
                recipe,
            });
        }
        for index in indexes.values_mut() {
            *index = sorted_indexes[*index as usize];
        }
        Ok(Self {
            packages: sorted_packages,
            indexes,
            dependents: dependencies.reverse(),
            dependencies,
        })
    }

    /// Returns every package, indexed by [`PackageIndex`].
    pub fn get_packages(&self) -> &[GraphPackage] {
        &self.packages
    }

    pub fn list_indexes(&self) -> std::ops::Range<PackageIndex> {
        0..self.packages.len() as PackageIndex
    }

    pub fn get_package(&self, index: PackageIndex) -> &GraphPackage {
        &self.packages[index as usize]
    }

    /// In a version 1 graph, the package may be another platform's.
    pub fn find_package(&self, name: &PackageName, platform: &Platform) -> Option<PackageIndex> {
        let find = |platform| self.indexes.get(&(name.clone(), platform)).copied();
        find(Some(platform.clone())).or_else(|| find(None))
    }

    /// Returns the package of each of [`Recipe::dependencies`], in that order.
    pub fn get_dependencies(&self, index: PackageIndex) -> &[PackageIndex] {
        self.dependencies.get_targets(index)
    }

    /// Returns the direct dependents in topological order, once for each output that they use.
    pub fn get_dependents(&self, index: PackageIndex) -> &[PackageIndex] {
        self.dependents.get_targets(index)
    }

    /// Returns the derivation id of each package, indexed by [`PackageIndex`].
    pub fn compute_derivation_ids(&self) -> Vec<DerivationId> {
        let mut ids: Vec<DerivationId> = Vec::with_capacity(self.packages.len());
        for (index, package) in (0..).zip(&self.packages) {
            let dependencies = self.get_dependencies(index).iter();
            let dependencies =
                Vec::from_iter(dependencies.map(|&dependency| ids[dependency as usize]));
            ids.push(DerivationId::new(&package.recipe_id, &dependencies));
        }
        ids
    }

    /// Returns `roots` and everything that they depend on, in topological order.
    pub fn list_build_graph(&self, roots: &[PackageIndex]) -> Vec<PackageIndex> {
        let mut is_included = vec![false; self.packages.len()];
        let mut stack = roots.to_vec();
        while let Some(index) = stack.pop() {
            if !std::mem::replace(&mut is_included[index as usize], true) {
                stack.extend(self.get_dependencies(index));
            }
        }
        self.list_indexes()
            .filter(|&index| is_included[index as usize])
            .collect()
    }

    /// Returns the number of direct and indirect dependents of each of `roots`.
    pub fn count_dependents(&self, roots: &[PackageIndex]) -> Vec<u32> {
        self.dependents.count_descendants(roots)
    }
}
