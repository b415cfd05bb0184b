//! The owner's limits on when a builder takes new runs: `active_hours`, `idle_only` and `max_monthly_bytes`.

use std::fmt;
use std::io;
use std::path::Path;
use std::time::Duration;

use chrono::NaiveTime;
use rustix::process::{Pid, setpriority_process};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Builder;
use crate::monthly_traffic::MonthlyTraffic;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A machine is idle once it has not been busy for this long.
const IDLE_DELAY: Duration = Duration::from_secs(60);
/// A machine is busy while processes of normal priority use more CPUs than this.
const MAX_IDLE_CPU_COUNT: f64 = 0.5;
/// The unit of `/proc/stat`, `USER_HZ`.
const TICKS_PER_SECOND: f64 = 100.0;
const LOWEST_PRIORITY: i32 = 19;
const POWER_SUPPLY_DIRECTORY: &str = "/sys/class/power_supply";

/// A daily interval of local time, without its end. It may cross midnight.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ActiveHours {
    start: NaiveTime,
    end: NaiveTime,
}

impl TryFrom<String> for ActiveHours {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_time = |text: &str| match text.trim() {
            "24:00" => Some(NaiveTime::MIN),
            text => NaiveTime::parse_from_str(text, "%H:%M").ok(),
        };
        let times = text.split_once('-');
        let (start, end) = times
            .and_then(|(start, end)| parse_time(start).zip(parse_time(end)))
            .filter(|(start, end)| start != end)
            .ok_or_else(|| {
                format!("expected two different times of day such as \"22:00-07:30\", not {text:?}")
            })?;
        Ok(Self { start, end })
    }
}

impl fmt::Display for ActiveHours {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [start, end] = [self.start, self.end].map(|time| time.format("%H:%M"));
        write!(formatter, "{start}-{end}")
    }
}

impl From<ActiveHours> for String {
    fn from(hours: ActiveHours) -> Self {
        hours.to_string()
    }
}

impl ActiveHours {
    fn contains(self, time: NaiveTime) -> bool {
        if self.start < self.end {
            (self.start..self.end).contains(&time)
        } else {
            !(self.end..self.start).contains(&time)
        }
    }
}

/// Follows the `user` time of `/proc/stat`. The builder and its builds count as `nice` there.
struct IdleDetector {
    sampled_at: Instant,
    user_ticks: u64,
    busy_at: Instant,
}

impl IdleDetector {
    /// The machine counts as busy at the start.
    fn new(user_ticks: u64, now: Instant) -> Self {
        Self {
            sampled_at: now,
            user_ticks,
            busy_at: now,
        }
    }

    /// Returns whether the machine is idle.
    fn add_sample(&mut self, user_ticks: u64, now: Instant) -> bool {
        let cpu_seconds = user_ticks.saturating_sub(self.user_ticks) as f64 / TICKS_PER_SECOND;
        if cpu_seconds > MAX_IDLE_CPU_COUNT * (now - self.sampled_at).as_secs_f64() {
            self.busy_at = now;
        }
        self.sampled_at = now;
        self.user_ticks = user_ticks;
        now - self.busy_at >= IDLE_DELAY
    }
}

fn read_user_ticks() -> io::Result<u64> {
    let text = fs_err::read_to_string("/proc/stat")?;
    let ticks = text
        .split_whitespace()
        .nth(1)
        .and_then(|word| word.parse().ok());
    ticks.ok_or_else(|| io::Error::other("/proc/stat does not start with the CPUs' user time"))
}

/// The batteries of peripherals have the scope `Device`.
fn is_on_battery(directory: &Path) -> bool {
    fs_err::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .any(|supply| {
            let has_value = |name: &str, value: &str| {
                fs_err::read_to_string(supply.path().join(name))
                    .is_ok_and(|text| text.trim() == value)
            };
            has_value("status", "Discharging") && !has_value("scope", "Device")
        })
}

/// On Linux each thread has its own priority, which the threads and processes that it starts inherit.
fn lower_priority() -> io::Result<()> {
    for entry in fs_err::read_dir("/proc/self/task")? {
        let name = entry?.file_name();
        let thread_id = name
            .to_str()
            .and_then(|name| Pid::from_raw(name.parse().ok()?));
        match setpriority_process(thread_id, LOWEST_PRIORITY) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Applies the limits to `builder` at once, and returns the task that keeps doing so.
pub(crate) fn apply_restrictions(
    builder: Builder,
    active_hours: Option<ActiveHours>,
    is_idle_only: bool,
    monthly_traffic: Option<MonthlyTraffic>,
) -> io::Result<impl Future<Output = ()>> {
    let mut detector = None;
    if is_idle_only {
        lower_priority()?;
        detector = Some(IdleDetector::new(read_user_ticks()?, Instant::now()));
    }
    // Returns whether the traffic is within its limit.
    let mut update_restriction = move |traffic: Option<&MonthlyTraffic>| {
        let traffic_error = traffic.and_then(|traffic| traffic.check_limit().err());
        let is_within_limit = traffic_error.is_none();
        let is_busy = detector.as_mut().is_some_and(|detector| {
            !read_user_ticks().is_ok_and(|ticks| detector.add_sample(ticks, Instant::now()))
        });
        let restriction = match active_hours {
            _ if traffic_error.is_some() => traffic_error,
            Some(hours) if !hours.contains(chrono::Local::now().time()) => {
                Some(format!("the time is outside `active_hours`, {hours}"))
            }
            _ if is_idle_only && is_on_battery(Path::new(POWER_SUPPLY_DIRECTORY)) => {
                Some("`idle_only` is set, and the machine is on battery".to_owned())
            }
            _ => is_busy.then(|| {
                format!("`idle_only` is set, and the machine has not been idle for {IDLE_DELAY:?}")
            }),
        };
        builder.suspension.send_if_modified(|suspension| {
            let is_changed = suspension.restriction != restriction;
            if is_changed {
                tracing::info!(restriction, "changed the restriction on new runs");
                suspension.restriction = restriction;
            }
            is_changed
        });
        is_within_limit
    };
    let mut is_within_limit = update_restriction(monthly_traffic.as_ref());
    Ok(async move {
        if active_hours.is_none() && !is_idle_only && monthly_traffic.is_none() {
            return;
        }
        loop {
            match &monthly_traffic {
                Some(traffic) if is_within_limit => {
                    let _ = tokio::time::timeout(CHECK_INTERVAL, traffic.wait_for_limit()).await;
                }
                _ => tokio::time::sleep(CHECK_INTERVAL).await,
            }
            is_within_limit = update_restriction(monthly_traffic.as_ref());
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_hours_may_cross_midnight() {
        for (text, expected_hours) in [
            ("9:00 - 12:00", &[9, 10, 11][..]),
            ("22:00-01:30", &[0, 1, 22, 23]),
            ("21:30-24:00", &[22, 23]),
        ] {
            let hours = ActiveHours::try_from(text.to_owned()).unwrap();
            let is_active =
                |hour: &u32| hours.contains(NaiveTime::from_hms_opt(*hour, 0, 0).unwrap());
            assert_eq!(Vec::from_iter((0..24).filter(is_active)), expected_hours);
        }
        for text in [
            "",
            "9-17",
            "09:00",
            "09:00-09:00",
            "09:00-25:00",
            "9:00pm-7:00am",
        ] {
            assert!(ActiveHours::try_from(text.to_owned()).is_err(), "{text}");
        }
    }

    #[test]
    fn a_machine_is_idle_a_minute_after_its_last_busy_sample() {
        let start = Instant::now();
        let mut detector = IdleDetector::new(1_000, start);
        let mut user_ticks = 1_000;
        let idle_indexes = (1..=28).filter(|&index| {
            user_ticks += if index == 15 { 300 } else { 200 };
            detector.add_sample(user_ticks, start + CHECK_INTERVAL * index)
        });
        assert_eq!(Vec::from_iter(idle_indexes), [12, 13, 14, 27, 28]);
    }

    #[test]
    fn only_a_discharging_system_battery_counts() {
        let directory = tempfile::tempdir().unwrap();
        for (name, text, expected) in [
            ("mouse/scope", "Device\n", false),
            ("mouse/status", "Discharging\n", false),
            ("BAT0/status", "Charging\n", false),
            ("BAT0/status", "Discharging\n", true),
        ] {
            hearth_io::fs::write_atomic(&directory.path().join(name), text.as_bytes()).unwrap();
            assert_eq!(is_on_battery(directory.path()), expected, "{name}");
        }
    }
}
