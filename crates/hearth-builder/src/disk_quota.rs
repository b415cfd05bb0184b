//! Divides the owner's `max_disk_bytes` among everything that a builder stores.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use hearth_core::BlobRef;
use hearth_transfer::run_blocking;

use crate::disk_space::Evictable;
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
    Ok(Some(InputQuota::new(input_bytes)))
}

/// Unlike `max_cache_bytes`, it also bounds the inputs that runs have pinned.
pub(crate) struct InputQuota {
    max_bytes: u64,
    /// Only its holder waits with pinned inputs, so two runs cannot wait for each other.
    admission_lock: tokio::sync::Mutex<()>,
}

impl InputQuota {
    fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            admission_lock: Default::default(),
        }
    }

    /// Pins `blobs` once they fit beside the inputs of earlier runs.
    pub(crate) async fn reserve_inputs(
        &self,
        cache: &Arc<InputCache>,
        mut blobs: Vec<BlobRef>,
    ) -> Result<Vec<Arc<CachedInput>>, RunError> {
        blobs.sort_unstable();
        blobs.dedup();
        let max_bytes = self.max_bytes;
        let needed_bytes = blobs
            .iter()
            .fold(0, |sum, blob| blob.size.saturating_add(sum));
        if needed_bytes > max_bytes {
            return Err(RunError::LimitExceeded(format!(
                "the inputs have {}, and `max_disk_bytes` leaves them {}",
                ByteSize(needed_bytes).display().si(),
                ByteSize(max_bytes).display().si()
            )));
        }
        let _guard = self.admission_lock.lock().await;
        let pins = cache.pin_inputs(&blobs);
        while cache.get_total_size() > max_bytes {
            let cache = cache.clone();
            if !run_blocking(move || cache.shrink_cache(&|_| max_bytes)).await? {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
        Ok(pins)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn run_waits_until_its_inputs_fit_and_fails_if_they_never_can() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let cache = InputCache::open(path.join("inputs"), path.to_owned(), None).unwrap();
        let cache = Arc::new(cache);
        let quota = InputQuota::new(100);
        let reserve_inputs = |sizes: &[u64]| {
            let create_blob = |&size: &u64| BlobRef {
                size,
                ..BlobRef::from_nar(&size.to_le_bytes())
            };
            quota.reserve_inputs(&cache, sizes.iter().map(create_blob).collect())
        };
        let result = reserve_inputs(&[50, 51]).await;
        assert!(matches!(result, Err(RunError::LimitExceeded(_))));
        let first_pins = reserve_inputs(&[50, 30]).await.unwrap();
        drop(reserve_inputs(&[50, 50, 20]).await.unwrap());
        let mut second = Box::pin(reserve_inputs(&[50, 40]));
        let wait = tokio::time::timeout(3 * RETRY_INTERVAL, &mut second);
        assert!(wait.await.is_err());
        drop(first_pins);
        let _second_pins = second.await.unwrap();
        assert_eq!(cache.get_total_size(), 90);
    }
}
