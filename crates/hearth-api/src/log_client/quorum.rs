//! Collects a majority's attestations of what one replica has answered.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::BorshSerialize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{Charter, MAX_ENTRY_BYTES, Replica, Signed, Submission};
use hearth_io::RequestError;
use hearth_io::wire::{encode, fetch_borsh};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::{LogClient, LogError};
use crate::Backoff;
use crate::attestation::{ATTEST_PATH, Attestation, AttestationRequest, Claim, SubmissionRef};
use crate::log::{AppendResult, NETWORK_HEADER, Rejection, UNREACHABLE_HEADER};
use crate::receipt_proof::ReceiptProof;
use crate::relay::RELAY_DELAY;
use crate::replica_set::Responder;

const MAX_ATTESTATION_BYTES: usize = 1024;
/// With one more submission, it fits the limit on a query's body.
const MAX_CLAIM_BYTES: usize = 128 << 10;
/// Bounds the connections to a replica that does not answer.
const MAX_REQUESTS_PER_REPLICA: usize = 64;
/// It grows by this much with each attempt at one replica that times out.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Once a majority has answered without agreeing, the other replicas get this long, plus the time
/// that the majority took.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const FIRST_PACED_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

impl LogClient {
    fn create_backoff(&self) -> Backoff {
        let first_delay = if self.is_paced {
            FIRST_PACED_RETRY_DELAY
        } else {
            FIRST_RETRY_DELAY
        };
        Backoff::new(first_delay, MAX_RETRY_DELAY)
    }

    /// Returns the attestation that `signer` has signed for `request`. `replica` is `signer`, or a
    /// follower that relays the request to it.
    async fn request_attestation(
        &self,
        replica: &Replica,
        signer: &Replica,
        request: &AttestationRequest,
        timeout: Duration,
    ) -> Result<Attestation, RequestError> {
        let request_hash = request.compute_hash();
        let create_permits = || Arc::new(Semaphore::new(MAX_REQUESTS_PER_REPLICA));
        let permits = self
            .replicas
            .attestation_permits
            .lock()
            .entry(replica.id)
            .or_insert_with(create_permits)
            .clone();
        let permit = permits.acquire_owned().await;
        let url = self.replicas.overrides.resolve_url(&replica.url) + ATTEST_PATH;
        let mut request = self
            .http
            .post(url)
            .body(encode(request))
            .timeout(timeout)
            .header(NETWORK_HEADER, self.replicas.network.to_string());
        if signer.id != replica.id {
            request = request.header(UNREACHABLE_HEADER, signer.id);
        }
        // The request outlives a call that has its majority, since cancelling it closes the connection.
        let task =
            tokio::spawn(
                async move { (fetch_borsh(request, MAX_ATTESTATION_BYTES).await, permit).0 },
            );
        let signed: Signed<Attestation> = task
            .await
            .map_err(|error| RequestError::Malformed(error.into()))??;
        if (signed.signer, signed.body.request_hash) != (signer.key, request_hash)
            || signed.verify(&self.replicas.network).is_err()
        {
            return Err(RequestError::Malformed(std::io::Error::other(format!(
                "replica {} did not sign the attestation for this request",
                signer.id
            ))));
        }
        Ok(signed.body)
    }

    /// Fails unless `signer` signs that [`Claim::create_protocol_probe`] is false. So only a replica
    /// itself can lower what its answers need.
    pub(super) async fn verify_old_protocol(
        &self,
        replica: &Replica,
        signer: &Replica,
        timeout: Duration,
    ) -> Result<Attestation, RequestError> {
        let request = AttestationRequest {
            nonce: rand::random(),
            log_size: 0,
            claim: Claim::create_protocol_probe(),
        };
        let attestation = self
            .request_attestation(replica, signer, &request, timeout)
            .await?;
        if attestation.is_true {
            return Err(RequestError::Malformed(std::io::Error::other(format!(
                "the response lacks the signature of replica {}",
                signer.id
            ))));
        }
        Ok(attestation)
    }

    /// [`Self::request_attestation`]. A replica of release 0.2.0 cannot decode [`Claim::Rejections`],
    /// and counts as agreeing with its leader.
    async fn fetch_attestation(
        &self,
        replica: &Replica,
        signer: &Replica,
        request: &AttestationRequest,
        timeout: Duration,
    ) -> Result<Attestation, RequestError> {
        let result = self.request_attestation(replica, signer, request, timeout);
        match result.await {
            Err(RequestError::Status(_)) if matches!(request.claim, Claim::Rejections(_)) => {
                Ok(Attestation {
                    is_true: true,
                    ..self.verify_old_protocol(replica, signer, timeout).await?
                })
            }
            result => result,
        }
    }

    /// Returns the attestations of a majority of the replicas of `charter` that find `claim` true
    /// and satisfy `is_sufficient`, which gets the replica's id. Returns `None` if a majority answers
    /// but too few of them qualify.
    pub(super) async fn collect_attestations(
        &self,
        charter: &Charter,
        log_size: u64,
        claim: &Claim,
        is_sufficient: impl Fn(u64, &Attestation) -> bool,
    ) -> Result<Option<Vec<Attestation>>, LogError> {
        let request = &AttestationRequest {
            nonce: rand::random(),
            log_size,
            claim: claim.clone(),
        };
        // The latest failure of each replica that has not answered, by index.
        let indexes = 0..charter.replicas.len();
        let errors = &Mutex::new(BTreeMap::from_iter(
            indexes
                .clone()
                .map(|index| (index, RequestError::TimedOut(self.timeout))),
        ));
        // The index of each replica that has answered and not relayed, with its leader.
        let relays = &Mutex::new(Vec::<(usize, Option<u64>)>::new());
        let ask_followers = |index: usize| async move {
            let leader = &charter.replicas[index];
            loop {
                tokio::time::sleep(RELAY_DELAY).await;
                let relay = relays
                    .lock()
                    .extract_if(.., |(_, id)| *id == Some(leader.id))
                    .next();
                if let Some((relay_index, _)) = relay
                    && let Ok(attestation) = self
                        .fetch_attestation(
                            &charter.replicas[relay_index],
                            leader,
                            request,
                            FIRST_ATTEMPT_TIMEOUT,
                        )
                        .await
                {
                    return attestation;
                }
            }
        };
        let ask_directly = |index: usize| async move {
            let replica = &charter.replicas[index];
            let mut timeout = FIRST_ATTEMPT_TIMEOUT;
            let mut backoff = self.create_backoff();
            loop {
                let error = match self
                    .fetch_attestation(replica, replica, request, timeout)
                    .await
                {
                    Ok(attestation) => return attestation,
                    Err(error) => error,
                };
                if matches!(&error, RequestError::Transport(cause) if cause.is_timeout()) {
                    timeout += FIRST_ATTEMPT_TIMEOUT;
                }
                errors.lock().insert(index, error);
                backoff.wait().await;
            }
        };
        let page_majority =
            matches!(claim, Claim::Leaves { .. }).then_some(&self.replicas.page_majority);
        let ask_replica = |index: usize| async move {
            if let Some(page_majority) = page_majority {
                page_majority.delay_hedge(charter.replicas[index].id).await;
            }
            let attestation = tokio::select! {
                attestation = ask_directly(index) => attestation,
                attestation = ask_followers(index) => attestation,
            };
            errors.lock().remove(&index);
            relays.lock().push((index, attestation.leader_id));
            (charter.replicas[index].id, attestation)
        };
        let mut responses = FuturesUnordered::from_iter(indexes.map(ask_replica));
        let start_time = Instant::now();
        let majority = charter.get_majority();
        let mut deadline = start_time + self.timeout;
        let mut supporters = BTreeMap::new();
        let mut count = 0;
        while let Ok(Some((id, attestation))) = timeout_at(deadline, responses.next()).await {
            if attestation.charter_sequence > charter.sequence {
                self.request_charter_refresh();
            }
            if attestation.is_true && is_sufficient(id, &attestation) {
                supporters.insert(id, attestation);
            }
            if supporters.len() == majority {
                if let Some(page_majority) = page_majority {
                    page_majority.set_replicas(supporters.keys().copied().collect());
                }
                return Ok(Some(supporters.into_values().collect()));
            }
            count += 1;
            if count == majority {
                deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT + start_time.elapsed());
            }
        }
        match errors.lock().pop_first().filter(|_| count < majority) {
            Some((index, source)) => Err(LogError::Unavailable {
                url: self
                    .replicas
                    .overrides
                    .resolve_url(&charter.replicas[index].url),
                source,
            }),
            None => Ok(None),
        }
    }

    /// Whether [`Self::collect_attestations`] succeeds under the newest charter.
    pub(super) async fn check_claim(
        &self,
        log_size: u64,
        claim: &Claim,
        is_sufficient: &(dyn Fn(u64, &Attestation) -> bool + Sync),
    ) -> Result<bool, LogError> {
        let collect = |charter: Arc<Charter>| async move {
            self.collect_attestations(&charter, log_size, claim, is_sufficient)
                .await
        };
        Ok(self
            .run_with_charter(Duration::ZERO, collect)
            .await?
            .is_some())
    }

    /// Returns the largest size that the first majority to answer has during the call.
    pub(crate) async fn fetch_attested_size(&self) -> Option<u64> {
        let hash = crate::attestation::hash_amendments(&[]);
        let claim = &Claim::Amendments { count: 0, hash };
        let collect = |charter: Arc<Charter>| async move {
            self.collect_attestations(&charter, 0, claim, |_, _| true)
                .await
        };
        let attestations = self
            .run_with_charter(Duration::ZERO, collect)
            .await
            .ok()??;
        attestations.iter().map(|each| each.log_size).max()
    }

    /// Whether `proof` makes [`Self::check_results`] unnecessary. It counts only under the newest
    /// charter that one of its signers knows.
    pub(super) fn check_proof(
        &self,
        proof: &ReceiptProof,
        submissions: &[Submission],
        results: &[AppendResult],
    ) -> bool {
        let charter = self.get_charter();
        let mut attestations = proof.attestations.iter();
        attestations.all(|signed| signed.body.charter_sequence <= charter.sequence)
            && proof.proves_results(&self.replicas.network, &charter, submissions, results)
    }

    /// Whether a majority holds each submission that has a receipt, and refuses each other one.
    pub(super) async fn check_results(
        &self,
        submissions: &[Submission],
        results: &mut [AppendResult],
        responder: &Responder,
    ) -> Result<bool, LogError> {
        Ok(self
            .check_responder(submissions, results, responder)
            .await?
            && self.check_rejections(submissions, results).await?)
    }

    /// Checks the receipts. With a rejection, a majority must also follow `responder`, or relay the
    /// rejection too: that is all that replicas of release 0.2.0 check of one.
    async fn check_responder(
        &self,
        submissions: &[Submission],
        results: &mut [AppendResult],
        responder: &Responder,
    ) -> Result<bool, LogError> {
        let has_rejection = results.iter().any(Result::is_err);
        let other_leader_id = OnceLock::new();
        let is_sufficient = |_, attestation: &Attestation| match attestation.leader_id {
            _ if !has_rejection => true,
            Some(id) if Some(id) == responder.forwarded_to => {
                let _ = other_leader_id.set(id);
                true
            }
            leader_id => leader_id == Some(responder.id),
        };
        if !self
            .check_receipts(submissions, results, &is_sufficient)
            .await?
        {
            return Ok(false);
        }
        let Some(&leader_id) = other_leader_id.get() else {
            return Ok(true);
        };
        let is_confirmed = self
            .resubmit_rejected(submissions, results, responder.id, leader_id)
            .await;
        Ok(is_confirmed
            && self
                .check_receipts(submissions, results, &|_, _| true)
                .await?)
    }

    async fn check_receipts(
        &self,
        submissions: &[Submission],
        results: &[AppendResult],
        is_sufficient: &(dyn Fn(u64, &Attestation) -> bool + Sync),
    ) -> Result<bool, LogError> {
        let receipts = submissions
            .iter()
            .zip(results)
            .filter_map(|(submission, result)| {
                let receipt = result.as_ref().ok()?;
                Some((receipt.index, SubmissionRef::new(submission, receipt)))
            });
        let mut chunks = split_claim_items(receipts);
        // `is_sufficient` applies even without a receipt.
        if chunks.is_empty() && !results.is_empty() {
            chunks.push(Vec::new());
        }
        for receipts in chunks {
            let sizes = receipts.iter().map(|(index, _)| index.saturating_add(1));
            let log_size = sizes.max().unwrap_or(0);
            if !self
                .check_claim(log_size, &Claim::Receipts(receipts), is_sufficient)
                .await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A rate limit decides nothing, and no log admits a submission above [`MAX_ENTRY_BYTES`].
    async fn check_rejections(
        &self,
        submissions: &[Submission],
        results: &mut [AppendResult],
    ) -> Result<bool, LogError> {
        // Otherwise a throttled publisher would upload its later batches to every replica, at each retry.
        let mut is_throttled = false;
        for rejection in results
            .iter_mut()
            .filter_map(|result| result.as_mut().err())
        {
            is_throttled |= *rejection == Rejection::RateLimited;
            if is_throttled && matches!(rejection, Rejection::MissingObject(_)) {
                *rejection = Rejection::RateLimited;
            }
        }
        let rejections = submissions
            .iter()
            .zip(results)
            .filter_map(|(submission, result)| {
                let rejection = result.as_ref().err()?;
                (*rejection != Rejection::RateLimited
                    && encode(submission).len() <= MAX_ENTRY_BYTES)
                    .then(|| (submission.clone(), rejection.clone()))
            });
        for rejections in split_claim_items(rejections) {
            if !self
                .check_claim(0, &Claim::Rejections(rejections), &|_, _| true)
                .await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Repeats `attempt` until it returns a value, and avoids each replica that gave none.
    pub(super) async fn retry_until_attested<T, F>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, LogError>
    where
        F: Future<Output = Result<(Option<T>, Responder), LogError>>,
    {
        let deadline = Instant::now() + self.timeout;
        let mut backoff = self.create_backoff();
        loop {
            let Responder { id, url, .. } = match attempt().await? {
                (Some(value), _) => return Ok(value),
                (None, responder) => responder,
            };
            self.replicas.set.skip_replica(id);
            if Instant::now() >= deadline {
                let cause = std::io::Error::other("no majority of the replicas confirms it");
                return Err(LogError::Unavailable {
                    url,
                    source: RequestError::Malformed(cause),
                });
            }
            backoff.wait().await;
        }
    }

    /// Returns a result of `fetch` that a majority attests to be true, and no older than this call.
    /// `describe` gives its log size, its claim, and any further claim that no later leaf changes.
    pub(super) async fn fetch_current<T, F>(
        &self,
        fetch: impl Fn() -> F,
        describe: fn(&T) -> (u64, Claim, Option<Claim>),
    ) -> Result<T, LogError>
    where
        F: Future<Output = Result<(T, Responder), LogError>>,
    {
        // Each replica's first size during the call. The next result covers it, however busy the log is.
        let first_sizes = &Mutex::new(BTreeMap::new());
        let fetch = &fetch;
        self.retry_until_attested(|| async move {
            let mut is_repetition = false;
            loop {
                let (value, responder) = fetch().await?;
                let (log_size, claim, immutable_claim) = describe(&value);
                let is_current = |id, attestation: &Attestation| {
                    *first_sizes.lock().entry(id).or_insert(attestation.log_size) <= log_size
                        || attestation.is_latest
                };
                let check_immutable_claim = async {
                    match &immutable_claim {
                        Some(claim) => self.check_claim(log_size, claim, &|_, _| true).await,
                        None => Ok(true),
                    }
                };
                let verdicts = futures::try_join!(
                    self.check_claim(log_size, &claim, &is_current),
                    check_immutable_claim
                )?;
                let is_attested = verdicts == (true, true);
                if is_attested || std::mem::replace(&mut is_repetition, true) {
                    return Ok((is_attested.then_some(value), responder));
                }
            }
        })
        .await
    }
}

/// Returns `items` in nonempty chunks, each of which ends once it has [`MAX_CLAIM_BYTES`].
fn split_claim_items<T: BorshSerialize>(items: impl Iterator<Item = T>) -> Vec<Vec<T>> {
    let mut items = items.peekable();
    let mut chunks = Vec::new();
    while items.peek().is_some() {
        let mut chunk = Vec::new();
        let mut byte_count = 0;
        while let Some(item) = items.next_if(|_| byte_count < MAX_CLAIM_BYTES) {
            byte_count += encode(&item).len();
            chunk.push(item);
        }
        chunks.push(chunk);
    }
    chunks
}
