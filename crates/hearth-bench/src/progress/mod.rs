//! Benchmarks that time small releases on real processes while something else goes wrong.

mod loads;
mod overload;
mod single_faults;

use std::fmt::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::{NODE_STATUS_PATH, NodeStatus, ReleaseQuery, StatusClient};
use hearth_collection::{PublishOptions, Publisher, load_collection};
use hearth_core::{Charter, Release};
use hearth_devnet::{Devnet, Role};
use hearth_io::HttpClient;
pub use overload::OverloadCommand;
pub use single_faults::SingleFaultsCommand;

use crate::network::{CHANNEL, fetch_status};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A release that takes this long has stalled.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
const CHAIN_LENGTH: usize = 3;

/// Publishes an imported source and a chain of packages on top of it.
struct SmallReleases {
    publisher: Publisher,
    directory: tempfile::TempDir,
    version: u32,
}

impl SmallReleases {
    fn new(publisher: Publisher, devnet: &Devnet) -> Result<Self> {
        let directory = tempfile::tempdir_in(&devnet.directory)?;
        Ok(Self {
            publisher,
            directory,
            version: 0,
        })
    }

    /// Returns the seconds until each of `observers` calls a new release installable, or `None`
    /// after [`RELEASE_TIMEOUT`].
    async fn time_release(&mut self, observers: &[StatusClient]) -> Result<Option<f64>> {
        self.version += 1;
        let directory = self.directory.path();
        let version = self.version;
        fs_err::write(directory.join("source"), version.to_string())?;
        let mut text = format!(
            "[[package]]\nname = \"small-0\"\nversion = \"{version}\"\nimport = {{ path = \"source\" }}\n"
        );
        for index in 1..=CHAIN_LENGTH {
            write_package(
                &mut text,
                &format!("small-{index}"),
                Some(format!("small-{}", index - 1)),
                0,
            );
        }
        let started_at = Instant::now();
        let finish_release = async {
            let release = publish_packages(&self.publisher, directory, &text, CHANNEL).await?;
            try_join_all(
                observers
                    .iter()
                    .map(|observer| wait_until_installable(observer, &release)),
            )
            .await
        };
        let result = tokio::time::timeout(RELEASE_TIMEOUT, finish_release).await;
        Ok(result
            .ok()
            .transpose()?
            .map(|_| started_at.elapsed().as_secs_f64()))
    }
}

fn write_package(text: &mut String, name: &str, dependency: Option<String>, cpu_ms: u64) {
    let _ = writeln!(
        text,
        "[[package]]\nname = \"{name}\"\nversion = \"1\"\nbuild_dependencies = {:?}\n\
         synthetic = {{ cpu_ms = {cpu_ms}, output_bytes = 100 }}",
        dependency.as_slice()
    );
}

async fn publish_packages(
    publisher: &Publisher,
    directory: &Path,
    text: &str,
    channel: &str,
) -> Result<Release> {
    fs_err::write(directory.join("packages.toml"), text)?;
    let collection = load_collection(directory, &directory.join(".cache")).await?;
    let options = PublishOptions::new(channel.parse()?);
    Ok(publisher
        .publish_collection(&collection, &options)
        .await?
        .release)
}

fn create_query(release: &Release) -> ReleaseQuery {
    ReleaseQuery {
        sequence: Some(release.sequence),
        ..ReleaseQuery::default()
    }
}

async fn wait_until_installable(observer: &StatusClient, release: &Release) -> Result<()> {
    let query = create_query(release);
    loop {
        if let Ok(Ok(mut logged)) = observer.fetch_logged_status(&release.channel, &query).await
            && logged.has_ended()
        {
            let availability = observer.fetch_availability(&logged, &query).await;
            logged.status.apply_availability(availability.as_ref());
            let progress = logged.status.progress;
            if progress.installable_count == progress.package_count {
                return Ok(());
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns a client that asks only the mirror at `url`.
fn create_observer(http: &HttpClient, genesis: &Charter, url: &str) -> StatusClient {
    let mut charter = genesis.clone();
    charter.services.mirror_urls = vec![url.to_owned()];
    StatusClient::new(http.clone(), genesis, &charter)
}

/// Returns the indexes of the nodes of `role`, with the log's leader or the planner first.
async fn list_nodes(devnet: &Devnet, http: &HttpClient, role: Role) -> Result<Vec<usize>> {
    let is_active = async |index: usize| {
        let url = devnet.nodes[index].url.as_deref().unwrap_or_default();
        match role {
            Role::Log => fetch_status(http, [url, STATUS_PATH].concat(), STATUS_TIMEOUT)
                .await
                .is_some_and(|status: ReplicaStatus| status.role == "leader"),
            Role::Scheduler => fetch_status(http, [url, NODE_STATUS_PATH].concat(), STATUS_TIMEOUT)
                .await
                .is_some_and(|status: NodeStatus| status.is_planner),
            Role::Mirror | Role::Builder => true,
        }
    };
    let mut indexes = devnet.list_indexes(role);
    let rotate_indexes = async {
        while !is_active(indexes[0]).await {
            indexes.rotate_left(1);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(ELECTION_TIMEOUT, rotate_indexes)
        .await
        .with_context(|| {
            format!(
                "no {} node is active after {ELECTION_TIMEOUT:?}",
                role.as_str()
            )
        })?;
    Ok(indexes)
}
