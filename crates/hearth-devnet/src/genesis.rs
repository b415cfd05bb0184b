//! Creates a network's keys, its genesis charter and its nodes' configurations.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use hearth_api::{LogClient, UrlOverrides, format_trust_file};
use hearth_core::{
    ChannelName, Charter, DrawPolicy, Platform, Quorum, Scheduler, SecretKey, Services,
};
use hearth_io::hint::add_hint;
use hearth_io::{ClientOptions, build_client};

use crate::manifest::{OWNED_NAMES, PUBLISHER_KEY_PATH, TRUST_FILE_NAME};
use crate::{Devnet, DevnetOperator, Node, Role, reserve_address};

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

impl Devnet {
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
        let publisher_key = create_key(&directory.join(PUBLISHER_KEY_PATH))?;
        let publishers = BTreeSet::from([publisher_key.public_key()]);
        let mut genesis = Charter {
            origin: format!("devnet.invalid/{:.16}", curator_key.public_key()),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [curator_key.public_key()].into(),
            },
            channels: options
                .channels
                .iter()
                .map(|name| (name.clone(), publishers.clone()))
                .collect(),
            replicas: Vec::new(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy: options.target_policy,
            },
        };
        let (nodes, operators) = create_nodes(&options, &mut genesis)?;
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
}

/// Creates every node with its key, and lists it in `genesis`. Also returns the builders' operators.
fn create_nodes(
    options: &DevnetOptions,
    genesis: &mut Charter,
) -> anyhow::Result<(Vec<Node>, Vec<DevnetOperator>)> {
    let mut nodes = Vec::new();
    let mut operators = Vec::new();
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
        let mut node = create_node(options, role, index)?;
        let url = node.url.clone().unwrap_or_default();
        match role {
            Role::Log => {
                hearth_log::Layout::new(&node.get_data_directory()).write_founding_marker()?;
                let key = create_node_key(&mut node)?;
                genesis
                    .replicas
                    .push(hearth_log::describe_replica(index as u64 + 1, url, &key));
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
                    root_key: create_key(&options.directory.join(format!("keys/{name}.key")))?,
                    name: name.parse()?,
                    weights: [(Platform::get_host(), 1)].into(),
                    builder_keys: vec![create_node_key(&mut node)?.public_key()],
                });
            }
        }
        nodes.push(node);
    }
    Ok((nodes, operators))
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
    node.set_path("trust_file", &options.directory.join(TRUST_FILE_NAME))?;
    Ok(node)
}

fn create_node_key(node: &mut Node) -> anyhow::Result<SecretKey> {
    node.set_path("key_file", &node.get_key_path())?;
    create_key(&node.get_key_path())
}
