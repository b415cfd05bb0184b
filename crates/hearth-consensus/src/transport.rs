//! Sends authenticated requests to peers, and knows who the peers are.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use borsh::BorshDeserialize;
use hearth_core::PublicKey;
use hearth_io::wire::{check_status, read_body_with_progress};
use hearth_io::{ClientOptions, HttpClient, RequestError};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::apply::Progress;
use crate::authentication::{PairKey, Purpose};
use crate::comparison::UNCOMPARED_STATUS;
use crate::messages::Request;
use crate::store::Store;
use crate::types::{Member, Membership, Position};
use crate::{Config, MAX_PEER_MESSAGE_BYTES};

pub(crate) const PEER_PATH: &str = "/v1/peer";
/// `GET`, without authentication: the `Vec<Member>` of the replica's last membership entry.
pub(crate) const MEMBERS_PATH: &str = "/v1/members";
/// The largest application message, with its enum tag, length and authentication tag.
pub(crate) const MAX_BODY_BYTES: usize = MAX_PEER_MESSAGE_BYTES + 1024;
/// The sender of a larger request asks for its progress before it gives up.
pub(crate) const LARGE_REQUEST_BYTES: usize = 16 << 10;
/// Bounds a request that keeps making progress: 32 MiB at 56 kB/s.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(600);

/// Why a peer gave no authentic response. It may still have handled the request.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error("replica {0} is not a member of the group")]
    UnknownReplica(u64),
    #[error("the response does not come from replica {0}")]
    Unauthenticated(u64),
    #[error(transparent)]
    Request(#[from] RequestError),
}

/// The last request to a peer that got no authentic response.
struct Failure {
    /// The peer's other URL, if it has two, is dialed instead of this one.
    url: String,
    is_latest: bool,
}

pub(crate) struct Transport {
    pub config: Config,
    client: HttpClient,
    store: Arc<Store>,
    progress: watch::Receiver<Progress>,
    /// The membership of the most advanced log that a peer has reported, with that log's end.
    reported: Mutex<Option<(Position, Membership)>>,
    /// Those of [`crate::Consensus::require_later_members`], until the recovery ends.
    pub later_members: Mutex<Vec<Member>>,
    pub discovered_members: Mutex<Vec<Member>>,
    /// Set while this leader sends no appends; see [`crate::silence`].
    pub is_leader_silent: AtomicBool,
    /// The peers that refuse this replica until it has compared its log with theirs.
    pub uncompared_ids: watch::Sender<BTreeSet<u64>>,
    failures: Mutex<HashMap<u64, Failure>>,
    pair_keys: Mutex<HashMap<PublicKey, Option<PairKey>>>,
}

impl Transport {
    pub(crate) fn new(
        config: Config,
        store: Arc<Store>,
        progress: watch::Receiver<Progress>,
    ) -> anyhow::Result<Self> {
        let client = hearth_io::build_client(&ClientOptions {
            read_timeout: MAX_REQUEST_DURATION,
            ..ClientOptions::default()
        })?;
        Ok(Self {
            config,
            client,
            store,
            progress,
            reported: Mutex::default(),
            later_members: Mutex::default(),
            discovered_members: Mutex::default(),
            is_leader_silent: false.into(),
            uncompared_ids: watch::Sender::default(),
            failures: Mutex::default(),
            pair_keys: Mutex::default(),
        })
    }

    /// Lets a replica whose log is behind recognize the members that joined since.
    pub(crate) fn record_reported_membership(&self, last: Position, membership: &Membership) {
        let mut reported = self.reported.lock();
        if reported
            .as_ref()
            .is_none_or(|(known_last, _)| *known_last < last)
        {
            *reported = Some((last, membership.clone()));
        }
    }

    /// Visits the members, later sources overriding earlier ones. A removed replica is a member
    /// until its removal is applied.
    fn visit_members(&self, mut visit: impl FnMut(&Member)) {
        let state = self.store.lock_state();
        let progress = self.progress.borrow();
        self.later_members.lock().iter().for_each(&mut visit);
        // The index is 0 until recovery has finished, and the genesis members may have been removed.
        if progress.applied_index > 0 {
            state
                .get_membership(progress.applied_index)
                .1
                .members
                .values()
                .for_each(&mut visit);
        }
        let (position, membership) = state.get_membership(u64::MAX);
        membership.members.values().for_each(&mut visit);
        // A state machine that is behind the last membership entry may name removed replicas.
        if progress.applied_index >= position.index {
            progress.desired_members.iter().for_each(&mut visit);
        }
        self.discovered_members.lock().iter().for_each(&mut visit);
        if let Some((last, membership)) = &*self.reported.lock()
            && *last > state.positions.last
        {
            membership.members.values().for_each(&mut visit);
        }
    }

    pub(crate) fn list_peer_ids(&self) -> BTreeSet<u64> {
        let mut ids = BTreeSet::new();
        self.visit_members(|member| ids.extend((member.id != self.config.id).then_some(member.id)));
        ids
    }

    pub(crate) fn has_peer_failed(&self, id: u64) -> bool {
        self.failures
            .lock()
            .get(&id)
            .is_some_and(|failure| failure.is_latest)
    }

    /// Returns the URL to dial for replica `id`, and the key shared with it. While the sources
    /// disagree about the URL, each failure switches to another.
    pub(crate) fn find_peer(&self, id: u64) -> Option<(String, PairKey)> {
        let mut candidates = Vec::new();
        self.visit_members(|member| {
            if member.id == id {
                let url = self.config.url_overrides.get(&member.url);
                candidates.push(Member {
                    url: url.unwrap_or(&member.url).clone(),
                    ..*member
                });
            }
        });
        let alternative = self
            .failures
            .lock()
            .get(&id)
            .and_then(|failure| candidates.iter().rfind(|member| member.url != failure.url));
        let member = candidates.last()?;
        let derive = || PairKey::derive(&self.config.group_id, &self.config.key, &member.key);
        let key = (*self
            .pair_keys
            .lock()
            .entry(member.key)
            .or_insert_with(derive))?;
        Some((alternative.unwrap_or(member).url.clone(), key))
    }

    /// Fails once no byte of the request or the response has arrived for `timeout`.
    pub(crate) async fn call<T: BorshDeserialize>(
        &self,
        id: u64,
        request: &Request,
        timeout: Duration,
    ) -> Result<T, PeerError> {
        let (url, key) = self.find_peer(id).ok_or(PeerError::UnknownReplica(id))?;
        let result = self
            .send_until_stalled(id, &url, key, request, timeout)
            .await;
        if let Err(PeerError::Request(error)) = &result
            && error.get_status() == Some(UNCOMPARED_STATUS)
            && request.get_ballot().is_some()
        {
            self.uncompared_ids.send_if_modified(|ids| ids.insert(id));
        }
        let mut failures = self.failures.lock();
        if result.is_err() {
            failures.insert(
                id,
                Failure {
                    url,
                    is_latest: true,
                },
            );
        } else if let Some(failure) = failures.get_mut(&id) {
            failure.is_latest = false;
        }
        result
    }

    /// Prefixes `request` with the position of this replica's last membership entry.
    fn encode_request(&self, request: &Request) -> Vec<u8> {
        let membership = self.store.lock_state().get_membership(u64::MAX).0;
        hearth_io::wire::encode(&(membership, request))
    }

    async fn send_until_stalled<T: BorshDeserialize>(
        &self,
        id: u64,
        url: &str,
        key: PairKey,
        request: &Request,
        timeout: Duration,
    ) -> Result<T, PeerError> {
        let body = self.encode_request(request);
        let has_response_grown = AtomicBool::new(false);
        let is_large = body.len() > LARGE_REQUEST_BYTES;
        let wait_for_stall = async {
            let mut received_bytes: Option<u64> = None;
            loop {
                tokio::time::sleep(timeout).await;
                if has_response_grown.swap(false, Relaxed) {
                    continue;
                } else if !is_large {
                    return;
                }
                // Socket buffers and proxies hide a request's progress from its sender.
                let query = self.encode_request(&Request::CountReceivedBytes);
                let answer = Box::pin(self.send_request(id, url, key, query, |_| {}));
                let answer = tokio::time::timeout(timeout, answer)
                    .await
                    .ok()
                    .and_then(Result::ok);
                if answer <= received_bytes {
                    return;
                }
                received_bytes = answer;
            }
        };
        let record_chunk = |_| has_response_grown.store(true, Relaxed);
        tokio::select! {
            biased;
            result = self.send_request(id, url, key, body, record_chunk) => result,
            () = wait_for_stall => Err(RequestError::TimedOut(timeout).into()),
        }
    }

    async fn send_request<T: BorshDeserialize>(
        &self,
        id: u64,
        url: &str,
        key: PairKey,
        body: Vec<u8>,
        on_chunk: impl FnMut(usize),
    ) -> Result<T, PeerError> {
        let credential = key.create_credential(self.config.id);
        let body = key.seal(Purpose::Request(&credential), body);
        let request = self
            .client
            .post([url, PEER_PATH].concat())
            .header(reqwest::header::AUTHORIZATION, credential.to_header());
        let response = request
            .body(body)
            .send()
            .await
            .map_err(RequestError::from)?;
        let response =
            read_body_with_progress(check_status(response).await?, MAX_BODY_BYTES, on_chunk)
                .await?;
        let body = key
            .open(Purpose::Response(&credential), &response)
            .ok_or(PeerError::Unauthenticated(id))?;
        Ok(borsh::from_slice(&body).map_err(RequestError::Malformed)?)
    }
}
