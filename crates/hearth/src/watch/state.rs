//! What a watcher has reported and has yet to deliver. It is stored between runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use hearth_core::{ChannelName, PackageName};
use serde::{Deserialize, Serialize};

use super::metrics::ReleaseTimer;

/// A change of a service's health is reported once this many consecutive checks have seen it.
const CONFIRMATION_COUNT: u32 = 3;
/// While this many notifications are undelivered, changes wait, and brief ones go unreported.
const MAX_OUTBOX_LENGTH: usize = 100;
/// The number of events in a notification's text.
const MAX_LINE_COUNT: usize = 20;

/// Something that can fail by itself.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Cause {
    Log,
    Node {
        url: String,
    },
    /// The channel's latest release is invalid.
    Release {
        channel: ChannelName,
    },
    /// No machine can build the rest of that release.
    Builders {
        channel: ChannelName,
    },
    Expiry {
        channel: ChannelName,
    },
    Package {
        channel: ChannelName,
        name: PackageName,
    },
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log => write!(formatter, "the log"),
            Self::Node { url } => write!(formatter, "node {url}"),
            Self::Release { channel } => write!(formatter, "the release of {channel}"),
            Self::Builders { channel } => write!(formatter, "the builders of {channel}"),
            Self::Expiry { channel } => write!(formatter, "the freshness of {channel}"),
            Self::Package { channel, name } => write!(formatter, "package {name} in {channel}"),
        }
    }
}

/// The result of one check: an error describes a failure. A cause whose state is unknown is absent.
pub(crate) type Findings = BTreeMap<Cause, Result<(), String>>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum EventType {
    Failure,
    Recovery,
}

#[derive(Debug, Serialize, Deserialize)]
struct Event {
    event: EventType,
    cause: Cause,
    detail: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Notification {
    /// Counts from 1. A repeated delivery has the same id.
    id: u64,
    /// Unix time in seconds.
    time: u64,
    pub(crate) text: String,
    events: Vec<Event>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct WatchState {
    last_id: u64,
    /// The causes whose latest event is a failure.
    pub(crate) failures: BTreeSet<Cause>,
    pub(crate) outbox: VecDeque<Notification>,
    pub(crate) timers: BTreeMap<ChannelName, ReleaseTimer>,
    /// For each unreported change, the number of consecutive checks that have seen it.
    #[serde(skip)]
    change_counts: BTreeMap<Cause, u32>,
}

impl WatchState {
    /// Queues one notification with the confirmed changes in `findings`, if there are any.
    pub(crate) fn apply_findings(&mut self, findings: Findings, unix_time: u64) {
        let previous_counts = std::mem::take(&mut self.change_counts);
        let mut events = Vec::new();
        for (cause, result) in findings {
            if result.is_err() == self.failures.contains(&cause) {
                continue;
            }
            let count = previous_counts.get(&cause).map_or(1, |count| count + 1);
            // The log's verdicts do not flap.
            let is_confirmed = count >= CONFIRMATION_COUNT
                || !matches!(
                    cause,
                    Cause::Log | Cause::Node { .. } | Cause::Builders { .. }
                );
            if !is_confirmed || self.outbox.len() >= MAX_OUTBOX_LENGTH {
                self.change_counts.insert(cause, count);
                continue;
            }
            let event = if self.failures.remove(&cause) {
                EventType::Recovery
            } else {
                self.failures.insert(cause.clone());
                EventType::Failure
            };
            events.push(Event {
                event,
                cause,
                detail: result.err(),
            });
        }
        if !events.is_empty() {
            self.last_id += 1;
            self.outbox.push_back(Notification {
                id: self.last_id,
                time: unix_time,
                text: format_events(&events),
                events,
            });
        }
    }
}

fn format_events(events: &[Event]) -> String {
    let format_event = |Event { cause, detail, .. }: &Event| match detail {
        Some(detail) => format!("failure: {cause}: {}", detail.replace('\n', " ")),
        None => format!("recovery: {cause}"),
    };
    let mut lines = Vec::from_iter(events.iter().take(MAX_LINE_COUNT).map(format_event));
    if events.len() > MAX_LINE_COUNT {
        lines.push(format!("and {} more", events.len() - MAX_LINE_COUNT));
    }
    hearth_io::hint::escape_control_characters(&lines.join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies one check for each character: `x` fails, `.` is healthy, and `?` is unknown. `|` is a
    /// restart. Returns the text of the notifications, each after the index of its check.
    fn apply_checks(cause: &Cause, checks: &str) -> Vec<String> {
        let mut state = WatchState::default();
        for (index, check) in (0..).zip(checks.chars()) {
            let result = match check {
                'x' => Some(Err("down".to_owned())),
                '.' => Some(Ok(())),
                '|' => {
                    state = serde_json::from_slice(&serde_json::to_vec(&state).unwrap()).unwrap();
                    None
                }
                _ => None,
            };
            let finding = result.map(|result| (cause.clone(), result));
            state.apply_findings(Findings::from_iter(finding), index);
        }
        let format_notification = |each: &Notification| format!("{} {}", each.time, each.text);
        state.outbox.iter().map(format_notification).collect()
    }

    fn create_package_cause() -> Cause {
        Cause::Package {
            channel: "stable".parse().unwrap(),
            name: "zlib".parse().unwrap(),
        }
    }

    #[test]
    fn a_service_is_reported_once_and_only_after_consecutive_checks() {
        assert!(apply_checks(&Cause::Log, "xx.xx?xx.").is_empty());
        assert_eq!(
            apply_checks(&Cause::Log, "xxxx|xxx..x....|..."),
            ["2 failure: the log: down", "13 recovery: the log"]
        );
    }

    #[test]
    fn a_package_is_reported_at_once_and_keeps_its_state_while_unknown() {
        assert_eq!(
            apply_checks(&create_package_cause(), ".x??x|x."),
            [
                "1 failure: package zlib in stable: down",
                "7 recovery: package zlib in stable"
            ]
        );
    }

    #[test]
    fn a_change_waits_for_space_in_the_outbox() {
        let cause = create_package_cause();
        let mut state = WatchState::default();
        let create_findings = |result| Findings::from([(cause.clone(), result)]);
        for _ in 0..MAX_OUTBOX_LENGTH {
            state.apply_findings(create_findings(Ok(())), 0);
            state.apply_findings(create_findings(Err(String::new())), 0);
        }
        assert_eq!(state.outbox.len(), MAX_OUTBOX_LENGTH);
        state.outbox.clear();
        state.apply_findings(create_findings(Err(String::new())), 0);
        assert_eq!(state.outbox[0].events[0].event, EventType::Failure);
    }
}
