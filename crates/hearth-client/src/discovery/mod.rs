//! Finds peers, by mDNS on the local network and by hints from mirrors. Both are opt-in, because a
//! peer learns which outputs a client asks for.
//!
//! A search runs beside the query and the download. The download waits only for the peers that answer at once.

mod lan_probe;
mod mdns;
mod one_shot;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use hearth_core::NetworkId;
use hearth_io::CancellationToken;
use hearth_transfer::peers::{HINT_TIMEOUT, MAX_HINT_COUNT, create_peer_source, fetch_hints};
use hearth_transfer::{Source, run_blocking};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::Client;
pub(crate) use lan_probe::answer_probes;
pub(crate) use mdns::Advertisement;

/// How long a download waits for answers from the local network. A peer on Wi-Fi may take longer.
const LAN_TIMEOUT: Duration = Duration::from_millis(30);
/// Hints that arrive after [`HINT_TIMEOUT`] still join a running download.
const LATE_HINT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PEER_COUNT: usize = 2 * MAX_HINT_COUNT;

/// A way to find peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Discovery {
    Mdns,
    Hints,
}

/// Where one method reports. Dropping it ends the download's wait for that method.
struct Finder {
    client: Client,
    network: NetworkId,
    peers: watch::Sender<Vec<Source>>,
    ready: CancellationToken,
}

impl Drop for Finder {
    fn drop(&mut self) {
        self.ready.cancel();
    }
}

impl Finder {
    fn add_peer(&self, address: SocketAddr) {
        let peer = create_peer_source(address);
        self.peers.send_if_modified(|peers| {
            let is_new = peers.len() < MAX_PEER_COUNT && !peers.contains(&peer);
            peers.extend(is_new.then_some(peer));
            is_new
        });
    }

    /// Runs `search`, and lets the download start after `timeout` at the latest.
    async fn run_search(&self, timeout: Duration, search: impl Future) {
        let mut search = pin!(search);
        let result = tokio::time::timeout(timeout, &mut search).await;
        self.ready.cancel();
        if result.is_err() {
            search.await;
        }
    }

    /// A one-shot query is answered at once. Browsing also finds IPv6 peers, and passes a host's firewall.
    async fn find_mdns_peers(self) {
        self.run_search(LAN_TIMEOUT, async {
            let mut names = HashSet::new();
            let mut add_peer = |(name, address)| {
                if names.insert(name) {
                    self.add_peer(address);
                }
            };
            let mut answers = pin!(one_shot::query_peers(self.network));
            let mut browse = pin!(mdns::browse_peers(&self.network));
            loop {
                tokio::select! {
                    Some(peer) = answers.next() => add_peer(peer),
                    result = &mut browse => break match result {
                        Ok(peers) => peers.into_iter().for_each(add_peer),
                        Err(error) => tracing::warn!(%error, "mDNS discovery failed"),
                    },
                }
            }
        })
        .await;
    }

    /// The download waits for the first mirror that answers.
    async fn find_hinted_peers(self) {
        let client = self.client.clone();
        let Ok(charter) = run_blocking(move || client.read_charter()).await else {
            return;
        };
        let urls = charter.services.mirror_urls.iter().take(MAX_HINT_COUNT);
        self.run_search(HINT_TIMEOUT, join_all(urls.map(|url| self.ask_mirror(url))))
            .await;
    }

    async fn ask_mirror(&self, url: &str) {
        let Ok(hints) = fetch_hints(&self.client.http, url, LATE_HINT_TIMEOUT).await else {
            return;
        };
        for address in hints.addresses {
            self.add_peer(address);
        }
        let probe_peer = |address| async move {
            if lan_probe::probe_peer(&self.network, address).await {
                self.add_peer(address);
            }
        };
        self.run_search(
            LAN_TIMEOUT,
            join_all(hints.lan_addresses.into_iter().map(probe_peer)),
        )
        .await;
    }
}

/// Ends its requests when it is dropped. A failure only means fewer peers.
pub(crate) struct PeerSearch {
    peers: watch::Receiver<Vec<Source>>,
    ready_tokens: Vec<CancellationToken>,
    _tasks: JoinSet<()>,
}

impl PeerSearch {
    pub(crate) fn start<'a>(
        client: &Client,
        methods: impl IntoIterator<Item = &'a Discovery>,
    ) -> Self {
        let (sender, peers) = watch::channel(Vec::new());
        let mut ready_tokens = Vec::new();
        let mut tasks = JoinSet::new();
        for method in methods {
            let finder = Finder {
                client: client.clone(),
                network: client.genesis.compute_network_id(),
                peers: sender.clone(),
                ready: CancellationToken::new(),
            };
            ready_tokens.push(finder.ready.clone());
            match method {
                Discovery::Mdns => tasks.spawn(finder.find_mdns_peers()),
                Discovery::Hints => tasks.spawn(finder.find_hinted_peers()),
            };
        }
        Self {
            peers,
            ready_tokens,
            _tasks: tasks,
        }
    }

    /// Returns the peers so far, once a download need not wait for more.
    pub(crate) async fn list_peers(&mut self) -> Vec<Source> {
        join_all(self.ready_tokens.iter().map(CancellationToken::cancelled)).await;
        self.peers.borrow_and_update().clone()
    }

    /// Waits for a peer that [`Self::list_peers`] has not returned. Returns false if the search ends without one.
    pub(crate) async fn wait_for_new_peer(&mut self) -> bool {
        self.peers.changed().await.is_ok()
    }
}
