//! One channel's releases. They are appended directly, because hashing the whole collection for
//! each, as `hearth publish` does, would take longer than building it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_api::log::Rejection;
use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_api::{LogClient, LogError};
use hearth_core::{
    NetworkId, Object, ObjectBatch, ObjectId, Package, Release, SecretKey, Signed, Submission,
    TrieLeaf, build_trie,
};
use hearth_io::HttpClient;
use hearth_state::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest time for which a release's progress may stay the same.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Channel {
    log: LogClient,
    status_client: StatusClient,
    network: NetworkId,
    key: SecretKey,
    pub(super) release: Release,
    /// Indexed like the base collection.
    leaves: Vec<TrieLeaf>,
    /// The trie nodes of `release`.
    node_ids: HashSet<ObjectId>,
}

impl Channel {
    /// `release` is in the log, and holds `packages`.
    pub(super) fn new(
        devnet: &hearth_devnet::Devnet,
        http: &HttpClient,
        release: Release,
        packages: &[Arc<Package>],
    ) -> Result<Self> {
        let leaves: Vec<_> = packages
            .iter()
            .map(|package| package.to_trie_leaf())
            .collect();
        Ok(Self {
            log: devnet.log.clone(),
            status_client: StatusClient::new(http.clone(), &devnet.genesis, &devnet.genesis),
            network: devnet.network,
            key: devnet.publisher_key.clone(),
            release,
            node_ids: build_trie(leaves.clone())?
                .1
                .into_iter()
                .map(|(id, _)| id)
                .collect(),
            leaves,
        })
    }

    /// Returns the submissions of the next release, which replaces the package at each index.
    pub(super) fn prepare_release(
        &mut self,
        changes: Vec<(usize, Arc<Package>)>,
    ) -> Result<[Submission; 2]> {
        let mut objects = Vec::new();
        for (index, package) in changes {
            self.leaves[index] = package.to_trie_leaf();
            objects.push(Object::Package(package));
        }
        let (root, nodes) = tokio::task::block_in_place(|| build_trie(self.leaves.clone()))?;
        let known_ids = std::mem::replace(
            &mut self.node_ids,
            nodes.iter().map(|(id, _)| *id).collect(),
        );
        let new_nodes = nodes.into_iter().filter(|(id, _)| !known_ids.contains(id));
        objects.extend(new_nodes.map(|(_, node)| Object::Node(node)));
        (self.release.root, self.release.sequence) = (root, self.release.sequence + 1);
        let batch = ObjectBatch {
            channel: self.release.channel.clone(),
            objects,
        };
        Ok([
            Submission::Objects(Signed::new(&self.network, &self.key, batch)),
            Submission::Release(Signed::new(&self.network, &self.key, self.release.clone())),
        ])
    }

    /// Returns the index of the release's entry.
    pub(super) async fn append_release(&self, submissions: [Submission; 2]) -> Result<u64> {
        let mut index = 0;
        for submission in submissions {
            index = loop {
                match self.log.append(submission.clone()).await {
                    Err(LogError::Rejected(Rejection::RateLimited)) => {
                        tokio::time::sleep(POLL_INTERVAL).await
                    }
                    result => break result?.index,
                }
            };
        }
        Ok(index)
    }

    /// Returns the final counts of the latest release.
    pub(super) async fn wait_until_settled(&self) -> Result<Progress> {
        let Release {
            channel, sequence, ..
        } = &self.release;
        let query = ReleaseQuery {
            sequence: Some(*sequence),
            ..ReleaseQuery::default()
        };
        let mut progress = Progress::default();
        let mut advanced_at = Instant::now();
        loop {
            let status = match self
                .status_client
                .fetch_logged_status(channel, &query)
                .await
            {
                Err(LogError::Unavailable { .. }) if advanced_at.elapsed() < STALL_TIMEOUT => {
                    continue;
                }
                result => result?.map_err(anyhow::Error::msg)?.status,
            };
            ensure!(
                status.error.is_none(),
                "release {sequence} of {channel} is invalid: {:?}",
                status.error
            );
            if status.progress.is_settled() {
                return Ok(status.progress);
            }
            if std::mem::replace(&mut progress, status.progress) != status.progress {
                advanced_at = Instant::now();
            }
            ensure!(
                advanced_at.elapsed() < STALL_TIMEOUT,
                "P4: release {sequence} of {channel} has stayed at {progress:?} for {STALL_TIMEOUT:?}"
            );
            // A status costs the replica time in proportion to the unfinished packages.
            let unfinished_count = progress.waiting_count + progress.building_count;
            tokio::time::sleep(POLL_INTERVAL * (1 + unfinished_count / 500)).await;
        }
    }
}
