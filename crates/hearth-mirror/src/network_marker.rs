//! Keeps a mirror from using the data directory of another network, whose log requires none of its blobs.
//!
//! The marker is an empty file whose name holds the network id, so no damaged block can change it.

use std::path::Path;

use anyhow::ensure;
use hearth_core::NetworkId;

use crate::follower::read_table_network;
use crate::store::BlobStore;

const MARKER_PREFIX: &str = "network-";

/// Fails if the directory of `store` belongs to a network other than `network`, that of `trust_file`.
/// Otherwise it marks the directory.
pub(crate) fn claim_directory(
    store: &BlobStore,
    network: NetworkId,
    trust_file: &Path,
) -> anyhow::Result<()> {
    let directory = store.directory.get_root();
    let mut marked_network = None;
    for entry in fs_err::read_dir(directory)? {
        let name = entry?.file_name();
        let text = name
            .to_str()
            .and_then(|name| name.strip_prefix(MARKER_PREFIX));
        marked_network = marked_network.or(text.and_then(|text| text.parse().ok()));
    }
    // a58d3112 and earlier versions wrote no marker.
    let Ok(owner) = marked_network.map_or_else(|| read_table_network(store), |id| Ok(Some(id)))
    else {
        return Ok(());
    };
    let owner = owner.unwrap_or(network);
    ensure!(
        owner == network,
        "data_directory {} belongs to network {owner}, but trust_file {} describes network {network}; \
         correct trust_file, or use an empty data_directory",
        directory.display(),
        trust_file.display()
    );
    let path = directory.join(format!("{MARKER_PREFIX}{network}"));
    // A mirror with a full or read-only disk still serves reads.
    if marked_network.is_none()
        && let Err(error) = hearth_io::fs::write_durable(&path, &[])
    {
        tracing::warn!(%error, "cannot mark the data directory with its network");
    }
    Ok(())
}
