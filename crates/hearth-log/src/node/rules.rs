//! The leader starts a later version of the rules once every node of the charter implements it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use hearth_api::fleet::{fetch_listed_nodes, select_rules_version};
use hearth_core::{Charter, LATEST_RULES_VERSION, MIN_APPEND_RULES_VERSION};

use super::Node;
use crate::Operation;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Runs while this replica leads under `charter`. No answer outlasts its round, because a node may be
/// rolled back after it.
pub(super) async fn activate_rules(node: &Arc<Node>, charter: &Charter) {
    // A node need not be able to dial its own URL.
    let mut others = charter.clone();
    others.replicas.retain(|replica| replica.id != node.id);
    // A new leader may not have applied the latest `Rules` leaf yet. Its own is then a duplicate.
    while let active_version = node
        .rules_version
        .load(Acquire)
        .max(MIN_APPEND_RULES_VERSION)
        && active_version < LATEST_RULES_VERSION
    {
        let nodes = fetch_listed_nodes(&node.http, &others, &node.url_overrides).await;
        let (version, blockers) =
            select_rules_version(&nodes, active_version, LATEST_RULES_VERSION);
        *node.rules_blockers.lock() = blockers;
        if version > active_version {
            match node.queue_seeds([Operation::Rules(version)]).await {
                Ok(_) => tracing::info!("started version {version} of the rules"),
                Err(error) => {
                    tracing::debug!(%error, "cannot start version {version} of the rules")
                }
            }
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    node.rules_blockers.lock().clear();
}
