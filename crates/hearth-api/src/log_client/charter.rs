//! Keeps a client's charter current, from any node's copy of the amendments. It never goes back.
//!
//! Signatures do not show that an amendment was logged: its signers can sign a second one in its
//! place. So a chain is adopted only once a majority of its replicas attests it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hearth_core::{Amendment, Charter, MultiSigned};
use hearth_io::fs::{create_directory, ignore_not_found, write_durable};
use hearth_io::wire::{encode, fetch_borsh};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::LogClient;
use crate::Backoff;
use crate::attestation::{Claim, hash_amendments};
use crate::log::{KNOWN_AMENDMENTS_PATH, MAX_BODY_BYTES};

const FILE_NAME: &str = "amendments";
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(3);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a call may exceed its expected duration before the charter is suspected.
const REFRESH_DELAY: Duration = Duration::from_secs(1);
/// Replaces that delay and the minimum interval for a paced client. A refresh asks every replica, and
/// a slow log must not get those requests from a whole fleet.
const PACED_REFRESH_INTERVAL: Duration = Duration::from_secs(8);
/// How long the known replicas may take to attest the charter before every node is asked.
const DISCOVERY_DELAY: Duration = Duration::from_secs(1);
/// The most nodes that one refresh asks of each charter.
const MAX_ASKED_NODE_COUNT: usize = 32;

/// Amendments from the genesis on, with valid signatures, and the charter that they give.
#[derive(Debug)]
pub(super) struct CharterChain {
    amendments: Vec<MultiSigned<Amendment>>,
    encoded: Bytes,
    pub charter: Arc<Charter>,
}

impl CharterChain {
    pub(super) fn new(amendments: Vec<MultiSigned<Amendment>>, charter: Arc<Charter>) -> Arc<Self> {
        Arc::new(Self {
            encoded: encode(&amendments).into(),
            amendments,
            charter,
        })
    }
}

impl LogClient {
    /// Starts from the amendments that are stored in `directory`, and stores later ones there.
    #[must_use]
    pub fn with_charter_directory(self, directory: &Path) -> Self {
        if let Err(error) = self.load_amendments(directory) {
            tracing::warn!(%error, "ignoring {}", directory.join(FILE_NAME).display());
        }
        let _ = self.replicas.charter_directory.set(directory.to_owned());
        self
    }

    fn load_amendments(&self, directory: &Path) -> io::Result<()> {
        if let Some(bytes) = ignore_not_found(std::fs::read(directory.join(FILE_NAME)))? {
            self.adopt_amendments(borsh::from_slice(&bytes)?)?;
        }
        Ok(())
    }

    /// Uses the charter of `amendments` from now on. Fails unless they include every known one.
    /// The caller has verified that the log holds them.
    pub fn adopt_amendments(&self, amendments: Vec<MultiSigned<Amendment>>) -> io::Result<()> {
        self.set_chain(self.verify_chain(amendments)?);
        Ok(())
    }

    /// Stores the known amendments for [`Self::with_charter_directory`].
    pub fn save_amendments(&self, directory: &Path) -> io::Result<()> {
        let path = directory.join(FILE_NAME);
        create_directory(directory)?;
        let lock = std::fs::File::create(path.with_extension("lock"))?;
        lock.lock()?;
        // Another process may have stored more. A shorter or damaged file is replaced.
        let _ = self.load_amendments(directory);
        write_durable(&path, &self.encode_amendments())
    }

    /// Returns the body for [`KNOWN_AMENDMENTS_PATH`].
    pub fn encode_amendments(&self) -> Bytes {
        self.get_chain().encoded.clone()
    }

    pub fn get_genesis(&self) -> &Charter {
        &self.replicas.genesis
    }

    /// Returns the newest charter that the log is known to hold.
    pub fn get_charter(&self) -> Arc<Charter> {
        self.replicas.charter.borrow().clone()
    }

    /// Returns the overrides that apply to no node of any known charter.
    pub fn list_unused_overrides(&self) -> crate::UrlOverrides {
        let mut overrides = self.replicas.overrides.clone();
        let mut charter = self.get_genesis().clone();
        overrides.remove_matches(&charter);
        for amendment in &self.get_chain().amendments {
            charter = charter
                .apply_amendment(&self.replicas.network, amendment)
                .expect("the chain has been verified");
            overrides.remove_matches(&charter);
        }
        overrides
    }

    fn get_chain(&self) -> Arc<CharterChain> {
        self.replicas.chain.lock().clone()
    }

    /// Uses `charter` from now on, unless a later one is known. The caller has verified that the
    /// log holds it.
    pub fn update_replicas(&self, charter: &Charter) {
        self.replicas.charter.send_if_modified(|known| {
            let is_newer = known.sequence < charter.sequence;
            if is_newer {
                *known = Arc::new(charter.clone());
            }
            is_newer
        });
        if self.get_chain().charter.sequence < charter.sequence {
            self.request_charter_refresh();
        }
    }

    /// Checks the signatures of `amendments`, and that they include every known amendment.
    pub(super) fn verify_chain(
        &self,
        amendments: Vec<MultiSigned<Amendment>>,
    ) -> io::Result<Arc<CharterChain>> {
        let chain = self.get_chain();
        let newest = self.get_charter();
        let create_error = || {
            io::Error::other(format!(
                "its amendments do not include charter {}, which was verified earlier",
                newest.sequence
            ))
        };
        let mut charter = chain.charter.clone();
        let mut includes_newest = charter.sequence >= newest.sequence;
        for amendment in amendments
            .strip_prefix(&chain.amendments[..])
            .ok_or_else(create_error)?
        {
            let next = charter.apply_amendment(&self.replicas.network, amendment);
            charter = next.map_err(io::Error::other)?.into();
            includes_newest |= charter == newest;
        }
        includes_newest
            .then(|| CharterChain::new(amendments, charter))
            .ok_or_else(create_error)
    }

    /// Returns whether `chain` is longer than the known one.
    fn set_chain(&self, chain: Arc<CharterChain>) -> bool {
        let mut known = self.replicas.chain.lock();
        let is_longer = known.amendments.len() < chain.amendments.len();
        if is_longer {
            *known = chain.clone();
            drop(known);
            self.update_replicas(&chain.charter);
        }
        is_longer
    }

    /// A majority has attested `chain`.
    pub(super) async fn adopt_chain(&self, chain: Arc<CharterChain>) {
        if self.set_chain(chain)
            && let Some(directory) = self.replicas.charter_directory.get().cloned()
        {
            let client = self.clone();
            let save = move || {
                if let Err(error) = client.save_amendments(&directory) {
                    tracing::warn!(%error, "cannot store the charter in {}", directory.display());
                }
            };
            let _ = tokio::task::spawn_blocking(save).await;
        }
    }

    /// Adopts `chain` if its replicas attest it. Returns whether they also know no later amendment.
    async fn confirm_chain(&self, chain: Arc<CharterChain>) -> bool {
        let claim = Claim::Amendments {
            count: chain.amendments.len() as u32,
            hash: hash_amendments(&chain.amendments),
        };
        let Ok(Some(attestations)) = self
            .collect_attestations(&chain.charter, 0, &claim, |_, _| true)
            .await
        else {
            return false;
        };
        let sequence = chain.charter.sequence;
        self.adopt_chain(chain).await;
        attestations.iter().all(|each| each.is_latest) && sequence >= self.get_charter().sequence
    }

    async fn fetch_chain(&self, url: String) -> Option<Arc<CharterChain>> {
        let request = self.http.get(url + KNOWN_AMENDMENTS_PATH);
        let amendments = fetch_borsh(request, MAX_BODY_BYTES).await.ok()?;
        let client = self.clone();
        let verify = move || client.verify_chain(amendments).ok();
        tokio::task::spawn_blocking(verify).await.ok()?
    }

    /// Asks the nodes of each charter that it learns of. Returns whether one is confirmed as the latest.
    /// `newest` receives the charter of the longest chain, confirmed or not.
    async fn discover_charter(&self, newest: &mut Arc<Charter>) -> bool {
        let mut asked_urls = BTreeSet::new();
        let mut seen_chains = vec![self.encode_amendments()];
        let mut chains = FuturesUnordered::new();
        let mut confirmations = FuturesUnordered::new();
        let mut charter = self.get_charter();
        loop {
            let urls = Vec::from_iter(
                crate::list_node_urls(&charter)
                    .take(MAX_ASKED_NODE_COUNT)
                    .map(|url| self.replicas.overrides.resolve_url(url)),
            );
            for url in urls {
                if asked_urls.insert(url.clone()) {
                    chains.push(self.fetch_chain(url));
                }
            }
            tokio::select! {
                Some(chain) = chains.next() => {
                    if let Some(chain) = chain.filter(|each| !seen_chains.contains(&each.encoded)) {
                        seen_chains.push(chain.encoded.clone());
                        charter = chain.charter.clone();
                        if newest.sequence < charter.sequence {
                            *newest = charter.clone();
                        }
                        confirmations.push(self.confirm_chain(chain));
                    }
                }
                Some(is_latest) = confirmations.next() => if is_latest { return true },
                else => return false,
            }
        }
    }

    /// Looks for later amendments for at most `duration`. Returns the charter that the log confirms,
    /// or else the latest that is validly signed, of which only the URLs may be used.
    pub fn refresh_charter(
        &self,
        duration: Duration,
    ) -> BoxFuture<'_, Result<Arc<Charter>, Arc<Charter>>> {
        Box::pin(async move {
            let mut newest = self.get_charter();
            let known = self.confirm_chain(self.get_chain()).boxed().shared();
            let discover = async {
                if timeout(DISCOVERY_DELAY, known.clone()).await != Ok(true) {
                    return self.discover_charter(&mut newest).await;
                }
                true
            };
            let is_confirmed = tokio::select! {
                true = known.clone() => true,
                result = timeout(duration, discover) => result == Ok(true),
            };
            let charter = self.get_charter();
            if is_confirmed {
                Ok(charter)
            } else {
                Err(std::cmp::max_by_key(newest, charter, |each| each.sequence))
            }
        })
    }

    fn extend_refresh_delay(&self, delay: Duration) -> Duration {
        if self.is_paced {
            PACED_REFRESH_INTERVAL.mul_f64(rand::random_range(1.0..1.5))
        } else {
            delay
        }
    }

    /// Makes [`Self::follow_charter`] refresh soon. Call it when a node of the charter fails.
    pub fn request_charter_refresh(&self) {
        self.replicas.refresh_request.notify_one();
    }

    /// Keeps the charter current. `on_charter` gets the first one and each later one.
    pub async fn follow_charter(&self, mut on_charter: impl FnMut(Arc<Charter>)) -> Infallible {
        let mut refresh = pin!(async {
            let mut backoff = Backoff::new(MIN_REFRESH_INTERVAL, REFRESH_INTERVAL);
            loop {
                let interval = match self.refresh_charter(REFRESH_TIMEOUT).await {
                    Ok(_) => {
                        backoff.reset();
                        REFRESH_INTERVAL.mul_f64(rand::random_range(0.5..1.0))
                    }
                    Err(_) => backoff.get_next_delay(),
                };
                sleep(self.extend_refresh_delay(MIN_REFRESH_INTERVAL)).await;
                let _ = timeout(interval, self.replicas.refresh_request.notified()).await;
            }
        });
        let mut charters = self.replicas.charter.subscribe();
        loop {
            on_charter(read_charter(&mut charters));
            tokio::select! {
                never = &mut refresh => return never,
                _ = charters.changed() => {}
            }
        }
    }

    /// Runs `call`, and starts it again whenever the replicas change. If it takes much longer than
    /// `expected_duration`, the charter is refreshed meanwhile.
    pub(super) async fn run_with_charter<F: Future>(
        &self,
        expected_duration: Duration,
        call: impl Fn(Arc<Charter>) -> F,
    ) -> F::Output {
        let mut refresh = pin!(async {
            sleep(expected_duration + self.extend_refresh_delay(REFRESH_DELAY)).await;
            // One call at a time refreshes for all.
            let mut next_time = self.replicas.next_refresh_time.lock().await;
            let min_interval = self.extend_refresh_delay(MIN_REFRESH_INTERVAL);
            let mut interval = min_interval;
            loop {
                tokio::time::sleep_until(*next_time).await;
                *next_time = Instant::now() + min_interval;
                let _ = self.refresh_charter(REFRESH_TIMEOUT).await;
                sleep(interval).await;
                interval *= 2;
            }
        });
        let mut charters = self.replicas.charter.subscribe();
        loop {
            let charter = read_charter(&mut charters);
            tokio::select! {
                output = Box::pin(call(charter.clone())) => return output,
                () = charters.wait_for(|each| each.replicas != charter.replicas).map(drop) => {}
                () = &mut refresh => {}
            }
        }
    }
}

fn read_charter(charters: &mut watch::Receiver<Arc<Charter>>) -> Arc<Charter> {
    charters.borrow_and_update().clone()
}
