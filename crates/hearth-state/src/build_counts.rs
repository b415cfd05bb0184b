//! How many builds a trust domain has released of each package. The risk of a forgery is a rate
//! over those builds.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{PackageName, Platform, TriePath, TrustDomain, hash_in_domain};
use hearth_store::{Key, Store, StoreError};
use serde::Serialize;

use crate::State;
use crate::release_plan::Member;
use crate::tables::{BuildCountsKey, ReleasedKey};

/// A package is inflated beyond this many builds for each version and rebuild, plus
/// [`TOLERATED_BUILD_COUNT`]. Both leave room for ordinary fixes of a recipe.
const TOLERATED_BUILD_RATIO: u64 = 3;
const TOLERATED_BUILD_COUNT: u64 = 10;

/// Covers every valid release of every channel that is or was in the domain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BuildCounts {
    pub domain: TrustDomain,
    pub package: PackageName,
    pub platform: Platform,
    /// The distinct derivations.
    pub build_count: u64,
    /// The distinct values of the recipe's `version`.
    pub version_count: u64,
    /// The derivations of an already released recipe, which a changed dependency caused.
    pub rebuild_count: u64,
}

impl BuildCounts {
    /// Whether the publishers changed the recipe far more often than its versions and rebuilds explain.
    pub fn is_inflated(&self) -> bool {
        let explained_count = self.version_count + self.rebuild_count;
        self.build_count > TOLERATED_BUILD_RATIO * explained_count + TOLERATED_BUILD_COUNT
    }
}

impl<S: Store> State<S> {
    pub fn get_build_counts(
        &self,
        domain: TrustDomain,
        path: TriePath,
    ) -> Result<Option<BuildCounts>, StoreError> {
        BuildCountsKey(domain, path).read_row(&self.store)
    }

    /// Reads the counts of every package of every domain.
    pub fn list_inflated_packages(&self) -> Result<Vec<BuildCounts>, StoreError> {
        let mut packages = Vec::new();
        for key in BuildCountsKey::list_keys(&self.store)? {
            packages.extend(Some(key.require_row(&self.store)?).filter(BuildCounts::is_inflated));
        }
        Ok(packages)
    }

    /// Counts `member`, whose derivation no earlier release held.
    pub(crate) fn count_build(
        &mut self,
        domain: TrustDomain,
        member: &Member,
    ) -> Result<(), StoreError> {
        let key = BuildCountsKey(domain, member.path);
        let mut counts = match key.read_row(&self.store)? {
            Some(counts) => counts,
            None => {
                let recipe = &self.get_package(&member.derivation.package)?.recipe;
                BuildCounts {
                    domain,
                    package: recipe.name.clone(),
                    platform: recipe.platform.clone(),
                    build_count: 0,
                    version_count: 0,
                    rebuild_count: 0,
                }
            }
        };
        counts.build_count += 1;
        if self.mark_released(member.derivation.recipe.0)? {
            let recipe = &self.get_package(&member.derivation.package)?.recipe;
            let is_new_version =
                self.mark_released(hash_in_domain("version", &(&key, &recipe.version)))?;
            counts.version_count += u64::from(is_new_version);
        } else {
            counts.rebuild_count += 1;
        }
        key.write_row(&mut self.store, &counts);
        Ok(())
    }

    /// Returns whether `hash` is new.
    fn mark_released(&mut self, hash: [u8; 32]) -> Result<bool, StoreError> {
        let is_new = ReleasedKey(hash).read_row(&self.store)?.is_none();
        if is_new {
            ReleasedKey(hash).write_row(&mut self.store, &());
        }
        Ok(is_new)
    }
}
