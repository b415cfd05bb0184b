//! Packages and trie nodes by id.

use std::cell::Cell;
use std::sync::Arc;

use hearth_core::{Object, ObjectId, ObjectSource, Package, TrieLink};
use hearth_store::{Key, Store, StoreError};
use quick_cache::sync::Cache;

use crate::State;
use crate::tables::ObjectKey;

const PACKAGE_CACHE_BYTES: u64 = 64 << 20;
/// The memory of a decoded package beyond its encoding: once, and for each dependency.
const PACKAGE_OVERHEAD_BYTES: usize = 1024;
const DEPENDENCY_OVERHEAD_BYTES: usize = 96;

pub(crate) type PackageCache = Cache<ObjectId, Arc<Package>, PackageWeighter>;

#[derive(Clone)]
pub(crate) struct PackageWeighter;

impl quick_cache::Weighter<ObjectId, Arc<Package>> for PackageWeighter {
    fn weight(&self, _: &ObjectId, package: &Arc<Package>) -> u64 {
        let dependency_bytes = package.recipe.dependencies.len() * DEPENDENCY_OVERHEAD_BYTES;
        (borsh::object_length(package).unwrap_or(0) + PACKAGE_OVERHEAD_BYTES + dependency_bytes)
            as u64
    }
}

pub(crate) fn create_package_cache() -> PackageCache {
    let package_count = PACKAGE_CACHE_BYTES as usize / PACKAGE_OVERHEAD_BYTES;
    Cache::with_weighter(package_count, PACKAGE_CACHE_BYTES, PackageWeighter)
}

/// Keeps the storage failure that an [`ObjectSource`] can only report as a missing object.
pub(crate) struct ObjectReader<'a, S> {
    state: &'a State<S>,
    error: Cell<Option<StoreError>>,
}

impl<S: Store> ObjectSource for ObjectReader<'_, S> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        let row = self.state.get_object(id);
        Some(row.map_err(|error| self.error.set(Some(error))).ok()??.1)
    }
}

impl<S: Store> State<S> {
    /// Returns a package or a trie node, with the index of the last leaf that holds it.
    pub fn get_object(&self, id: &ObjectId) -> Result<Option<(u64, Object)>, StoreError> {
        let row = ObjectKey(*id).read_row(&self.store)?;
        Ok(row.map(|(leaf_index, _, object)| (leaf_index, object)))
    }

    pub(crate) fn store_object(&mut self, object: &Object) -> Result<(), StoreError> {
        let package_count = match object {
            Object::Package(_) => 1,
            Object::Node(node) => {
                let [left, right] = node.children;
                self.count_packages(left)?
                    .saturating_add(self.count_packages(right)?)
            }
        };
        let row = (self.get_size(), package_count, object.clone());
        ObjectKey(object.compute_id()).write_row(&mut self.store, &row);
        Ok(())
    }

    /// Returns the number of packages under `link`, without visiting them.
    pub(crate) fn count_packages(&self, link: TrieLink) -> Result<u32, StoreError> {
        Ok(match link {
            TrieLink::Empty => 0,
            TrieLink::Package(_) => 1,
            TrieLink::Node(id) => ObjectKey(id)
                .read_row(&self.store)?
                .map_or(0, |(_, count, _)| count),
        })
    }

    /// Returns a package that a row of the state names.
    pub fn get_package(&self, id: &ObjectId) -> Result<Arc<Package>, StoreError> {
        self.packages
            .get_or_insert_with(id, || match self.get_object(id)? {
                Some((_, Object::Package(package))) => Ok(package),
                _ => Err(StoreError::Corrupt(format!("package {id} is missing"))),
            })
    }

    pub(crate) fn read_trie<T>(
        &self,
        read: impl FnOnce(&ObjectReader<'_, S>) -> T,
    ) -> Result<T, StoreError> {
        let reader = ObjectReader {
            state: self,
            error: Cell::new(None),
        };
        let result = read(&reader);
        reader.error.into_inner().map_or(Ok(result), Err)
    }
}
