//! Creates a network's genesis charter, its trust file and a directory for each node.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use hearth_api::{format_trust_file, parse_node_url};
use hearth_core::{
    ChannelName, Charter, DrawPolicy, NetworkId, PublicKey, Quorum, Replica, Scheduler, SecretKey,
    Services,
};
use hearth_io::hint::add_hint;
use serde::Serialize;

use super::NodeDirectory;
use super::node_directory::{TRUST_FILE_NAME, ensure_key_file};

/// Fewer founders become a minority when the log grows to five. Restored from early backups, they
/// would know no other replica and continue a log of their own.
const MIN_REPLICA_COUNT: usize = 3;

/// `NAME` or `NAME=KEY`: a node's URL or a channel's name, and the public key of its holder.
/// Without the key, the founder generates one and hands it over.
#[derive(Debug, Clone)]
pub(crate) struct NodeRequest {
    pub name: String,
    pub key: Option<String>,
}

impl FromStr for NodeRequest {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, key) = text
            .split_once('=')
            .map_or((text, None), |(name, key)| (name, Some(key)));
        Ok(Self {
            name: name.trim().trim_end_matches('/').to_owned(),
            key: key.map(str::to_owned),
        })
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Founding {
    pub origin: String,
    /// One key is generated if this is empty.
    pub curators: Vec<PublicKey>,
    /// A majority of the curators by default.
    pub curator_threshold: Option<u32>,
    pub channels: Vec<NodeRequest>,
    pub replicas: Vec<NodeRequest>,
    pub schedulers: Vec<NodeRequest>,
    pub mirror_urls: Vec<String>,
    pub target_policy: DrawPolicy,
}

#[derive(Debug, Serialize)]
pub(crate) struct FoundingReport {
    pub network: NetworkId,
    pub trust_file: PathBuf,
    /// Generated curator and publisher keys.
    pub key_files: Vec<PathBuf>,
    /// Each node's directory, by URL.
    pub node_directories: BTreeMap<String, PathBuf>,
}

/// Returns the three public keys that a replica derives from `key`, joined by colons.
pub(crate) fn format_replica_keys(key: &SecretKey) -> String {
    let replica = hearth_log::describe_replica(0, String::new(), key);
    format!(
        "{}:{}:{}",
        replica.key, replica.cosigner_key, replica.vrf_key
    )
}

/// Inverts [`format_replica_keys`].
pub(crate) fn parse_replica(id: u64, url: &str, keys: &str) -> anyhow::Result<Replica> {
    parse_node_url(url).map_err(anyhow::Error::msg)?;
    let [key, cosigner_key, vrf_key] = keys.split(':').collect::<Vec<_>>()[..] else {
        let error = anyhow::anyhow!("replica {url} needs three keys joined by colons");
        return Err(add_hint(
            error,
            "`hearth key show --replica FILE` prints them",
        ));
    };
    Ok(Replica {
        id,
        url: url.to_owned(),
        key: key.parse()?,
        cosigner_key: cosigner_key.parse()?,
        vrf_key: vrf_key.parse()?,
    })
}

impl Founding {
    /// Writes everything under `directory`. The trust file comes last, and a repeated call after an
    /// error reuses the keys that it generated.
    pub(crate) fn create_network(&self, directory: &Path) -> anyhow::Result<FoundingReport> {
        let trust_file = directory.join(TRUST_FILE_NAME);
        if trust_file.exists() {
            let error = anyhow::anyhow!("{} already exists", trust_file.display());
            return Err(add_hint(error, "choose another directory"));
        }
        if self.replicas.len() < MIN_REPLICA_COUNT {
            let error = anyhow::anyhow!(
                "a network needs at least {MIN_REPLICA_COUNT} log replicas, not {}",
                self.replicas.len()
            );
            return Err(add_hint(error, "repeat --log for each replica"));
        }
        let mut key_files = Vec::new();
        let mut ensure_key = |name: &str| -> anyhow::Result<PublicKey> {
            let path = directory.join(format!("keys/{name}.key"));
            let key = ensure_key_file(&path)?.public_key();
            if !key_files.contains(&path) {
                key_files.push(path);
            }
            Ok(key)
        };
        let mut curators = BTreeSet::from_iter(self.curators.iter().copied());
        if curators.is_empty() {
            curators.insert(ensure_key("curator")?);
        }
        let mut channels = BTreeMap::<ChannelName, BTreeSet<_>>::new();
        for channel in &self.channels {
            let key = match &channel.key {
                Some(key) => key.parse()?,
                None => ensure_key("publisher")?,
            };
            channels
                .entry(channel.name.parse()?)
                .or_default()
                .insert(key);
        }
        let mut nodes = BTreeMap::new();
        let (replicas, services) = self.describe_nodes(directory, &mut nodes)?;
        let threshold = self
            .curator_threshold
            .unwrap_or(curators.len() as u32 / 2 + 1);
        let genesis = Charter {
            origin: self.origin.clone(),
            sequence: 0,
            curators: Quorum {
                threshold,
                keys: curators,
            },
            channels,
            replicas,
            services,
        };
        genesis.validate()?;
        nodes.values().try_for_each(|node| node.write(&genesis))?;
        for replica in &genesis.replicas {
            hearth_log::mark_founder(&nodes[&replica.url].path)?;
        }
        hearth_io::fs::write_durable(&trust_file, format_trust_file(&genesis).as_bytes())?;
        Ok(FoundingReport {
            network: genesis.compute_network_id(),
            trust_file,
            key_files,
            node_directories: nodes
                .into_iter()
                .map(|(url, node)| (url, node.path))
                .collect(),
        })
    }

    /// Adds each node's directory to `nodes`, by URL, and generates the missing node keys.
    fn describe_nodes(
        &self,
        directory: &Path,
        nodes: &mut BTreeMap<String, NodeDirectory>,
    ) -> anyhow::Result<(Vec<Replica>, Services)> {
        fn add_node<'a>(
            nodes: &'a mut BTreeMap<String, NodeDirectory>,
            path: PathBuf,
            url: &str,
        ) -> anyhow::Result<&'a mut NodeDirectory> {
            parse_node_url(url).map_err(anyhow::Error::msg)?;
            anyhow::ensure!(!nodes.contains_key(url), "two nodes have the URL {url}");
            let node = nodes
                .entry(url.to_owned())
                .or_insert(NodeDirectory::new(path));
            node.set_listener(url)?;
            Ok(node)
        }
        let mut replicas = Vec::new();
        for (id, request) in (1..).zip(&self.replicas) {
            let node = add_node(nodes, directory.join(format!("log-{id}")), &request.name)?;
            node.set_key_file();
            let keys = match &request.key {
                Some(keys) => keys.clone(),
                None => format_replica_keys(&node.ensure_key()?),
            };
            replicas.push(parse_replica(id, &request.name, &keys)?);
        }
        let mut schedulers = Vec::new();
        for (number, request) in (1..).zip(&self.schedulers) {
            let node = add_node(
                nodes,
                directory.join(format!("scheduler-{number}")),
                &request.name,
            )?;
            node.set_key_file();
            let key = match &request.key {
                Some(key) => key
                    .parse()
                    .with_context(|| format!("scheduler {}", request.name))?,
                None => node.ensure_key()?.public_key(),
            };
            schedulers.push(Scheduler {
                url: request.name.clone(),
                key,
            });
        }
        let mut mirror_urls = Vec::new();
        for (number, url) in (1..).zip(&self.mirror_urls) {
            let url = url.trim_end_matches('/');
            let node = add_node(nodes, directory.join(format!("mirror-{number}")), url)?;
            node.config.insert("url".into(), url.into());
            mirror_urls.push(url.to_owned());
        }
        Ok((
            replicas,
            Services {
                mirror_urls,
                schedulers,
                target_policy: self.target_policy,
            },
        ))
    }
}
