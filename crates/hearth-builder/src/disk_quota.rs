//! Divides the owner's `max_disk_bytes` among everything that a builder stores.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytesize::ByteSize;
use hearth_core::{BlobRef, hash_in_domain};
use hearth_executor::DerivedCache;
use hearth_transfer::run_blocking;
use parking_lot::Mutex;

use crate::disk_space::Evictable;
use crate::executor::DERIVED_SPACE_DIVISOR;
use crate::{CachedInput, Config, InputCache, RunError};

/// The shares of `max_disk_bytes`. The derived trees take a quarter of the inputs' share in addition,
/// and the remaining 5% is for records and the file system's overhead.
const BUILD_PERCENT: u64 = 40;
const INPUT_PERCENT: u64 = 40;
const OUTPUT_PERCENT: u64 = 5;
/// With `serve_cache`, these replace [`INPUT_PERCENT`].
const SERVING_INPUT_PERCENT: u64 = 24;
const SERVED_PERCENT: u64 = 20;
/// A smaller quota leaves a slot no room for any build.
const MIN_BYTES_PER_SLOT: u64 = 100_000_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_OVERSIZED_GRANT_COUNT: usize = 1_024;

/// Lowers each size limit of `config` to its share of `max_disk_bytes`. Returns the inputs' quota.
pub(crate) fn apply_disk_quota(config: &mut Config) -> anyhow::Result<Option<InputQuota>> {
    let Some(total_bytes) = config.max_disk_bytes else {
        return Ok(None);
    };
    let slot_count = u64::from(config.slot_count.get());
    anyhow::ensure!(
        total_bytes / slot_count >= MIN_BYTES_PER_SLOT,
        "`max_disk_bytes` is {}: expected at least {} for each of the {slot_count} slots",
        ByteSize(total_bytes).display().si(),
        ByteSize(MIN_BYTES_PER_SLOT).display().si()
    );
    let compute_share = |percent| total_bytes / 100 * percent;
    let mut input_bytes = compute_share(INPUT_PERCENT);
    if let Some(cache) = &mut config.serve_cache {
        input_bytes = compute_share(SERVING_INPUT_PERCENT);
        cache.max_bytes = cache.max_bytes.min(compute_share(SERVED_PERCENT));
    }
    let limits = &mut config.limits;
    limits.disk_bytes = limits
        .disk_bytes
        .min(compute_share(BUILD_PERCENT) / slot_count);
    config.max_cache_bytes = Some(input_bytes.min(config.max_cache_bytes.unwrap_or(u64::MAX)));
    config.max_output_bytes = config.max_output_bytes.min(compute_share(OUTPUT_PERCENT));
    tracing::info!(
        build_bytes = config.limits.disk_bytes,
        input_bytes,
        "divided `max_disk_bytes`"
    );
    Ok(Some(InputQuota {
        max_root_bytes: input_bytes / DERIVED_SPACE_DIVISOR + compute_share(BUILD_PERCENT),
        ..InputQuota::new(input_bytes)
    }))
}

/// One run's part of the [`InputQuota`].
pub(crate) struct QuotaGrant {
    /// Identifies the set of `inputs`.
    key: [u8; 32],
    inputs: Vec<Arc<CachedInput>>,
}

/// A run whose inputs do not fit yet. It pins nothing.
struct Waiter {
    /// Sorted and distinct.
    blobs: Vec<BlobRef>,
    earlier_grants: Vec<Weak<QuotaGrant>>,
}

impl Waiter {
    /// Later runs overtake it until the grants that preceded it have ended. From then on, only those
    /// that need no other input do, so it waits for at most two generations of runs.
    fn yields_to(&self, other: &Self) -> bool {
        let is_shared = |blob| self.blobs.binary_search(blob).is_ok();
        self.earlier_grants.iter().any(is_alive) || other.blobs.iter().all(is_shared)
    }
}

fn is_alive<T>(reference: &Weak<T>) -> bool {
    reference.strong_count() > 0
}

#[derive(Default)]
struct QuotaState {
    grants: Vec<Weak<QuotaGrant>>,
    /// The earliest first.
    waiters: Vec<Weak<Waiter>>,
    /// The keys and the measured sizes of the latest grants that exceeded the quota. A retry of such a
    /// run downloads nothing.
    oversized_grants: VecDeque<([u8; 32], u64)>,
}

/// Unlike `max_cache_bytes`, it also bounds the inputs that runs have pinned.
pub(crate) struct InputQuota {
    max_bytes: u64,
    /// One build's root layers may take the shares of the derived trees and of all builds.
    pub(crate) max_root_bytes: u64,
    state: Mutex<QuotaState>,
}

impl InputQuota {
    pub(crate) fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            max_root_bytes: u64::MAX,
            state: Mutex::default(),
        }
    }

    fn check_size(&self, input_bytes: u64) -> Result<(), RunError> {
        if input_bytes > self.max_bytes {
            return Err(RunError::QuotaExceeded(format!(
                "the inputs have {}, and `max_disk_bytes` leaves them {}",
                ByteSize(input_bytes).display().si(),
                ByteSize(self.max_bytes).display().si()
            )));
        }
        Ok(())
    }

    /// Pins `blobs` once they fit beside the inputs of other runs.
    pub(crate) async fn reserve_inputs(
        &self,
        cache: &Arc<InputCache>,
        mut blobs: Vec<BlobRef>,
    ) -> Result<Arc<QuotaGrant>, RunError> {
        blobs.sort_unstable();
        blobs.dedup();
        let key = hash_in_domain("input-quota", &blobs);
        let waiter = {
            let mut state = self.state.lock();
            state.grants.retain(is_alive);
            state.waiters.retain(is_alive);
            let waiter = Arc::new(Waiter {
                blobs,
                earlier_grants: state.grants.clone(),
            });
            state.waiters.push(Arc::downgrade(&waiter));
            waiter
        };
        let grant = loop {
            if let Some(grant) = self.try_grant(cache, &waiter, key)? {
                break grant;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        drop(waiter);
        if cache.get_total_size() > self.max_bytes {
            let cache = cache.clone();
            let max_bytes = self.max_bytes;
            run_blocking(move || cache.shrink_cache(&|_| max_bytes)).await?;
        }
        Ok(grant)
    }

    fn try_grant(
        &self,
        cache: &InputCache,
        waiter: &Arc<Waiter>,
        key: [u8; 32],
    ) -> Result<Option<Arc<QuotaGrant>>, RunError> {
        let mut state = self.state.lock();
        let (own_bytes, other_bytes) = cache.compute_pinned_sizes(&waiter.blobs);
        let oversized = state.oversized_grants.iter().find(|grant| grant.0 == key);
        self.check_size(oversized.map_or(own_bytes, |grant| grant.1))?;
        let is_next = state
            .waiters
            .iter()
            .filter_map(Weak::upgrade)
            .take_while(|other| !Arc::ptr_eq(other, waiter))
            .all(|other| other.yields_to(waiter));
        if !is_next || (own_bytes > 0 && other_bytes > self.max_bytes - own_bytes) {
            return Ok(None);
        }
        let inputs = cache.pin_inputs(&waiter.blobs);
        let grant = Arc::new(QuotaGrant { key, inputs });
        state.grants.push(Arc::downgrade(&grant));
        Ok(Some(grant))
    }

    /// Counts the fetched inputs by their disk blocks. Fails if those of `grant` exceed the quota.
    pub(crate) async fn measure_inputs(
        &self,
        cache: &Arc<InputCache>,
        grant: &QuotaGrant,
    ) -> Result<(), RunError> {
        let measured_cache = cache.clone();
        run_blocking(move || measured_cache.measure_trees(|input| !input.is_missing())).await;
        let input_bytes = grant.inputs.iter().map(|input| input.get_size()).sum();
        self.check_size(input_bytes).inspect_err(|_| {
            let grants = &mut self.state.lock().oversized_grants;
            grants.truncate(MAX_OVERSIZED_GRANT_COUNT - 1);
            grants.push_front((grant.key, input_bytes));
        })
    }

    /// Evicts the unused derived trees beyond their own share. They count by their archives' sizes, so they
    /// may take far more blocks than the inputs leave. It blocks.
    pub(crate) fn evict_unused_trees(&self, derived: &DerivedCache) -> std::io::Result<()> {
        derived
            .evict_entries(|_| self.max_bytes / DERIVED_SPACE_DIVISOR)
            .map(drop)
    }

    /// Evicts unused entries until both caches fit their shares with `needed_bytes` to spare. The derived
    /// trees may use what the inputs leave of theirs, and pinned ones displace unused inputs. It blocks.
    pub(crate) fn free_space(
        &self,
        inputs: &InputCache,
        derived: &DerivedCache,
        needed_bytes: u64,
    ) -> std::io::Result<()> {
        let derived_share = self.max_bytes / DERIVED_SPACE_DIVISOR;
        // Returns the size of the derived trees beyond their own share.
        let shrink_derived = |needed_bytes: u64| -> std::io::Result<u64> {
            let used_bytes = inputs.get_total_size().saturating_add(needed_bytes);
            let max_bytes = derived_share + self.max_bytes.saturating_sub(used_bytes);
            let (_, derived_bytes) = derived.evict_entries(|_| max_bytes)?;
            Ok(derived_bytes.saturating_sub(derived_share))
        };
        inputs.evict_inputs()?;
        let excess_bytes = shrink_derived(0)?;
        let max_input_bytes = self
            .max_bytes
            .saturating_sub(needed_bytes.saturating_add(excess_bytes));
        if inputs.get_total_size() > max_input_bytes {
            inputs.shrink_cache(&|_| max_input_bytes)?;
        }
        if needed_bytes > 0 && excess_bytes > 0 {
            shrink_derived(needed_bytes)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_cache(path: &std::path::Path) -> Arc<InputCache> {
        Arc::new(InputCache::open(path.join("inputs"), path.to_owned(), None).unwrap())
    }

    fn create_blobs(sizes: &[u64]) -> Vec<BlobRef> {
        let create_blob = |&size: &u64| BlobRef {
            size,
            ..BlobRef::from_nar(&size.to_le_bytes())
        };
        sizes.iter().map(create_blob).collect()
    }

    async fn is_pending(future: impl Future) -> bool {
        let wait = tokio::time::timeout(3 * RETRY_INTERVAL, future);
        wait.await.is_err()
    }

    #[tokio::test(start_paused = true)]
    async fn run_waits_until_its_inputs_fit_and_fails_if_they_never_can() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        let quota = InputQuota::new(100);
        let reserve_inputs = |sizes: &[u64]| quota.reserve_inputs(&cache, create_blobs(sizes));
        let result = reserve_inputs(&[50, 51]).await;
        assert!(matches!(result, Err(RunError::QuotaExceeded(_))));
        let first_pins = reserve_inputs(&[50, 30]).await.unwrap();
        drop(reserve_inputs(&[50, 50, 20]).await.unwrap());
        let mut second = Box::pin(reserve_inputs(&[50, 40]));
        assert!(is_pending(&mut second).await);
        drop(first_pins);
        let _second_pins = second.await.unwrap();
        assert_eq!(cache.get_total_size(), 90);
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_is_overtaken_by_runs_that_fit_but_does_not_starve() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        let quota = InputQuota::new(100);
        let reserve_inputs = |sizes: &[u64]| quota.reserve_inputs(&cache, create_blobs(sizes));
        let first = reserve_inputs(&[60]).await.unwrap();
        let mut large = Box::pin(reserve_inputs(&[90]));
        assert!(is_pending(&mut large).await);
        let overtaking = tokio::time::timeout(RETRY_INTERVAL, reserve_inputs(&[20])).await;
        assert!(matches!(overtaking, Ok(Ok(_))));
        drop(first);
        let mut late = Box::pin(reserve_inputs(&[21]));
        assert!(is_pending(&mut late).await && is_pending(&mut large).await);
        assert!(!is_pending(reserve_inputs(&[])).await);
        drop(overtaking);
        drop(large.await.unwrap());
        late.await.unwrap();
    }

    #[tokio::test]
    async fn stored_tree_counts_by_its_disk_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path());
        let quota = InputQuota::new(100_000);
        let blobs = create_blobs(&[50_000]);
        let grant = quota.reserve_inputs(&cache, blobs.clone()).await.unwrap();
        let tree = grant.inputs[0].get_path();
        fs_err::create_dir(&tree).unwrap();
        for index in 0..100 {
            fs_err::write(tree.join(index.to_string()), [1; 3_000]).unwrap();
        }
        cache.restore_inputs(vec![(blobs[0], None)]);
        assert!(quota.measure_inputs(&cache, &grant).await.is_err());
        drop(grant);
        let path = directory.path();
        let derived = DerivedCache::open(path.join("derived"), path.to_owned(), 0).unwrap();
        quota.free_space(&cache, &derived, 0).unwrap();
        assert!(!tree.exists());
        assert!(quota.reserve_inputs(&cache, blobs).await.is_err());
    }
}
