//! Creates a network's keys, charter and nodes, and registers its operators.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hearth_api::log::MAX_APPEND_LENGTH;
use hearth_api::{LogClient, UrlOverrides, format_trust_file};
use hearth_core::{
    ChannelName, Charter, Delegation, DrawPolicy, MultiSigned, NetworkId, Operator, OperatorId,
    OperatorName, Platform, PublicKey, Quorum, Roster, RosterUpdate, Scheduler, SecretKey,
    Services, Signed, Submission,
};
use hearth_io::hint::add_hint;
use hearth_io::wire::fetch_bytes;
use hearth_io::{ClientOptions, build_client};

use crate::manifest::OWNED_NAMES;
use crate::{Manifest, Node, NodeEntry, Role, reserve_address};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// Operators per roster update, so that one fits in a log entry whatever the names' lengths.
const ROSTER_UPDATE_LENGTH: usize = 256;

#[derive(Debug, Clone)]
pub struct DevnetOptions {
    pub directory: PathBuf,
    /// The command that stands for `hearth`: a program and any leading arguments.
    pub program: Vec<OsString>,
    pub replica_count: usize,
    pub scheduler_count: usize,
    pub mirror_count: usize,
    /// Operators of equal weight, each with one builder process. With 0, the caller admits its own.
    pub operator_count: usize,
    pub slot_count: u32,
    pub target_policy: DrawPolicy,
    /// One publisher key signs for all of them.
    pub channels: Vec<ChannelName>,
    /// Whether the nodes outlive this process.
    pub is_detached: bool,
}

impl DevnetOptions {
    /// Five replicas, one scheduler, three mirrors, five operators, `stable` and `staging`.
    pub fn new(directory: impl Into<PathBuf>, program: impl Into<OsString>) -> Self {
        Self {
            directory: directory.into(),
            program: vec![program.into()],
            replica_count: 5,
            scheduler_count: 1,
            mirror_count: 3,
            operator_count: 5,
            slot_count: 4,
            target_policy: DrawPolicy::DEFAULT,
            channels: ["stable", "staging"]
                .map(|name| name.parse().expect("valid name"))
                .into(),
            is_detached: false,
        }
    }
}

/// An operator to admit, with the builder keys to delegate.
#[derive(Debug, Clone)]
pub struct DevnetOperator {
    pub name: OperatorName,
    pub root_key: SecretKey,
    /// The draw weight on the host's platform.
    pub weight: u32,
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
    http: reqwest::Client,
}

fn create_key(path: &Path) -> anyhow::Result<SecretKey> {
    let key = SecretKey::generate();
    hearth_io::key_file::write_key_file(path, &key)?;
    Ok(key)
}

fn create_node(options: &DevnetOptions, role: Role, index: usize) -> anyhow::Result<Node> {
    let address = (role != Role::Builder).then(reserve_address).transpose()?;
    let (address, reservation) = address.unzip();
    let mut node = Node {
        role,
        url: address.map(|address| format!("http://{address}")),
        directory: options
            .directory
            .join(format!("nodes/{}-{index}", role.as_str())),
        config: toml::Table::new(),
        program: options.program.clone(),
        is_detached: options.is_detached,
        child: None,
        _port_reservation: reservation,
    };
    node.config
        .extend(address.map(|address| ("listen".into(), address.to_string().into())));
    node.set_path("data_directory", &node.get_data_directory())?;
    node.set_path("trust_file", &options.directory.join("trust.toml"))?;
    Ok(node)
}

fn create_node_key(node: &mut Node) -> anyhow::Result<SecretKey> {
    node.set_path("key_file", &node.get_key_path())?;
    create_key(&node.get_key_path())
}

impl Devnet {
    /// Creates a network and waits until it is ready for a release.
    pub async fn launch(options: DevnetOptions) -> anyhow::Result<Self> {
        let mut devnet = Self::create(options)?;
        devnet.start().await?;
        Ok(devnet)
    }

    /// Writes the keys and the trust file and starts nothing, so that the caller can edit
    /// [`Node::config`] before [`Self::start`].
    pub fn create(mut options: DevnetOptions) -> anyhow::Result<Self> {
        fs_err::create_dir_all(&options.directory)?;
        options.directory = fs_err::canonicalize(&options.directory)?;
        let directory = options.directory.clone();
        if let Some(name) = OWNED_NAMES
            .iter()
            .find(|name| directory.join(name).exists())
        {
            let error = anyhow::anyhow!("{} already exists", directory.join(name).display());
            return Err(add_hint(
                error,
                "run `hearth devnet down`, or choose another directory",
            ));
        }
        let curator_key = create_key(&directory.join("keys/curator.key"))?;
        let publisher_key = create_key(&directory.join("keys/publisher.key"))?;
        let publishers = BTreeSet::from([publisher_key.public_key()]);
        let mut genesis = Charter {
            origin: format!("devnet.invalid/{:.16}", curator_key.public_key()),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [curator_key.public_key()].into(),
            },
            channels: (options.channels.iter())
                .map(|name| (name.clone(), publishers.clone()))
                .collect(),
            replicas: Vec::new(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy: options.target_policy,
            },
        };
        let (mut nodes, mut operators) = (Vec::new(), Vec::new());
        let roles = [
            (Role::Log, options.replica_count),
            (Role::Scheduler, options.scheduler_count),
            (Role::Mirror, options.mirror_count),
            (Role::Builder, options.operator_count),
        ];
        for (role, index) in roles
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |index| (role, index)))
        {
            let mut node = create_node(&options, role, index)?;
            let url = node.url.clone().unwrap_or_default();
            match role {
                Role::Log => {
                    let key = create_node_key(&mut node)?;
                    genesis.replicas.push(hearth_log::describe_replica(
                        index as u64 + 1,
                        url,
                        &key,
                    ));
                }
                Role::Scheduler => {
                    let key = create_node_key(&mut node)?.public_key();
                    genesis.services.schedulers.push(Scheduler { url, key });
                }
                Role::Mirror => {
                    node.config.insert("url".into(), url.clone().into());
                    genesis.services.mirror_urls.push(url);
                }
                Role::Builder => {
                    node.config
                        .insert("slot_count".into(), options.slot_count.into());
                    let name = format!("operator-{index}");
                    operators.push(DevnetOperator {
                        root_key: create_key(&directory.join(format!("keys/{name}.key")))?,
                        name: name.parse()?,
                        weight: 1,
                        builder_keys: vec![create_node_key(&mut node)?.public_key()],
                    });
                }
            }
            nodes.push(node);
        }
        genesis.validate()?;
        let http = build_client(&ClientOptions::default())?;
        let devnet = Self {
            log: LogClient::new(http.clone(), &genesis, UrlOverrides::default()),
            network: genesis.compute_network_id(),
            directory,
            genesis,
            curator_key,
            publisher_key,
            nodes,
            operators,
            http,
        };
        fs_err::write(devnet.get_trust_path(), format_trust_file(&devnet.genesis))?;
        devnet.write_manifest()?;
        Ok(devnet)
    }

    pub fn get_trust_path(&self) -> PathBuf {
        self.directory.join("trust.toml")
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
        let (_, mut roster, _) = self.log.fetch_heads(&self.genesis).await?;
        let (mut submissions, mut delegations) = (Vec::new(), Vec::new());
        for chunk in operators.chunks(ROSTER_UPDATE_LENGTH) {
            let mut changes = BTreeMap::new();
            for (id, operator) in (roster.operators.len() as u32..).map(OperatorId).zip(chunk) {
                let (name, root_key) = (operator.name.clone(), operator.root_key.public_key());
                let weights = [(Platform::get_host(), operator.weight)].into();
                changes.insert(
                    id,
                    Operator {
                        name,
                        root_key,
                        weights,
                    },
                );
                delegations.extend(operator.builder_keys.iter().map(|&key| {
                    let delegation = Delegation { operator: id, key };
                    Submission::Delegation(Signed::new(
                        &self.network,
                        &operator.root_key,
                        delegation,
                    ))
                }));
            }
            let update = RosterUpdate {
                previous: roster.hash,
                changes,
            };
            roster = roster.apply_update(&update)?;
            let signed = MultiSigned::new(&self.network, [&self.curator_key], update);
            submissions.push(Submission::Roster(signed));
        }
        submissions.append(&mut delegations);
        for batch in submissions.chunks(MAX_APPEND_LENGTH) {
            for result in self.log.append_batch(batch).await? {
                result?;
            }
        }
        Ok(roster)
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
            self.directory.join("keys/publisher.key"),
            self.nodes.iter().map(describe_node).collect(),
        )
    }
}
