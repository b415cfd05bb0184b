//! A network after its setup phase, in a directory from which any number of runs can start.
//!
//! The directory is a work directory whose processes have stopped. Nodes and hosts on other machines
//! keep their part in their own directories.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hearth_api::{LogClient, UrlOverrides, read_trust_file};
use hearth_devnet::Devnet;
use hearth_io::HttpClient;
use hearth_io::key_file::read_key_file;

const HASH_FILE_NAME: &str = "setup-hash";
pub(super) const NETWORK_DIRECTORY_NAME: &str = "network";
pub(super) const INPUTS_DIRECTORY_NAME: &str = "inputs";

/// Marks `directory` as the complete setup that `setup_hash` identifies.
pub(super) fn complete_setup(directory: &Path, setup_hash: [u8; 32]) -> Result<()> {
    Ok(fs_err::write(directory.join(HASH_FILE_NAME), setup_hash)?)
}

/// Gives the new `devnet` in `work_directory` the keys, ports and data of the one in `setup_directory`.
pub(super) fn restore_setup(
    setup_directory: &Path,
    setup_hash: [u8; 32],
    work_directory: &Path,
    devnet: &mut Devnet,
    http: &HttpClient,
) -> Result<()> {
    ensure!(
        fs_err::read(setup_directory.join(HASH_FILE_NAME))? == setup_hash,
        "{} is the setup of another workload, or of other options",
        setup_directory.display()
    );
    let mut copy = Command::new("cp");
    copy.args(["--archive", "--reflink=auto", "--remove-destination"]);
    let status = copy
        .arg(setup_directory.join("."))
        .arg(work_directory)
        .status()?;
    ensure!(status.success(), "copying the setup ended with {status}");

    let genesis = read_trust_file(&devnet.get_trust_path())?;
    let missing_channel = devnet
        .genesis
        .channels
        .keys()
        .find(|name| !genesis.channels.contains_key(*name));
    if let Some(name) = missing_channel {
        anyhow::bail!(
            "the setup in {} has no channel {name}",
            setup_directory.display()
        );
    }
    let services = &genesis.services;
    let urls = genesis
        .replicas
        .iter()
        .map(|replica| &replica.url)
        .chain(services.schedulers.iter().map(|scheduler| &scheduler.url))
        .chain(&services.mirror_urls);
    for (node, url) in devnet.nodes.iter_mut().zip(urls) {
        let address = url
            .strip_prefix("http://")
            .context("a node's URL is not HTTP")?;
        node.config.insert("listen".into(), address.into());
        if let Some(own_url) = node.config.get_mut("url") {
            *own_url = url.clone().into();
        }
        node.url = Some(url.clone());
    }
    let keys_directory = devnet.directory.join("keys");
    devnet.curator_key = read_key_file(&keys_directory.join("curator.key"))?;
    devnet.publisher_key = read_key_file(&keys_directory.join("publisher.key"))?;
    devnet.network = genesis.compute_network_id();
    devnet.log = LogClient::new(http.clone(), &genesis, UrlOverrides::default());
    devnet.genesis = genesis;
    Ok(())
}
