//! Reads a release: its entry, the build graph of some packages, or a listing of all of them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ChannelName, Entry, Object, ObjectId, ObjectSource, PackageName, Recipe, Release, TrieError,
    TrieLink, TrieProof, find_recipe,
};
use hearth_verify::Leaf;

use crate::layout::{FileName, Key};
use crate::{LookupError, ReadError, Snapshot};

/// The most packages that one search returns.
const MAX_SEARCH_RESULT_COUNT: usize = 100_000;
/// The number of releases whose listings are cached.
pub(crate) const MAX_LISTING_COUNT: usize = 8;
/// A search cuts each version and description to this many characters.
const MAX_SUMMARY_LENGTH: usize = 200;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SearchRequest {
    pub channel: ChannelName,
    /// Matches a part of a name or of a description, ignoring ASCII case.
    pub text: String,
}

/// A source's unverified claim about a package. Escape its text before display.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct PackageSummary {
    pub name: PackageName,
    pub version: String,
    pub description: String,
}

/// Every package of a release by name, with its name and description in lower case.
pub(crate) type Listing = Arc<[(String, Arc<Recipe>)]>;

pub(crate) type IdentifiedRecipe = (ObjectId, Arc<Recipe>);

impl Snapshot {
    /// Reads release `sequence` of `channel`, or its latest.
    pub(crate) fn read_release(
        &mut self,
        channel: &ChannelName,
        sequence: Option<u64>,
    ) -> Result<(Leaf, Release), ReadError> {
        let locations = self.find_locations(&[Key::Releases(channel)])?.remove(0);
        let latest = locations
            .last()
            .ok_or_else(|| LookupError::UnknownChannel(channel.clone()))?;
        let location = match sequence {
            None => latest,
            Some(sequence) => {
                (locations.get((sequence as usize).wrapping_sub(1))).ok_or_else(|| {
                    LookupError::UnknownRelease {
                        channel: channel.clone(),
                        sequence,
                    }
                })?
            }
        };
        match self.read_leaves([*location])?.pop() {
            Some((leaf, Entry::Release(release))) => Ok((leaf, release.body)),
            _ => Err(ReadError::corrupt(
                "the index names another entry as a release",
            )),
        }
    }

    /// Adds each of `ids` to the cache.
    fn load_objects(&mut self, ids: &HashSet<ObjectId>) -> Result<(), ReadError> {
        let keys: Vec<_> = ids.iter().map(|id| Key::Object(*id)).collect();
        let locations = self.find_locations(&keys)?.into_iter().flatten();
        let ranges: Vec<_> = locations
            .map(|location| (FileName::Leaves, location.get_range()))
            .collect();
        let mut loaded_objects = Vec::with_capacity(ranges.len());
        for bytes in self.read_ranges(&ranges)? {
            let object: Object = borsh::from_slice(&bytes).map_err(ReadError::corrupt)?;
            *self.cache.loaded_bytes.lock() += bytes.len();
            let id = object.compute_id();
            loaded_objects.extend(ids.contains(&id).then_some((id, object)));
        }
        let mut objects = self.cache.objects.write();
        objects.extend(loaded_objects);
        match ids.iter().find(|id| !objects.contains_key(id)) {
            Some(id) => Err(ReadError::corrupt(TrieError::MissingObject(*id))),
            None => Ok(()),
        }
    }

    /// Finds `packages` and all that they depend on. Each round trip advances every unresolved
    /// name by one trie level.
    fn collect_recipes(
        &mut self,
        root: TrieLink,
        packages: &BTreeSet<PackageName>,
    ) -> Result<Vec<IdentifiedRecipe>, ReadError> {
        let mut seen_names: HashSet<_> = packages.iter().cloned().collect();
        let mut unresolved_names: Vec<_> = packages.iter().cloned().collect();
        let mut recipes = Vec::new();
        while !unresolved_names.is_empty() {
            let mut missing_ids = HashSet::new();
            let mut stack = std::mem::take(&mut unresolved_names);
            let objects = self.cache.objects.read();
            while let Some(name) = stack.pop() {
                match find_recipe(&*objects, root, &name) {
                    Ok((id, recipe)) => {
                        let names = recipe.dependencies.keys();
                        stack.extend(
                            names
                                .filter(|&name| seen_names.insert(name.clone()))
                                .cloned(),
                        );
                        recipes.push((id, recipe));
                    }
                    Err(TrieError::MissingObject(id)) if !objects.contains_key(&id) => {
                        missing_ids.insert(id);
                        unresolved_names.push(name);
                    }
                    Err(TrieError::UnknownPackage(name)) => {
                        return Err(LookupError::UnknownPackage(name).into());
                    }
                    Err(error) => return Err(ReadError::corrupt(error)),
                }
            }
            drop(objects);
            if !missing_ids.is_empty() {
                self.load_objects(&missing_ids)?;
            }
        }
        Ok(recipes)
    }

    /// Returns the build graph of `packages` in layers, each depending on earlier layers only, and
    /// the proof that it belongs to `root`.
    pub(crate) fn read_graph(
        &mut self,
        root: TrieLink,
        packages: &BTreeSet<PackageName>,
    ) -> Result<(Vec<Vec<IdentifiedRecipe>>, TrieProof), ReadError> {
        let recipes = self.collect_recipes(root, packages)?;
        let names = recipes.iter().map(|(id, recipe)| (&recipe.name, *id));
        let proof =
            TrieProof::new(&*self.cache.objects.read(), root, names).map_err(ReadError::corrupt)?;
        Ok((sort_into_layers(&recipes)?, proof))
    }

    /// Lists the matching packages of the channel's latest release, by name.
    pub fn search_packages(
        &mut self,
        request: &SearchRequest,
    ) -> Result<Vec<PackageSummary>, ReadError> {
        let (_, release) = self.read_release(&request.channel, None)?;
        let text = request.text.trim().to_ascii_lowercase();
        let shorten = |field: &str| field.chars().take(MAX_SUMMARY_LENGTH).collect();
        let listing = self.read_listing(release.root)?;
        let matches = listing
            .iter()
            .filter(|(searched_text, _)| searched_text.contains(&text));
        let summaries = matches
            .take(MAX_SEARCH_RESULT_COUNT)
            .map(|(_, recipe)| PackageSummary {
                name: recipe.name.clone(),
                version: shorten(&recipe.version),
                description: shorten(&recipe.description),
            });
        Ok(summaries.collect())
    }

    pub(crate) fn read_listing(&mut self, root: TrieLink) -> Result<Listing, ReadError> {
        if let Some((_, listing)) = self
            .cache
            .listings
            .lock()
            .iter()
            .find(|(each, _)| *each == root)
        {
            return Ok(listing.clone());
        }
        let mut recipes = self.read_all_recipes(root)?;
        recipes.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let add_text = |recipe: Arc<Recipe>| {
            (
                format!("{}\n{}", recipe.name, recipe.description).to_ascii_lowercase(),
                recipe,
            )
        };
        let listing: Listing = recipes.into_iter().map(add_text).collect();
        let mut listings = self.cache.listings.lock();
        if listings.len() == MAX_LISTING_COUNT {
            listings.pop_front();
        }
        listings.push_back((root, listing.clone()));
        Ok(listing)
    }

    /// Reads the trie under `root` level by level.
    fn read_all_recipes(&mut self, root: TrieLink) -> Result<Vec<Arc<Recipe>>, ReadError> {
        let (mut recipes, mut links) = (Vec::new(), vec![root]);
        // A valid trie has each object once. Without this count, shared subtrees would take
        // exponential time.
        let mut visited_count = 0;
        while !links.is_empty() {
            let get_id = |link: TrieLink| match link {
                TrieLink::Empty => None,
                TrieLink::Recipe(id) | TrieLink::Node(id) => Some(id),
            };
            let ids: Vec<_> = links.drain(..).filter_map(get_id).collect();
            let objects = self.cache.objects.read();
            let missing_ids: HashSet<_> = ids
                .iter()
                .copied()
                .filter(|id| !objects.contains_key(id))
                .collect();
            drop(objects);
            if !missing_ids.is_empty() {
                self.load_objects(&missing_ids)?;
            }
            let objects = self.cache.objects.read();
            visited_count += ids.len();
            if visited_count > objects.len() {
                return Err(ReadError::corrupt(TrieError::Malformed));
            }
            for object in ids.iter().filter_map(|id| objects.get_object(id)) {
                match object {
                    Object::Recipe(recipe) => recipes.push(recipe),
                    Object::Node(node) => links.extend(node.children),
                }
            }
        }
        Ok(recipes)
    }
}

/// Kahn's algorithm, one layer at a time. `recipes` holds every dependency of its members.
fn sort_into_layers(
    recipes: &[IdentifiedRecipe],
) -> Result<Vec<Vec<IdentifiedRecipe>>, LookupError> {
    let indexes: HashMap<_, _> = recipes
        .iter()
        .map(|(_, recipe)| &recipe.name)
        .zip(0..)
        .collect();
    let mut dependents = vec![Vec::<usize>::new(); recipes.len()];
    let mut waiting_counts = Vec::with_capacity(recipes.len());
    for (index, (_, recipe)) in recipes.iter().enumerate() {
        waiting_counts.push(recipe.dependencies.len());
        recipe
            .dependencies
            .keys()
            .for_each(|name| dependents[indexes[name]].push(index));
    }
    let mut ready: Vec<_> = (0..recipes.len())
        .filter(|&index| waiting_counts[index] == 0)
        .collect();
    let mut layers = Vec::new();
    while !ready.is_empty() {
        // The order is canonical, so that honest sources return equal bundles.
        ready.sort_unstable_by_key(|&index| recipes[index].0);
        layers.push(ready.iter().map(|&index| recipes[index].clone()).collect());
        let candidates = ready
            .iter()
            .flat_map(|&index| dependents[index].iter().copied());
        let is_ready = |&dependent: &usize| {
            waiting_counts[dependent] -= 1;
            waiting_counts[dependent] == 0
        };
        ready = candidates.filter(is_ready).collect();
    }
    match waiting_counts.iter().position(|&count| count > 0) {
        Some(index) => Err(LookupError::Cycle(recipes[index].1.name.clone())),
        None => Ok(layers),
    }
}
