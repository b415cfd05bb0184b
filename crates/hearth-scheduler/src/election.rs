//! Which node plans. A planner stays while it can reach the log; without one, the first reachable
//! node of the charter takes over. Two planners at once cost repeated runs and nothing else, so no
//! quorum is needed and a single surviving node is enough.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::status::{MAX_STATUS_BYTES, NODE_STATUS_PATH, NodeStatus};
use hearth_io::wire::fetch_bytes;
use hearth_planner::Millis;

use crate::link;
use crate::node::Node;

const PROBE_TIMEOUT: Duration = Duration::from_millis(800);
const STANDBY_INTERVAL: Duration = Duration::from_millis(50);
const PLANNER_INTERVAL: Duration = Duration::from_millis(500);
/// A node that last heard from the log this much earlier than another is cut off from it.
const MAX_LOG_LAG_MS: Millis = 6_000;

/// Returns the index of the node that should plan. `None` in `statuses` is an unreachable node.
///
/// Of two planners, the one with more machines stays. The other was on the smaller side of a
/// partition, where it took most of the fleet for lost and learned that as failures.
fn choose_planner(statuses: &[Option<NodeStatus>]) -> Option<usize> {
    let candidates = (statuses.iter().enumerate()).filter_map(|(index, status)| {
        let status = status.as_ref()?;
        Some((index, status, status.log_silence_ms?))
    });
    let min_silence_ms = candidates.clone().map(|candidate| candidate.2).min()?;
    (candidates.filter(|candidate| candidate.2 - min_silence_ms < MAX_LOG_LAG_MS))
        .max_by_key(|&(index, status, _)| {
            (
                status.is_planner,
                status.online_machine_count,
                Reverse(index),
            )
        })
        .map(|candidate| candidate.0)
}

async fn fetch_status(node: &Node, url: &str) -> Option<NodeStatus> {
    let request = node
        .http
        .get([url, NODE_STATUS_PATH].concat())
        .timeout(PROBE_TIMEOUT);
    serde_json::from_slice(&fetch_bytes(request, MAX_STATUS_BYTES).await.ok()?).ok()
}

pub(crate) async fn choose_role_forever(node: &Node) -> Infallible {
    loop {
        let (schedulers, own_index) = node
            .call(|driver| (driver.schedulers.clone(), driver.node))
            .await;
        let Some(own_index) = own_index.map(usize::from) else {
            tokio::time::sleep(STANDBY_INTERVAL).await;
            continue;
        };
        let urls: Vec<_> = schedulers
            .iter()
            .map(|each| node.config.url_overrides.resolve_url(&each.url))
            .collect();
        let statuses =
            join_all(
                urls.iter()
                    .enumerate()
                    .map(async |(index, url)| match index == own_index {
                        true => Some(node.call(|driver| driver.get_node_status()).await),
                        false => fetch_status(node, url).await,
                    }),
            )
            .await;
        let is_planner = |index: usize| {
            statuses[index]
                .as_ref()
                .is_some_and(|status| status.is_planner)
        };
        match choose_planner(&statuses) {
            Some(index) if index == own_index => {
                if !is_planner(index) {
                    node.try_call(|driver| driver.start_planner()).await;
                }
                tokio::time::sleep(PLANNER_INTERVAL).await;
            }
            index => {
                node.call(|driver| driver.stop_planner()).await;
                if let Some(index) = index.filter(|&index| is_planner(index))
                    && let Err(error) = link::run_session(node, &urls[index]).await
                {
                    tracing::warn!(
                        "the session with the planner at {} ended: {error:#}",
                        urls[index]
                    );
                }
                tokio::time::sleep(STANDBY_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(is_planner: bool, log_silence_ms: Option<u64>) -> Option<NodeStatus> {
        Some(NodeStatus {
            is_planner,
            log_silence_ms,
            ..NodeStatus::default()
        })
    }

    #[test]
    fn the_planner_stays_unless_it_alone_is_cut_off_from_the_log() {
        let choose = |standby_ms, planner_ms| {
            choose_planner(&[
                create_status(false, Some(standby_ms)),
                create_status(true, Some(planner_ms)),
            ])
        };
        assert_eq!(choose(0, 900), Some(1));
        assert_eq!(choose(60_000, 61_000), Some(1));
        assert_eq!(choose(0, 61_000), Some(0));
    }

    #[test]
    fn the_planner_with_more_machines_stays_after_a_partition() {
        let choose = |machine_counts: [u64; 2]| {
            choose_planner(&machine_counts.map(|online_machine_count| {
                Some(NodeStatus {
                    online_machine_count,
                    ..create_status(true, Some(0))?
                })
            }))
        };
        assert_eq!(choose([800, 1_700]), Some(1));
        assert_eq!(choose([800, 800]), Some(0));
    }

    #[test]
    fn the_first_node_that_has_replayed_the_log_takes_over() {
        let (replaying, standby) = (create_status(false, None), create_status(false, Some(0)));
        assert_eq!(
            choose_planner(&[None, replaying.clone(), standby.clone(), standby]),
            Some(2)
        );
        assert_eq!(choose_planner(&[None, replaying]), None);
    }
}
