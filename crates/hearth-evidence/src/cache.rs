//! What the snapshots of one directory share in memory. All of it can be read again from the
//! files, and a request holds its own references, so anything may be evicted at any time.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

use hearth_core::{ChannelName, Object, ObjectId, Package, Recipe, TrieLink};
use parking_lot::Mutex;
use quick_cache::Weighter;

use crate::index::{OpenRun, Run};
use crate::layout::{Head, compute_encoded_size};
use crate::search::Listing;

/// Holds one release of about 100,000 packages. Releases share their unchanged objects.
const MAX_OBJECT_BYTES: u64 = 128 << 20;
const MAX_BUCKET_BYTES: usize = 64 << 20;
const MAX_LISTING_BYTES: usize = 384 << 20;
pub(crate) const MAX_LISTING_COUNT: usize = 8;
/// Estimates of the memory that an object takes besides its encoded bytes.
const OBJECT_OVERHEAD_BYTES: usize = 96;
const RECIPE_OVERHEAD_BYTES: usize = size_of::<(Package, Recipe)>() + 640;
const DEPENDENCY_OVERHEAD_BYTES: usize = 64;
const OUTPUT_OVERHEAD_BYTES: usize = 576;

#[derive(Clone)]
pub(crate) struct ObjectWeighter;

impl Weighter<ObjectId, Object> for ObjectWeighter {
    fn weight(&self, _: &ObjectId, object: &Object) -> u64 {
        let recipe_bytes = match object {
            Object::Node(_) => 0,
            Object::Package(package) => {
                RECIPE_OVERHEAD_BYTES
                    + DEPENDENCY_OVERHEAD_BYTES * package.recipe.dependencies.len()
                    + OUTPUT_OVERHEAD_BYTES * package.recipe.outputs.len()
            }
        };
        (OBJECT_OVERHEAD_BYTES + recipe_bytes + compute_encoded_size(object)) as u64
    }
}

/// It is locked while its listing is read.
type ListingSlot = Mutex<Option<Arc<Listing>>>;

pub(crate) struct Cache {
    pub(crate) runs: Mutex<HashMap<Run, Arc<OpenRun>>>,
    pub(crate) objects: quick_cache::sync::Cache<ObjectId, Object, ObjectWeighter>,
    /// At most one for each channel, newest last.
    listings: Mutex<VecDeque<(ChannelName, Arc<Listing>)>>,
    /// The listings that requests are reading or waiting for, by root.
    listing_slots: Mutex<HashMap<TrieLink, Weak<ListingSlot>>>,
}

impl Default for Cache {
    fn default() -> Self {
        Self::new(MAX_OBJECT_BYTES)
    }
}

impl Cache {
    pub(crate) fn new(max_object_bytes: u64) -> Self {
        let estimated_count = max_object_bytes as usize / RECIPE_OVERHEAD_BYTES;
        Self {
            runs: Mutex::default(),
            objects: quick_cache::sync::Cache::with_weighter(
                estimated_count,
                max_object_bytes,
                ObjectWeighter,
            ),
            listings: Mutex::default(),
            listing_slots: Mutex::default(),
        }
    }

    /// Drops the runs that `head` does not name, or all if their buckets exceed the limit.
    pub(crate) fn trim_runs(&self, head: &Head) {
        let is_within_limit = self.count_bucket_bytes() <= MAX_BUCKET_BYTES;
        self.runs.lock().retain(|run, _| {
            is_within_limit && head.indexes.iter().any(|index| index.runs.contains(run))
        });
    }

    pub(crate) fn count_bucket_bytes(&self) -> usize {
        let runs = self.runs.lock();
        runs.values().map(|run| run.get_bucket_bytes()).sum()
    }

    pub(crate) fn count_listing_bytes(&self) -> usize {
        let listings = self.listings.lock();
        listings.iter().map(|(_, listing)| listing.byte_count).sum()
    }

    /// Returns the listing of `root`. Concurrent calls run `read` once, even if its result is too large to keep.
    pub(crate) fn get_or_read_listing<E>(
        &self,
        channel: &ChannelName,
        root: TrieLink,
        read: impl FnOnce() -> Result<Listing, E>,
    ) -> Result<Arc<Listing>, E> {
        let mut slots = self.listing_slots.lock();
        slots.retain(|_, slot| slot.strong_count() > 0);
        let slot = slots.get(&root).and_then(Weak::upgrade).unwrap_or_default();
        slots.insert(root, Arc::downgrade(&slot));
        drop(slots);
        let mut shared = slot.lock();
        if let Some(listing) = shared.clone().or_else(|| self.find_listing(root)) {
            return Ok(listing);
        }
        let listing = shared.insert(Arc::new(read()?)).clone();
        self.insert_listing(channel, listing.clone());
        Ok(listing)
    }

    fn find_listing(&self, root: TrieLink) -> Option<Arc<Listing>> {
        let listings = self.listings.lock();
        let (_, listing) = listings.iter().find(|(_, listing)| listing.root == root)?;
        Some(listing.clone())
    }

    /// Replaces the listing of the previous release of `channel`.
    fn insert_listing(&self, channel: &ChannelName, listing: Arc<Listing>) {
        let mut listings = self.listings.lock();
        listings.retain(|(other_channel, _)| other_channel != channel);
        listings.push_back((channel.clone(), listing));
        let mut count = 0;
        let mut byte_count = 0;
        for (_, listing) in listings.iter().rev() {
            byte_count += listing.byte_count;
            count += usize::from(count < MAX_LISTING_COUNT && byte_count <= MAX_LISTING_BYTES);
        }
        let evicted_count = listings.len() - count;
        listings.drain(..evicted_count);
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::DrawPolicy;
    use hearth_verify::{ClientState, Policy, Query, Verifier};

    use super::*;
    use crate::fixture::{TestLog, create_recipe, get_channel, parse_name};
    use crate::{SearchRequest, Snapshot};

    #[test]
    fn concurrent_searches_read_one_listing() {
        const SEARCH_COUNT: usize = 8;
        let cache = Cache::default();
        let root = TrieLink::Empty;
        let read_count = Mutex::new(0);
        let read = || {
            *read_count.lock() += 1;
            while cache.listing_slots.lock()[&root].strong_count() < SEARCH_COUNT
                && *read_count.lock() == 1
            {
                std::thread::yield_now();
            }
            Ok::<_, ()>(Listing {
                root,
                packages: Vec::new(),
                byte_count: MAX_LISTING_BYTES + 1,
            })
        };
        std::thread::scope(|scope| {
            for _ in 0..SEARCH_COUNT {
                scope.spawn(|| {
                    cache
                        .get_or_read_listing(&get_channel(), root, read)
                        .unwrap()
                });
            }
        });
        assert_eq!(*read_count.lock(), 1);
    }

    #[test]
    fn releases_that_exceed_the_limit_are_evicted_and_give_the_same_answers() {
        const MAX_BYTES: u64 = 64 << 10;
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let cache = Arc::new(Cache::new(MAX_BYTES));
        let names = Vec::from_iter((0..200).map(|index| format!("lib-{index}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let mut recipes = Vec::from_iter(names.iter().map(|name| create_recipe(name, &[])));
        recipes.push(create_recipe("app", &names));
        let request = Verifier::new(
            log.genesis.clone(),
            Policy::get_builtin("default").unwrap(),
            ClientState::default(),
            Query::new(get_channel(), [parse_name("app")]),
        )
        .create_request();
        let search = SearchRequest {
            release_sequence: None,
            platform: hearth_core::Platform::get_host(),
            channel: get_channel(),
            text: String::new(),
        };
        for version in 0..3 {
            for recipe in &mut recipes {
                recipe.version = version.to_string();
            }
            log.publish_release(&recipes);
            let directory = tempfile::tempdir().unwrap();
            log.write_mirror(directory.path());
            let mut snapshot = Snapshot::open(directory.path()).unwrap();
            let expected_bundle = snapshot.assemble_bundle(&request).unwrap();
            snapshot.cache = cache.clone();
            assert!(snapshot.assemble_bundle(&request).unwrap() == expected_bundle);
            let summaries = snapshot.search_packages(&search).unwrap();
            assert_eq!(summaries.len(), recipes.len());
            assert_eq!(summaries[0].version, version.to_string());
            assert!((1..=MAX_BYTES).contains(&cache.objects.weight()));
            assert_eq!(cache.listings.lock().len(), 1);
        }
    }
}
