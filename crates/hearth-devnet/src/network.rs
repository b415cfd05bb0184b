//! Starts a network's nodes, and registers its operators.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hearth_api::LogClient;
use hearth_api::log::MAX_APPEND_LENGTH;
use hearth_core::{
    Charter, Delegation, MultiSigned, NetworkId, Operator, OperatorId, OperatorName, Platform,
    PublicKey, Roster, RosterChange, SecretKey, Signed, Submission,
};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_bytes;

use crate::manifest::{PUBLISHER_KEY_PATH, TRUST_FILE_NAME};
use crate::{DevnetOptions, Manifest, Node, NodeEntry, Role};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// Operators per roster change, so that one fits in a log entry whatever the names' lengths.
const ROSTER_CHANGE_LENGTH: usize = 256;

/// An operator to admit, with the builder keys to delegate.
#[derive(Debug, Clone)]
pub struct DevnetOperator {
    pub name: OperatorName,
    pub root_key: SecretKey,
    /// The draw weight on each platform.
    pub weights: BTreeMap<Platform, u32>,
    pub builder_keys: Vec<PublicKey>,
}

#[derive(Debug)]
pub struct Devnet {
    pub directory: PathBuf,
    pub genesis: Charter,
    pub network: NetworkId,
    pub curator_key: SecretKey,
    pub publisher_key: SecretKey,
    /// In order of role. The log node at index `i` is `genesis.replicas[i]`.
    pub nodes: Vec<Node>,
    /// The operators of the builder processes, indexed by [`OperatorId`].
    pub operators: Vec<DevnetOperator>,
    pub log: LogClient,
    pub(crate) http: HttpClient,
}

impl Devnet {
    /// Creates a network and waits until it is ready for a release.
    pub async fn launch(options: DevnetOptions) -> anyhow::Result<Self> {
        let mut devnet = Self::create(options)?;
        devnet.start().await?;
        Ok(devnet)
    }

    pub fn get_trust_path(&self) -> PathBuf {
        self.directory.join(TRUST_FILE_NAME)
    }

    /// Returns the indexes in [`Self::nodes`] of the nodes of `role`.
    pub fn list_indexes(&self, role: Role) -> Vec<usize> {
        (0..self.nodes.len())
            .filter(|&index| self.nodes[index].role == role)
            .collect()
    }

    /// Starts every node for the first time, and admits [`Self::operators`].
    pub async fn start(&mut self) -> anyhow::Result<()> {
        self.start_roles(&[Role::Log]).await?;
        self.admit_operators(&self.operators).await?;
        self.start_roles(&[Role::Scheduler, Role::Mirror]).await?;
        self.start_roles(&[Role::Builder]).await
    }

    async fn start_roles(&mut self, roles: &[Role]) -> anyhow::Result<()> {
        let indexes: Vec<_> = roles
            .iter()
            .flat_map(|role| self.list_indexes(*role))
            .collect();
        let started = indexes
            .iter()
            .try_for_each(|&index| self.nodes[index].start());
        self.write_manifest()?;
        started?;
        for index in indexes {
            self.wait_until_healthy(index).await?;
        }
        Ok(())
    }

    /// Waits until the node at `index` answers its health endpoint. Fails if any node exits.
    pub async fn wait_until_healthy(&mut self, index: usize) -> anyhow::Result<()> {
        let Some(url) = self.nodes[index].url.clone() else {
            return Ok(());
        };
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            self.check_running()?;
            let request = self
                .http
                .get(format!("{url}/health"))
                .timeout(Duration::from_secs(2));
            match fetch_bytes(request, 4_096).await {
                Ok(_) => return Ok(()),
                Err(error) if Instant::now() >= deadline => {
                    anyhow::bail!("node {url} is not healthy after {READY_TIMEOUT:?}: {error}")
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    }

    /// Fails if the process of any node has exited by itself.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        self.nodes.iter_mut().try_for_each(Node::check_running)
    }

    /// Appends `operators` to the roster and delegates their keys. Returns the new roster.
    pub async fn admit_operators(&self, operators: &[DevnetOperator]) -> anyhow::Result<Roster> {
        let state = self.log.fetch_state().await?;
        let mut history = self.log.fetch_roster_history(&state).await?;
        let mut submissions = Vec::new();
        let mut delegations = Vec::new();
        for chunk in operators.chunks(ROSTER_CHANGE_LENGTH) {
            let base = history.get_roster();
            let mut admissions = Vec::new();
            for (id, operator) in (base.operators.len() as u32..).map(OperatorId).zip(chunk) {
                admissions.push(Operator {
                    name: operator.name.clone(),
                    root_key: operator.root_key.public_key(),
                    weights: operator.weights.clone(),
                });
                delegations.extend(operator.builder_keys.iter().map(|&key| {
                    let delegation = Delegation { operator: id, key };
                    Submission::Delegation(Signed::new(
                        &self.network,
                        &operator.root_key,
                        delegation,
                    ))
                }));
            }
            let change = RosterChange {
                base_sequence: base.sequence,
                base_hash: base.hash,
                weight_cap: base.weight_cap,
                admissions,
                replacements: BTreeMap::new(),
            };
            history.apply_change(u64::MAX, &change)?;
            let signed = MultiSigned::new(&self.network, [&self.curator_key], change);
            submissions.push(Submission::RosterChange(signed));
        }
        submissions.append(&mut delegations);
        for batch in submissions.chunks(MAX_APPEND_LENGTH) {
            for result in self.log.append_batch(batch).await? {
                result?;
            }
        }
        Ok(history.get_roster().clone())
    }

    /// Writes `devnet.json` with the current process ids.
    pub fn write_manifest(&self) -> anyhow::Result<Manifest> {
        let describe_node = |node: &Node| NodeEntry {
            role: node.role,
            url: node.url.clone(),
            pid: node.get_pid(),
            data_directory: node.get_data_directory(),
        };
        Manifest::write(
            &self.directory,
            self.get_trust_path(),
            self.directory.join(PUBLISHER_KEY_PATH),
            self.nodes.iter().map(describe_node).collect(),
        )
    }
}
