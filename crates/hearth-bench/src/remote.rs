//! Nodes on other machines. The driver writes each node's configuration for the address that it is
//! given, and `hearth-bench node` on that machine downloads it and becomes the node.
//!
//! The driver serves keys to anyone who can reach it, so use a private network.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use axum::routing::get;
use axum::{Json, Router};
use hearth_api::{LogClient, UrlOverrides, format_trust_file};
use hearth_devnet::{Devnet, Role};
use hearth_io::wire::fetch_bytes;
use hearth_io::{CancellationToken, ClientOptions, HttpClient, Listener, build_client};
use serde::{Deserialize, Serialize};

use crate::host::retry_request;
use crate::host::script::MAX_MESSAGE_BYTES;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Other machines")]
pub(crate) struct RemoteOptions {
    /// Where `hearth-bench node log` runs, once for each replica.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires_all = ["scheduler_address", "mirror_address"])]
    log_address: Vec<String>,
    /// Where `hearth-bench node scheduler` runs, once for each scheduler.
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "log_address"
    )]
    scheduler_address: Vec<String>,
    /// Where `hearth-bench node mirror` runs, once for each mirror.
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "log_address"
    )]
    mirror_address: Vec<String>,

    /// The address on which the driver serves builder hosts and nodes.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
}

#[derive(Clone, Serialize, Deserialize)]
struct NodeFiles {
    config: toml::Table,
    trust: String,
    key: Option<String>,
}

fn format_files_path(role: &str, index: usize) -> String {
    format!("/nodes/{role}/{index}")
}

impl RemoteOptions {
    pub(crate) fn has_remote_nodes(&self) -> bool {
        !self.log_address.is_empty()
    }

    fn get_addresses(&self, role: Role) -> &[String] {
        match role {
            Role::Log => &self.log_address,
            Role::Scheduler => &self.scheduler_address,
            Role::Mirror => &self.mirror_address,
            Role::Builder => &[],
        }
    }

    /// Returns the number of addresses for `role`, or `local_count` if the nodes are local.
    pub(crate) fn count_nodes(&self, role: Role, local_count: usize) -> usize {
        if self.has_remote_nodes() {
            self.get_addresses(role).len()
        } else {
            local_count
        }
    }

    /// Starts the nodes of a new `devnet`, or waits until those of `awaited_roles` are healthy at their
    /// remote addresses.
    /// Serves `router` beside the remote nodes' files, and returns its URL.
    pub(crate) async fn start_nodes(
        &self,
        devnet: &mut Devnet,
        http: &HttpClient,
        router: Router,
        awaited_roles: &[Role],
    ) -> Result<String> {
        let router = self.relocate_nodes(devnet, http)?.merge(router);
        let listener = Listener::bind(self.listen, None)?;
        let url = listener.get_url();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        if self.has_remote_nodes() {
            for &role in awaited_roles {
                for index in devnet.list_indexes(role) {
                    devnet.wait_until_healthy(index).await?;
                }
            }
            tracing::info!("the remote nodes are ready");
        } else {
            devnet.start().await.context("cannot start the network")?;
        }
        Ok(url)
    }

    /// Moves the nodes of a network that has not started to their addresses, and returns the
    /// routes that serve their files.
    fn relocate_nodes(&self, devnet: &mut Devnet, http: &HttpClient) -> Result<Router> {
        let mut placements = Vec::new();
        for role in [Role::Log, Role::Scheduler, Role::Mirror] {
            let nodes = devnet
                .list_indexes(role)
                .into_iter()
                .zip(self.get_addresses(role));
            for (index, (node_index, address)) in nodes.enumerate() {
                let port = address
                    .rsplit_once(':')
                    .and_then(|(_, port)| port.parse().ok())
                    .with_context(|| format!("address {address:?} is not HOST:PORT"))?;
                let node = &mut devnet.nodes[node_index];
                let url = format!("http://{address}");
                let listen = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
                node.config
                    .insert("listen".into(), listen.to_string().into());
                node.url = Some(url.clone());
                match role {
                    Role::Log => devnet.genesis.replicas[index].url = url,
                    Role::Scheduler => devnet.genesis.services.schedulers[index].url = url,
                    _ => {
                        node.config.insert("url".into(), url.clone().into());
                        devnet.genesis.services.mirror_urls[index] = url;
                    }
                }
                placements.push((format_files_path(role.as_str(), index), node_index));
            }
        }
        devnet.genesis.validate()?;
        devnet.network = devnet.genesis.compute_network_id();
        devnet.log = LogClient::new(http.clone(), &devnet.genesis, UrlOverrides::default());
        let trust = format_trust_file(&devnet.genesis);
        fs_err::write(devnet.get_trust_path(), &trust)?;
        placements
            .into_iter()
            .try_fold(Router::new(), |router, (path, node_index)| {
                let node = &devnet.nodes[node_index];
                let files = NodeFiles {
                    config: node.config.clone(),
                    trust: trust.clone(),
                    key: hearth_io::fs::ignore_not_found(fs_err::read_to_string(
                        node.get_key_path(),
                    ))?,
                };
                Ok(router.route(&path, get(Json(files))))
            })
    }
}

#[derive(Debug, clap::Args)]
pub struct NodeCommand {
    #[arg(value_parser = ["log", "scheduler", "mirror"])]
    role: String,
    /// The position of this machine in the driver's list of addresses for the role, from 0.
    #[arg(long)]
    index: usize,
    /// The URL of the `hearth-bench run` or `faults` process.
    #[arg(long)]
    driver_url: String,
    /// Holds the node's files. A restart with the same directory keeps its data.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

impl NodeCommand {
    pub fn run(&self) -> Result<ExitCode> {
        let url = self.driver_url.clone() + &format_files_path(&self.role, self.index);
        let http = build_client(&ClientOptions::default())?;
        let request = retry_request(|| fetch_bytes(http.get(&url), MAX_MESSAGE_BYTES));
        let NodeFiles {
            mut config,
            trust,
            key,
        } = serde_json::from_slice(&tokio::runtime::Runtime::new()?.block_on(request)?)?;
        fs_err::create_dir_all(&self.directory)?;
        let directory = fs_err::canonicalize(&self.directory)?;
        let mut set_path = |field: &str, name: &str| {
            config.insert(
                field.to_owned(),
                toml::Value::try_from(directory.join(name))?,
            );
            anyhow::Ok(directory.join(name))
        };
        set_path("data_directory", "data")?;
        fs_err::write(set_path("trust_file", "trust.toml")?, trust)?;
        if let Some(key) = key {
            let path = set_path("key_file", "node.key")?;
            hearth_io::fs::ignore_not_found(fs_err::remove_file(&path))?;
            hearth_io::fs::create_secret_file(&path, key.as_bytes())?;
        }
        let config_path = directory.join("config.toml");
        if self.role == "log" && !config_path.exists() {
            hearth_log::Layout::new(&directory.join("data")).write_founding_marker()?;
        }
        fs_err::write(&config_path, config.to_string())?;
        let arguments = ["hearth", "node", &self.role, "--config"].map(PathBuf::from);
        Ok(hearth::run(arguments.into_iter().chain([config_path])))
    }
}
