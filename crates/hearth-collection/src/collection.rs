//! A validated set of recipes, with its release trie and the locations of its sources.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{
    BlobId, MAX_RECIPE_BYTES, Object, ObjectId, ObjectSource, PackageName, Recipe, TrieLink,
    build_trie,
};
use hearth_ledger::{GraphError, PackageGraph};
use rayon::prelude::*;

use crate::Source;

#[derive(Debug, thiserror::Error)]
pub enum CollectionError {
    #[error(
        "the recipe of {package} encodes to {size} bytes, above the limit of {MAX_RECIPE_BYTES}"
    )]
    RecipeTooLarge { package: PackageName, size: usize },
    #[error(transparent)]
    Graph(#[from] GraphError),
}

/// Recipes whose dependencies all exist and form no cycle.
#[derive(Debug, Clone)]
pub struct Collection {
    graph: PackageGraph,
    objects: HashMap<ObjectId, Object>,
    root: TrieLink,
    sources: HashMap<BlobId, Source>,
}

impl Collection {
    /// Validates `recipes`. Each source that the log lacks needs a call to [`Self::add_source`].
    pub fn from_recipes(
        recipes: impl IntoIterator<Item = impl Into<Arc<Recipe>>>,
    ) -> Result<Self, CollectionError> {
        let recipes: Vec<Arc<Recipe>> = recipes.into_iter().map(Into::into).collect();
        let compute_id = |recipe: &Arc<Recipe>| match borsh::object_length(recipe) {
            Ok(size) if size <= MAX_RECIPE_BYTES => Ok(recipe.compute_id()),
            size => Err(CollectionError::RecipeTooLarge {
                package: recipe.name.clone(),
                size: size.unwrap_or(usize::MAX),
            }),
        };
        let ids = recipes
            .par_iter()
            .map(compute_id)
            .collect::<Result<Vec<_>, _>>()?;
        let recipes: Vec<_> = ids.into_iter().zip(recipes).collect();
        let build_objects = || {
            let (root, nodes) = build_trie(recipes.iter().map(|(id, recipe)| (&recipe.name, *id)))?;
            let objects = (recipes
                .iter()
                .map(|(id, recipe)| (*id, Object::Recipe(recipe.clone()))))
            .chain(nodes.into_iter().map(|(id, node)| (id, Object::Node(node))));
            Ok::<_, GraphError>((root, objects.collect()))
        };
        let (graph, trie) = rayon::join(|| PackageGraph::new(recipes.clone()), build_objects);
        let (graph, (root, objects)) = (graph?, trie?);
        Ok(Self {
            graph,
            objects,
            root,
            sources: HashMap::new(),
        })
    }

    /// Says where the bytes of a source blob are.
    pub fn add_source(&mut self, source: Source) {
        self.sources.insert(source.get_blob().id, source);
    }

    pub fn get_source(&self, id: BlobId) -> Option<&Source> {
        self.sources.get(&id)
    }

    pub fn get_graph(&self) -> &PackageGraph {
        &self.graph
    }

    pub fn get_root(&self) -> TrieLink {
        self.root
    }
}

impl ObjectSource for Collection {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        self.objects.get_object(id)
    }
}
