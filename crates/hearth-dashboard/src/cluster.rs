//! Polls the health of every node in the charter.

use std::time::Duration;

use futures::future::join_all;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::{NODE_STATUS_PATH, NodeStatus};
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
}

pub(crate) async fn poll_nodes(dashboard: &Dashboard) {
    loop {
        let charter =
            hearth_core::Charter::clone(dashboard.model.read().state.get_registry().get_charter());
        let nodes = (charter
            .replicas
            .into_iter()
            .map(|replica| (Role::Log, replica.url)))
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
            let detail = describe_node(&dashboard.http, role, &url).await;
            NodeHealth {
                role,
                url,
                detail: detail.map_err(|error| error.root_cause().to_string()),
            }
        });
        let nodes = join_all(checks).await;
        *dashboard.nodes.write() = nodes;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn describe_node(http: &reqwest::Client, role: Role, url: &str) -> anyhow::Result<String> {
    let fetch_path = |path| {
        fetch_bytes(
            http.get(format!("{url}{path}")).timeout(POLL_INTERVAL),
            MAX_RESPONSE_BYTES,
        )
    };
    fetch_path("/health").await?;
    Ok(match role {
        Role::Log => {
            let status: ReplicaStatus = serde_json::from_slice(&fetch_path(STATUS_PATH).await?)?;
            format!("{}, {} entries", status.role, status.log_size)
        }
        Role::Scheduler => {
            match serde_json::from_slice::<NodeStatus>(&fetch_path(NODE_STATUS_PATH).await?)? {
                status if status.is_planner => format!(
                    "planner; {} operators and {} machines online; {} runs in progress, {} queued",
                    status.online_operator_count,
                    status.online_machine_count,
                    status.running_run_count,
                    status.queued_run_count
                ),
                _ => "dispatcher and standby planner".to_owned(),
            }
        }
        Role::Mirror => String::new(),
    })
}
