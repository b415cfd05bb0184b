//! Divides the disk between the classes of blobs, and the reserve for evidence and tables.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Config;

/// The reserve is this large by default, or one part in the next many of a smaller file system.
const DEFAULT_MIN_FREE_BYTES: u64 = 256 << 20;
const DEFAULT_MIN_FREE_DIVISOR: u64 = 16;
/// Unbound uploads may take one part in this many of the free disk space by default.
const DEFAULT_UNBOUND_DIVISOR: u64 = 4;
/// Variants may take one part in this many of the file system by default.
const DEFAULT_VARIANT_DIVISOR: u64 = 8;
/// The same for bound blobs.
const DEFAULT_BOUND_DIVISOR: u64 = 2;
/// Restored outputs of an earlier sandbox leave one part in this many of the budget for bound
/// blobs free, for new releases.
const HEADROOM_DIVISOR: u64 = 2;
/// Disk space is low while less than one part in this many of that budget is free.
const LOW_SPACE_DIVISOR: u64 = 4;

#[derive(Debug)]
pub(crate) struct Limits {
    /// The default only grows, so a disk that is full for a while deletes no failure log.
    pub(crate) max_unbound_bytes: Arc<AtomicU64>,
    has_default_unbound_limit: bool,
    pub(crate) max_variant_bytes: u64,
    pub(crate) max_bound_bytes: u64,
    pub(crate) min_free_bytes: u64,
    file_system_bytes: u64,
}

impl Limits {
    pub(crate) fn from_config(config: &Config) -> io::Result<Self> {
        let status = rustix::fs::statvfs(&config.data_directory)?;
        let size = status.f_blocks * status.f_frsize;
        Ok(Self {
            max_unbound_bytes: Arc::new(config.max_unbound_bytes.unwrap_or(0).into()),
            has_default_unbound_limit: config.max_unbound_bytes.is_none(),
            max_variant_bytes: config
                .max_variant_bytes
                .unwrap_or(size / DEFAULT_VARIANT_DIVISOR),
            max_bound_bytes: config
                .max_bound_bytes
                .unwrap_or(size / DEFAULT_BOUND_DIVISOR),
            min_free_bytes: config
                .min_free_bytes
                .unwrap_or(DEFAULT_MIN_FREE_BYTES.min(size / DEFAULT_MIN_FREE_DIVISOR)),
            file_system_bytes: size,
        })
    }

    /// Returns the free space that the restoration of an output of an earlier sandbox must leave.
    pub(crate) fn get_headroom_bytes(&self) -> u64 {
        let budget = self
            .max_bound_bytes
            .min(self.file_system_bytes / DEFAULT_BOUND_DIVISOR);
        (budget / HEADROOM_DIVISOR).saturating_add(self.min_free_bytes)
    }

    /// Returns the free space below which a mirror keeps no third copy of an unused output.
    pub(crate) fn get_low_space_bytes(&self) -> u64 {
        let budget = self
            .max_bound_bytes
            .min(self.file_system_bytes / DEFAULT_BOUND_DIVISOR);
        (budget / LOW_SPACE_DIVISOR).max(self.min_free_bytes.saturating_mul(2))
    }

    /// Returns the free space that third copies of unused outputs leave for the next release.
    pub(crate) fn get_release_reserve_bytes(&self) -> u64 {
        self.get_headroom_bytes().max(self.get_low_space_bytes())
    }

    /// Adapts the default of `max_unbound_bytes` to `free_bytes`. Unbound blobs take `used_bytes`.
    pub(super) fn raise_unbound_limit(&self, free_bytes: u64, used_bytes: u64) {
        if self.has_default_unbound_limit {
            let limit = ((free_bytes + used_bytes) / DEFAULT_UNBOUND_DIVISOR).max(used_bytes);
            self.max_unbound_bytes.fetch_max(limit, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_disk_that_was_82_percent_full_has_space_for_its_copies_but_is_not_filled() {
        let limits = Limits {
            max_unbound_bytes: Arc::default(),
            has_default_unbound_limit: true,
            max_variant_bytes: 1600 / DEFAULT_VARIANT_DIVISOR,
            max_bound_bytes: 1600 / DEFAULT_BOUND_DIVISOR,
            min_free_bytes: 1600 / DEFAULT_MIN_FREE_DIVISOR,
            file_system_bytes: 1600,
        };
        let free_bytes = 1600 * 18 / 100;
        let expected = 2 * limits.min_free_bytes..free_bytes;
        assert!(expected.contains(&limits.get_low_space_bytes()));
        assert!(limits.get_release_reserve_bytes() > free_bytes);
    }
}
