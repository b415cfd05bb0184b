//! Bounds what the polls of one address, one key and one operator cost the node.
//!
//! A poll over a limit waits before it is refused. A prompt refusal would only bring the next poll of
//! its connection sooner.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use borsh::BorshDeserialize;
use futures::StreamExt;
use hearth_api::scheduler::POLL_WAIT_MS;
use hearth_core::{OperatorId, PublicKey};
use hearth_io::{Borsh, HttpError};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

pub(crate) const REFUSAL_DELAY: Duration = Duration::from_millis(POLL_WAIT_MS);
pub(crate) const MAX_POLL_BYTES: usize = 1 << 20;
/// A poll up to this size, which lists over a hundred runs, is read at once.
const MAX_SMALL_POLL_BYTES: usize = 16 << 10;
/// The bytes of larger polls of one address that are read and verified at a time.
const MAX_ADDRESS_BYTES: usize = 2 << 20;
/// A body that is incomplete after this long stops counting toward [`MAX_ADDRESS_BYTES`].
const BODY_PERMIT_TIMEOUT: Duration = Duration::from_millis(250);
/// About a quarter of what a node can serve.
const OPERATOR_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// An operator may be this far ahead of its rate. Its polls then wait, for at most as long.
const OPERATOR_BURST: Duration = Duration::from_secs(1);
/// A key's sequence is compared for this long, so a builder whose clock was set back is served again.
const SEQUENCE_LIFETIME: Duration = Duration::from_millis(POLL_WAIT_MS);
/// The polls of one address whose keys are not delegated. A new builder may poll before its delegation.
const UNDELEGATED_POLLS_PER_SECOND: u32 = 500;
/// The polls of one address that name a delegated key and lack its signature.
const FORGED_POLLS_PER_SECOND: u32 = 500;
/// The latest connections of each key that are exempt from that limit. A builder uses two.
const MAX_VERIFIED_PEER_COUNT: usize = 8;

/// Counts the polls of each address in the current second.
#[derive(Default)]
struct RateWindow(Option<(Instant, HashMap<IpAddr, u32>)>);

impl RateWindow {
    fn get_counts(&mut self) -> &mut HashMap<IpAddr, u32> {
        self.0
            .take_if(|(started_at, _)| started_at.elapsed() >= Duration::from_secs(1));
        &mut self
            .0
            .get_or_insert_with(|| (Instant::now(), HashMap::new()))
            .1
    }
}

/// The newest verified poll of a delegated key.
struct LastPoll {
    operator: OperatorId,
    sequence: u64,
    received_at: Instant,
    /// Whether an older poll has followed it. A builder has two in flight, so one may.
    has_outdated_poll: bool,
}

impl LastPoll {
    fn supersedes(&self, sequence: u64) -> bool {
        sequence <= self.sequence && self.received_at.elapsed() < SEQUENCE_LIFETIME
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Admission {
    /// Serve the poll after this delay.
    Delayed(Duration),
    /// Answer it at once, with an empty response.
    Outdated,
    /// Refuse it after [`REFUSAL_DELAY`], for this reason.
    Refused(&'static str),
}

#[derive(Default)]
pub(crate) struct PollLimiter {
    addresses: Mutex<HashMap<IpAddr, Arc<Semaphore>>>,
    /// Each has the connections of its latest verified polls, the newest first.
    delegated_keys: Mutex<HashMap<PublicKey, VecDeque<SocketAddr>>>,
    undelegated_polls: Mutex<RateWindow>,
    forged_polls: Mutex<RateWindow>,
    last_polls: Mutex<HashMap<PublicKey, LastPoll>>,
    /// When each operator's polls so far are paid for at [`OPERATOR_BYTES_PER_SECOND`].
    paid_times: Mutex<HashMap<OperatorId, Instant>>,
}

impl PollLimiter {
    /// Reads and decodes the body of `request` from `address`. A body takes a permit only once it has
    /// begun to arrive, and a slow one is finished without it, so that it blocks no other poll.
    pub(crate) async fn read_body<T: BorshDeserialize>(
        &self,
        address: IpAddr,
        request: Request,
    ) -> Result<(T, Option<OwnedSemaphorePermit>), HttpError> {
        let (parts, body) = request.into_parts();
        let length = body.size_hint().upper().unwrap_or(u64::MAX);
        let length = length.min(MAX_POLL_BYTES as u64) as usize;
        let mut chunks = body.into_data_stream().peekable();
        Pin::new(&mut chunks).peek().await;
        let permit = self.admit_body(address, length).await?;
        let request = Request::from_parts(parts, Body::from_stream(chunks));
        let mut decoding = pin!(Borsh::<T>::from_request(request, &()));
        if let Ok(result) = timeout(BODY_PERMIT_TIMEOUT, &mut decoding).await {
            return Ok((result?.0, permit));
        }
        drop(permit);
        Ok((decoding.await?.0, None))
    }

    /// Waits until a body of `byte_count` from `address` may be read.
    async fn admit_body(
        &self,
        address: IpAddr,
        byte_count: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, HttpError> {
        if byte_count <= MAX_SMALL_POLL_BYTES {
            return Ok(None);
        }
        let permit = self
            .get_semaphore(address)
            .acquire_many_owned(byte_count as u32);
        timeout(REFUSAL_DELAY, permit)
            .await
            .map(Result::ok)
            .map_err(|_| {
                HttpError::overloaded(format!(
                    "{MAX_ADDRESS_BYTES} bytes of polls from {address} are in progress"
                ))
            })
    }

    fn get_semaphore(&self, address: IpAddr) -> Arc<Semaphore> {
        let mut addresses = self.addresses.lock();
        if addresses.len() == addresses.capacity() {
            addresses.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            // The next scan waits for as many insertions as this one kept.
            let kept_count = addresses.len();
            addresses.reserve(kept_count);
        }
        let create_semaphore = || Arc::new(Semaphore::new(MAX_ADDRESS_BYTES));
        addresses
            .entry(address)
            .or_insert_with(create_semaphore)
            .clone()
    }

    pub(crate) fn set_delegated(&self, key: PublicKey, is_delegated: bool) {
        let mut keys = self.delegated_keys.lock();
        if is_delegated {
            keys.entry(key).or_default();
        } else {
            keys.remove(&key);
        }
    }

    /// Returns a refusal if the address of `peer` is over its rate of polls by undelegated keys, or of
    /// forged polls. The second rate spares the connections on which `signer` has been verified.
    pub(crate) fn check_sender(&self, peer: SocketAddr, signer: &PublicKey) -> Option<Admission> {
        if let Some(verified_peers) = self.delegated_keys.lock().get(signer) {
            let count = *self.forged_polls.lock().get_counts().get(&peer.ip())?;
            return (count >= FORGED_POLLS_PER_SECOND && !verified_peers.contains(&peer))
                .then_some(Admission::Refused(
                    "this address exceeds 500 polls per second with invalid signatures",
                ));
        }
        let mut window = self.undelegated_polls.lock();
        let count = window.get_counts().entry(peer.ip()).or_default();
        *count += 1;
        (*count > UNDELEGATED_POLLS_PER_SECOND).then_some(Admission::Refused(
            "this address exceeds 500 polls per second by keys that no operator has delegated",
        ))
    }

    pub(crate) fn record_signature_check(
        &self,
        peer: SocketAddr,
        signer: &PublicKey,
        is_valid: bool,
    ) {
        let mut keys = self.delegated_keys.lock();
        let Some(verified_peers) = keys.get_mut(signer) else {
            return;
        };
        verified_peers.retain(|other| *other != peer);
        if is_valid {
            verified_peers.push_front(peer);
            verified_peers.truncate(MAX_VERIFIED_PEER_COUNT);
        } else {
            *self
                .forged_polls
                .lock()
                .get_counts()
                .entry(peer.ip())
                .or_default() += 1;
        }
    }

    /// Judges a poll whose signature is not verified yet, and so charges no operator.
    pub(crate) fn check_poll(&self, signer: &PublicKey, sequence: u64) -> Admission {
        let mut last_polls = self.last_polls.lock();
        let Some(last) = last_polls.get_mut(signer) else {
            return Admission::Delayed(Duration::ZERO);
        };
        if last.supersedes(sequence) {
            return if !std::mem::replace(&mut last.has_outdated_poll, true) {
                Admission::Outdated
            } else {
                Admission::Refused("the poll's sequence is not above its key's last one")
            };
        }
        let paid_at = self.paid_times.lock().get(&last.operator).copied();
        let debt = paid_at.map_or(Duration::ZERO, |time| time - Instant::now());
        match debt.saturating_sub(OPERATOR_BURST) {
            delay if delay <= OPERATOR_BURST => Admission::Delayed(delay),
            _ => Admission::Refused("the polls of this operator exceed 16 MiB per second"),
        }
    }

    /// Charges `operator` for a verified poll, unless it is a replay, which anyone can send.
    pub(crate) fn charge_poll(
        &self,
        (signer, operator): (PublicKey, OperatorId),
        sequence: u64,
        byte_count: usize,
    ) {
        let (mut last_polls, now) = (self.last_polls.lock(), Instant::now());
        if last_polls
            .get(&signer)
            .is_some_and(|last| last.supersedes(sequence))
        {
            return;
        }
        let last = LastPoll {
            operator,
            sequence,
            received_at: now,
            has_outdated_poll: false,
        };
        last_polls.insert(signer, last);
        let cost = Duration::from_secs_f64(byte_count as f64 / OPERATOR_BYTES_PER_SECOND);
        let mut paid_times = self.paid_times.lock();
        let paid_at = paid_times.entry(operator).or_insert(now);
        *paid_at = now.max(*paid_at) + cost;
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::SecretKey;

    use super::*;

    const IMMEDIATE: Admission = Admission::Delayed(Duration::ZERO);

    #[tokio::test(start_paused = true)]
    async fn undelegated_keys_share_a_rate_that_affects_no_builder_and_no_other_address() {
        let limiter = PollLimiter::default();
        let [first, second] = [1, 2].map(|index| SocketAddr::from(([127, 0, 0, index], 1)));
        let [key, other_key] = [(); 2].map(|()| SecretKey::generate().public_key());
        limiter.set_delegated(key, true);
        let refusals = (0..600).filter_map(|_| limiter.check_sender(first, &other_key));
        assert_eq!(refusals.count(), 100);
        assert_eq!(limiter.check_sender(first, &key), None);
        assert_eq!(limiter.check_sender(second, &other_key), None);
        limiter.set_delegated(key, false);
        assert!(limiter.check_sender(first, &key).is_some());
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(limiter.check_sender(first, &other_key), None);
    }

    #[tokio::test(start_paused = true)]
    async fn forged_polls_share_a_rate_that_affects_no_verified_connection_and_no_other_address() {
        let limiter = PollLimiter::default();
        let key = SecretKey::generate().public_key();
        let create_peer = |index, port| SocketAddr::from(([127, 0, 0, index], port));
        let send_poll = |peer, is_valid| {
            let is_admitted = limiter.check_sender(peer, &key).is_none();
            is_admitted.then(|| limiter.record_signature_check(peer, &key, is_valid))
        };
        limiter.set_delegated(key, true);
        // The connection from port 2 forges polls after a valid one.
        assert_eq!(
            (1..3)
                .filter_map(|port| send_poll(create_peer(1, port), true))
                .count(),
            2
        );
        let checks = (0..900).filter_map(|index| send_poll(create_peer(1, 2 + index % 3), false));
        assert_eq!(checks.count(), 500);
        assert!(send_poll(create_peer(1, 1), true).is_some());
        assert!(send_poll(create_peer(2, 2), true).is_some());
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(send_poll(create_peer(1, 9), true).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn replays_are_refused_and_cost_their_operator_nothing() {
        let limiter = PollLimiter::default();
        let key = SecretKey::generate().public_key();
        for _ in 0..100 {
            limiter.charge_poll((key, OperatorId(0)), 5, 1 << 20);
        }
        assert_eq!(limiter.check_poll(&key, 4), Admission::Outdated);
        assert!(matches!(limiter.check_poll(&key, 5), Admission::Refused(_)));
        assert_eq!(limiter.check_poll(&key, 6), IMMEDIATE);
        tokio::time::sleep(SEQUENCE_LIFETIME).await;
        assert_eq!(limiter.check_poll(&key, 1), IMMEDIATE);
    }

    #[tokio::test(start_paused = true)]
    async fn the_keys_of_an_operator_share_a_rate_that_affects_no_other_operator() {
        let limiter = PollLimiter::default();
        let builders = [0, 0, 1].map(|id| (SecretKey::generate().public_key(), OperatorId(id)));
        for (builder, byte_count) in builders.into_iter().zip([24 << 20, 0, 1 << 20]) {
            limiter.charge_poll(builder, 1, byte_count);
        }
        assert_eq!(
            limiter.check_poll(&builders[1].0, 2),
            Admission::Delayed(OPERATOR_BURST / 2)
        );
        limiter.charge_poll(builders[0], 2, 16 << 20);
        assert!(matches!(
            limiter.check_poll(&builders[1].0, 2),
            Admission::Refused(_)
        ));
        assert_eq!(limiter.check_poll(&builders[2].0, 2), IMMEDIATE);
    }

    #[tokio::test(start_paused = true)]
    async fn large_polls_of_one_address_delay_no_small_poll_and_no_other_address() {
        let limiter = PollLimiter::default();
        let [first, second] = [1, 2].map(|index| IpAddr::from([127, 0, 0, index]));
        let _permit = limiter.admit_body(first, MAX_ADDRESS_BYTES).await.unwrap();
        assert!(limiter.admit_body(first, 100_000).await.is_err());
        assert!(limiter.admit_body(first, 1_000).await.is_ok());
        assert!(limiter.admit_body(second, 100_000).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_block_no_large_poll_of_their_address() {
        let limiter = PollLimiter::default();
        let address = IpAddr::from([127, 0, 0, 1]);
        // Each body has two bytes and no declared length, so it counts as `MAX_POLL_BYTES`.
        let read_body = |delay_seconds: [u64; 2]| {
            let chunks = futures::stream::iter(delay_seconds).then(|seconds| async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                std::io::Result::Ok(vec![7])
            });
            let request = Request::new(Body::from_stream(chunks));
            async {
                limiter
                    .read_body::<[u8; 2]>(address, request)
                    .await
                    .unwrap()
                    .0
            }
        };
        let delays = [vec![[20, 0]; 100], vec![[0, 25]; 2], vec![[1, 0]]].concat();
        let bodies = futures::future::join_all(delays.into_iter().map(read_body)).await;
        assert_eq!(bodies, [[7, 7]; 103]);
    }
}
