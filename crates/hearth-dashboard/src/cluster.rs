//! Polls the health of every node in the charter.

use std::time::Duration;

use futures::future::join_all;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::{NODE_STATUS_PATH, NodeStatus};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_bytes;

use crate::server::Dashboard;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 64 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Log,
    Scheduler,
    Mirror,
}

#[derive(Debug, Clone)]
pub(crate) struct NodeHealth {
    pub(crate) role: Role,
    pub(crate) url: String,
    /// What a healthy node reports, or why the node is not healthy.
    pub(crate) detail: Result<String, String>,
    /// Only the planner reports it.
    pub(crate) online_operator_count: Option<u64>,
}

pub(crate) async fn poll_nodes(dashboard: &Dashboard) -> std::convert::Infallible {
    loop {
        let charter = std::sync::Arc::unwrap_or_clone(dashboard.get_charter());
        let nodes = charter
            .replicas
            .into_iter()
            .map(|replica| (Role::Log, replica.url))
            .chain(
                charter
                    .services
                    .schedulers
                    .into_iter()
                    .map(|node| (Role::Scheduler, node.url)),
            )
            .chain(
                charter
                    .services
                    .mirror_urls
                    .into_iter()
                    .map(|url| (Role::Mirror, url)),
            );
        let checks = nodes.map(|(role, url)| async move {
            // A planner without a mirror is unhealthy, and still knows who is online.
            let (health, result) = tokio::join!(
                fetch_path(&dashboard.http, &url, "/health"),
                describe_node(&dashboard.http, role, &url)
            );
            NodeHealth {
                role,
                url,
                online_operator_count: result.as_ref().ok().and_then(|(_, count)| *count),
                detail: health
                    .and(result)
                    .map(|(detail, _)| detail)
                    .map_err(|error| error.root_cause().to_string()),
            }
        });
        let nodes = join_all(Vec::from_iter(checks)).await;
        *dashboard.nodes.write() = nodes;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn fetch_path(http: &HttpClient, url: &str, path: &str) -> anyhow::Result<Vec<u8>> {
    let request = http.get(format!("{url}{path}")).timeout(POLL_INTERVAL);
    Ok(fetch_bytes(request, MAX_RESPONSE_BYTES).await?.into())
}

/// Also returns the number of online operators, if the node is the planner.
async fn describe_node(
    http: &HttpClient,
    role: Role,
    url: &str,
) -> anyhow::Result<(String, Option<u64>)> {
    Ok(match role {
        Role::Log => {
            let status: ReplicaStatus =
                serde_json::from_slice(&fetch_path(http, url, STATUS_PATH).await?)?;
            (
                format!("{}, {} entries", status.role, status.log_size),
                None,
            )
        }
        Role::Scheduler => {
            match serde_json::from_slice::<NodeStatus>(
                &fetch_path(http, url, NODE_STATUS_PATH).await?,
            )? {
                status if status.is_planner => (
                    format!(
                        "planner; {} operators and {} machines online; {} runs in progress, {} queued",
                        status.online_operator_count,
                        status.online_machine_count,
                        status.running_run_count,
                        status.queued_run_count
                    ),
                    Some(status.online_operator_count),
                ),
                _ => ("dispatcher and standby planner".to_owned(), None),
            }
        }
        Role::Mirror => (String::new(), None),
    })
}
