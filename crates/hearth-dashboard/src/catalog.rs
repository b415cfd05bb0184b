//! The searchable list of a channel's packages. It follows the channel by trie differences.

use std::collections::BTreeMap;

use hearth_core::{ObjectId, PackageName, Platform, TrieLink};

use crate::LogState;

pub(crate) type PackageKey = (PackageName, Platform);

pub(crate) struct CatalogEntry {
    pub(crate) package: ObjectId,
    pub(crate) recipe: ObjectId,
    /// The name and the description in lower case.
    pub(crate) search_text: String,
    pub(crate) dependencies: Vec<PackageName>,
}

pub(crate) struct Catalog {
    root: TrieLink,
    pub(crate) entries: BTreeMap<PackageKey, CatalogEntry>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            root: TrieLink::Empty,
            entries: BTreeMap::new(),
        }
    }
}

impl Catalog {
    /// Moves to the packages under `root`.
    pub(crate) fn update(&mut self, state: &LogState, root: TrieLink) -> anyhow::Result<()> {
        let (removed, added) = (
            state.list_added_packages(root, self.root)??,
            state.list_added_packages(self.root, root)??,
        );
        for (_, package) in removed {
            self.entries
                .remove(&(package.recipe.name.clone(), package.recipe.platform.clone()));
        }
        for (id, package) in added {
            let recipe = &package.recipe;
            let entry = CatalogEntry {
                package: id,
                recipe: recipe.compute_id(),
                search_text: format!("{}\n{}", recipe.name, package.metadata.description)
                    .to_lowercase(),
                dependencies: Vec::from_iter(
                    recipe
                        .dependencies
                        .keys()
                        .map(|input| input.package.clone()),
                ),
            };
            self.entries
                .insert((recipe.name.clone(), recipe.platform.clone()), entry);
        }
        self.root = root;
        Ok(())
    }
}
