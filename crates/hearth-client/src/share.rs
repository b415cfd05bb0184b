//! Serves the outputs of the store, and their evidence, to peers.
//!
//! Each tree is hashed again and packed into the cache directory before it is served, so a
//! modified tree is never served, and no request can make this machine compress anything.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::BlobId;
use hearth_evidence::PartialCopy;
use hearth_io::fs::{DirectoryLock, ignore_not_found};
use hearth_io::{CancellationToken, Listener};
use hearth_transfer::peers::{ANNOUNCEMENT_LIFETIME, announce_listener};
use hearth_transfer::run_blocking;
use hearth_transfer::server::BlobServer;
use rayon::prelude::*;
use serde::Serialize;
use tokio::net::UdpSocket;

use crate::discovery::{Advertisement, answer_probes};
use crate::shared_evidence::SharedEvidence;
use crate::{Client, Store};

/// How often the store is checked for installed and collected trees.
pub(crate) const SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// Failed trees are packed again after this multiple of the duration of the last attempt.
const RETRY_DELAY_FACTOR: u32 = 20;
/// How long the start waits for the first evidence, whose download then continues.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(5);
const MEMORY_CACHE_BYTES: u64 = 32 << 20;

#[derive(Debug, Clone, Copy)]
pub struct ShareOptions {
    pub listen: SocketAddr,
    pub uses_mdns: bool,
    /// Whether the mirrors may give this machine's address to clients that ask for hints.
    pub announces_to_mirrors: bool,
}

/// What a peer serves when it starts.
#[derive(Debug, Clone, Serialize)]
pub struct ShareReport {
    pub address: SocketAddr,
    pub blob_count: usize,
}

/// Keeps a directory of stored blobs equal to the store.
struct Packer {
    store: Store,
    blobs: BlobDirectory,
    /// The lock on the root of `blobs`. `None` after a failure to replace a deleted directory.
    lock: Option<DirectoryLock>,
    /// Trees that could not be packed. They are tried again from `retry_time` on.
    skipped_ids: HashSet<BlobId>,
    retry_time: Instant,
    shutdown: CancellationToken,
}

impl Packer {
    /// Returns the number of blobs that are served.
    fn update_blobs(&mut self) -> io::Result<usize> {
        let mut missing_ids: HashSet<_> = self.store.list_ids()?.into_iter().collect();
        let tree_count = missing_ids.len();
        for id in self.list_packed_ids()? {
            if !missing_ids.remove(&id) {
                self.blobs.remove(id)?;
            }
        }
        let start_time = Instant::now();
        let is_retry_due = start_time >= self.retry_time;
        let is_skipped = |id: &BlobId| match self.skipped_ids.contains(id) {
            _ if self.shutdown.is_cancelled() => false,
            true => !is_retry_due || self.pack_tree(*id).is_err(),
            false => self
                .pack_tree(*id)
                .inspect_err(|error| tracing::error!("output {id} is not shared: {error:#}"))
                .is_err(),
        };
        self.skipped_ids = missing_ids.into_par_iter().filter(is_skipped).collect();
        if is_retry_due && !self.skipped_ids.is_empty() {
            self.retry_time = Instant::now() + start_time.elapsed() * RETRY_DELAY_FACTOR;
        }
        Ok(tree_count - self.skipped_ids.len())
    }

    /// Creates and locks the directory again if it was deleted.
    fn list_packed_ids(&mut self) -> io::Result<Vec<BlobId>> {
        if self.lock.is_some()
            && let Some(ids) = ignore_not_found(self.blobs.list_ids())?
        {
            return Ok(ids);
        }
        self.lock = None;
        self.lock = Some(DirectoryLock::try_acquire(self.blobs.get_root())?);
        BlobDirectory::open(self.blobs.get_root(), Durability::Unsynced)?.list_ids()
    }

    fn pack_tree(&self, id: BlobId) -> anyhow::Result<()> {
        let path = self.store.get_path(id);
        let blob = hearth_blob::hash_path(&path)?;
        anyhow::ensure!(blob.id == id, "{} has been modified", path.display());
        Ok(self.blobs.insert_path(blob, &path)?)
    }
}

impl Client {
    /// Serves the store until `shutdown`. Calls `on_ready` once peers can find and use it.
    pub async fn share_store(
        &self,
        options: ShareOptions,
        shutdown: CancellationToken,
        on_ready: impl FnOnce(ShareReport) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let directory = self.directories.cache.join("share");
        let lock = DirectoryLock::acquire(&directory)?;
        let listener = Listener::bind(options.listen, None)?;
        let address = listener.get_address();
        let blobs = BlobDirectory::open(&directory, Durability::Unsynced)?;
        let evidence = SharedEvidence::open(self);
        let router = BlobServer::new(blobs.clone(), MEMORY_CACHE_BYTES, Arc::new(()))
            .create_router()
            .merge(PartialCopy::create_router(evidence.copies.subscribe()));
        let first_update = CancellationToken::new();
        let evidence_task =
            tokio::spawn(evidence.follow_log(first_update.clone(), shutdown.clone()));
        let packer = Packer {
            store: Store::new(&self.directories.data),
            blobs,
            lock: Some(lock),
            skipped_ids: HashSet::new(),
            retry_time: Instant::now(),
            shutdown: shutdown.clone(),
        };
        let update_blobs =
            |mut packer: Packer| run_blocking(move || (packer.update_blobs(), packer));
        let (result, mut packer) = update_blobs(packer).await;
        let blob_count = result?;
        let network = self.genesis.compute_network_id();
        let advertisement = (options.uses_mdns && !address.ip().is_loopback())
            .then(|| Advertisement::register(&network, address));
        let advertisement = advertisement
            .transpose()
            .context("cannot advertise by mDNS")?;
        let mirror_urls = if options.announces_to_mirrors {
            self.read_charter()?.services.mirror_urls
        } else {
            Vec::new()
        };
        if options.announces_to_mirrors {
            let serve_probes = async move {
                let result =
                    async { answer_probes(network, UdpSocket::bind(address).await?).await };
                if let Err(error) = result.await {
                    tracing::warn!(%error, "hints cannot lead to this peer from behind its own router");
                }
            };
            tokio::spawn(shutdown.clone().run_until_cancelled_owned(serve_probes));
        }
        self.announce_to_mirrors(&mirror_urls, address).await;
        let _ = tokio::time::timeout(EVIDENCE_TIMEOUT, first_update.cancelled()).await;
        on_ready(ShareReport {
            address,
            blob_count,
        })?;

        let follow_store = async {
            loop {
                tokio::time::sleep(SCAN_INTERVAL).await;
                let result;
                (result, packer) = update_blobs(packer).await;
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot update the shared outputs");
                }
            }
        };
        let repeat_announcements = async {
            loop {
                tokio::time::sleep(ANNOUNCEMENT_LIFETIME / 3).await;
                self.announce_to_mirrors(&mirror_urls, address).await;
            }
        };
        let result = tokio::select! {
            () = listener.serve(router, shutdown) => Ok(()),
            never = follow_store => never,
            never = repeat_announcements => never,
        };
        if let Some(advertisement) = advertisement {
            advertisement.unregister().await;
        }
        evidence_task.await?;
        result
    }

    async fn announce_to_mirrors(&self, urls: &[String], address: SocketAddr) {
        let requests: Vec<_> = urls
            .iter()
            .map(|url| announce_listener(&self.http, url, address))
            .collect();
        for (url, result) in urls.iter().zip(futures::future::join_all(requests).await) {
            if let Err(error) = result {
                tracing::warn!(url, %error, "cannot announce this peer");
            }
        }
    }
}
