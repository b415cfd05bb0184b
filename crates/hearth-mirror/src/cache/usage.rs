//! The traffic of each day, which a monthly limit applies to. It survives a restart.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_io::wire::encode;
use parking_lot::{Mutex, MutexGuard};

/// The limit applies to any this many consecutive days, and so to a month that starts on any day.
pub const LIMITED_DAY_COUNT: u64 = 32;
const MAX_STORED_DAY_COUNT: usize = 1024;

/// Days count from the Unix epoch.
pub fn get_current_day() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_secs() / 86_400
}

/// The bytes that were sent and received, by day.
#[derive(Debug, Default)]
pub struct Usage {
    daily_bytes: BTreeMap<u64, u64>,
    is_saved: bool,
}

impl Usage {
    /// Adds `byte_count` to `day`, and returns the total of the month that ends then.
    pub fn add_bytes(&mut self, day: u64, byte_count: u64) -> u64 {
        if byte_count > 0 {
            *self.daily_bytes.entry(day).or_default() += byte_count;
            self.is_saved = false;
        }
        // The clock may be wrong, so no day is deleted for its age alone.
        if self.daily_bytes.len() > MAX_STORED_DAY_COUNT
            && let Some(&oldest) = self
                .daily_bytes
                .keys()
                .find(|other| other.abs_diff(day) >= LIMITED_DAY_COUNT)
        {
            self.daily_bytes.remove(&oldest);
        }
        let days = day.saturating_sub(LIMITED_DAY_COUNT - 1)..day + LIMITED_DAY_COUNT;
        self.daily_bytes.range(days).map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn refund_bytes(&mut self, day: u64, byte_count: u64) {
        if let Some(bytes) = self.daily_bytes.get_mut(&day) {
            *bytes = bytes.saturating_sub(byte_count);
            self.is_saved = false;
        }
    }
}

pub struct UsageFile {
    usage: Mutex<Usage>,
    path: PathBuf,
}

impl UsageFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let parse_usage = |bytes: Vec<u8>| {
            borsh::from_slice(&bytes).map_err(|error| {
                io::Error::other(format!("cannot parse {}: {error}", path.display()))
            })
        };
        let daily_bytes = ignore_not_found(fs_err::read(&path))?.map(parse_usage);
        let usage = Usage {
            daily_bytes: daily_bytes.transpose()?.unwrap_or_default(),
            is_saved: true,
        };
        Ok(Self {
            usage: usage.into(),
            path,
        })
    }

    pub fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock()
    }

    /// Writes the usage if it has changed. This blocks.
    pub fn save_usage(&self) -> io::Result<()> {
        let mut usage = self.usage.lock();
        if std::mem::replace(&mut usage.is_saved, true) {
            return Ok(());
        }
        let bytes = encode(&usage.daily_bytes);
        drop(usage);
        write_durable(&self.path, &bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_expires_after_a_month() {
        let mut usage = Usage::default();
        assert_eq!(usage.add_bytes(100, 7), 7);
        assert_eq!(usage.add_bytes(131, 2), 9);
        assert_eq!(usage.add_bytes(132, 0), 2);
    }

    #[test]
    fn a_wrong_clock_erases_no_usage() {
        let mut usage = Usage::default();
        usage.add_bytes(100, 7);
        for wrong_day in [0, 40, 160] {
            usage.add_bytes(wrong_day, 1);
            assert_eq!(usage.add_bytes(101, 0), 7);
        }
    }
}
