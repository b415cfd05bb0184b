//! Carries out an operator's requests on a replica that waits in recovery: a declaration of lost
//! replicas, and the proposal and the start of an epoch after a loss of data.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use hearth_consensus::Position;
use hearth_core::{Charter, MultiSigned, PublicKey, Signature};
use hearth_io::wire::encode;
use hearth_tlog::Hash;
use hearth_transfer::run_blocking;
use tokio::time::sleep;

use super::base_selection::select_base;
use super::certificates::exchange_certificates;
use super::discovery::Discovery;
use super::peer::PeerRequest;
use super::{Node, NodeError};
use crate::StoreError;
use crate::epoch::{
    Base, CHUNK_BYTES, Certificate, CertifiedEpoch, Epoch, SignerState, get_curator_quorum,
    verify_proposal, write_base_chunk,
};
use crate::recovery_request::{EpochProposal, LossDeclaration, RecoveryRequest, Responder};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a proposal waits for replicas that are still starting.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(6);
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers the hash of the whole base, and a restart of the signer.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a signer may be unreachable while it restarts, apart from reading its log.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_PAGE_LENGTH: u64 = hearth_tlog::TILE_WIDTH;

/// What the replica that has the operator's request asks of the others, and of itself.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum EpochRequest {
    /// To [`LogDescription`].
    DescribeLog,
    /// To `Option<(Vec<(u64, Bytes)>, u64)>`, as `Consensus::read_commands`.
    ReadCommands { start: u64 },
    /// To a bundle of the first leaves of `start..end` in the index.
    ReadLeaves { start: u64, end: u64 },
    /// To `()`, if the replica would sign.
    CheckEpoch(Epoch),
    /// To `()`.
    WriteBase {
        base: Base,
        offset: u64,
        bytes: Bytes,
    },
    /// To `Result<Signature, String>`. After a failure of the request, repeat it.
    SignEpoch(MultiSigned<Epoch>),
}

/// What a proposal needs to know about a replica.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct LogDescription {
    key: PublicKey,
    state: SignerState,
    pub committed_index: u64,
    /// The size and the root of its index, which is ahead of a damaged Raft log.
    pub index_tree: (u64, Hash),
    voter_ids: BTreeSet<u64>,
    /// The highest epoch that the replica has entered or signed.
    max_number: u64,
}

pub(super) type Survey = BTreeMap<u64, LogDescription>;

/// Sends `request` to replica `id`, which may be this one.
pub(super) async fn call_replica<T: BorshDeserialize>(
    node: &Arc<Node>,
    id: u64,
    request: EpochRequest,
) -> anyhow::Result<T> {
    let timeout = match request {
        EpochRequest::DescribeLog => DESCRIPTION_TIMEOUT,
        EpochRequest::SignEpoch(_) => SIGNATURE_TIMEOUT,
        _ => TRANSFER_TIMEOUT,
    };
    let response = if id == node.id {
        node.answer_epoch_request(request).await?.into()
    } else {
        let body = hearth_core::encode(&PeerRequest::Epoch(request)).into();
        node.consensus.call_peer(id, body, timeout).await?
    };
    Ok(borsh::from_slice(&response)?)
}

/// Serves the requests in the data directory, one at a time.
pub(super) async fn serve_operator(
    node: &Arc<Node>,
    discovery: &Arc<Discovery>,
    listen_deadline: Instant,
) -> Infallible {
    loop {
        sleep(POLL_INTERVAL).await;
        let (request, responder) = match Responder::take_request(node.blobs.get_root()) {
            Ok(Some(taken)) => taken,
            Ok(None) => continue,
            Err(error) => {
                tracing::warn!("cannot read the recovery request: {error:#}");
                continue;
            }
        };
        match request {
            RecoveryRequest::DeclareLost(ids) => {
                responder.send_response(declare_lost(node, discovery, &ids).await);
            }
            RecoveryRequest::ProposeEpoch(declaration) => {
                let propose = async {
                    // Replicas with later amendments or a later epoch make contact until then.
                    tokio::time::sleep_until(listen_deadline.into()).await;
                    propose_epoch(node, discovery, declaration).await
                };
                tokio::select! {
                    result = propose => responder.send_response(result),
                    () = responder.wait_for_client_exit() => {}
                }
            }
            RecoveryRequest::StartEpoch(proposal) => match certify_epoch(node, proposal).await {
                Ok(next) => enter_epoch(node, discovery.clone(), next, responder).await,
                Err(error) => responder.send_response(Err::<(), _>(error)),
            },
        }
    }
}

async fn declare_lost(
    node: &Node,
    discovery: &Discovery,
    ids: &BTreeSet<u64>,
) -> anyhow::Result<()> {
    let chain = discovery.get_chain();
    let mut known_ids = node.consensus.list_peer_ids();
    let replicas = discovery.list_all_replicas(&chain.amendments);
    known_ids.extend(replicas.map(|replica| replica.id).chain([node.id]));
    let unknown_ids = ids - &known_ids;
    ensure!(
        unknown_ids.is_empty(),
        "this replica knows the replicas {known_ids:?} and not {unknown_ids:?}, so nothing was declared; \
         pass the ids that its `/health` names"
    );
    Ok(node.consensus.declare_lost(ids).await?)
}

async fn survey_replicas(node: &Arc<Node>) -> Survey {
    let describe = async |id| {
        let result = call_replica(node, id, EpochRequest::DescribeLog).await;
        Some((id, result.ok()?))
    };
    let ids = node.consensus.list_peer_ids().into_iter().chain([node.id]);
    let descriptions = join_all(Vec::from_iter(ids.map(describe))).await;
    descriptions.into_iter().flatten().collect()
}

fn find_most_advanced(survey: &Survey) -> anyhow::Result<(u64, &LogDescription)> {
    let logs = survey.iter().map(|(id, log)| (*id, log));
    logs.max_by_key(|(_, log)| (log.state.last, log.committed_index))
        .context("this replica is stopping")
}

/// Returns the replicas of `charter` that have answered.
fn list_signers(survey: &Survey, charter: &Charter) -> BTreeMap<u64, SignerState> {
    let signers = charter.replicas.iter().filter_map(|replica| {
        let log = survey.get(&replica.id)?;
        (log.key == replica.key).then_some((replica.id, log.state))
    });
    signers.collect()
}

/// Returns the replicas that may hold later entries, and have neither answered nor been named as lost.
fn list_missing_ids(
    survey: &Survey,
    charter: &Charter,
    lost_ids: &BTreeSet<u64>,
) -> anyhow::Result<BTreeSet<u64>> {
    let mut ids = BTreeSet::from_iter(charter.replicas.iter().map(|replica| replica.id));
    let (_, source) = find_most_advanced(survey)?;
    if source.state.last != Position::default() {
        ids.extend(&source.voter_ids);
    }
    ids.retain(|id| !survey.contains_key(id) && !lost_ids.contains(id));
    Ok(ids)
}

fn check_answers(
    survey: &Survey,
    charter: &Charter,
    missing_ids: &BTreeSet<u64>,
) -> anyhow::Result<()> {
    let member_ids = BTreeSet::from_iter(charter.replicas.iter().map(|replica| replica.id));
    let signer_ids = BTreeSet::from_iter(list_signers(survey, charter).into_keys());
    ensure!(
        signer_ids.len() >= charter.get_majority(),
        "the newest history has the voters {member_ids:?}, of which only {signer_ids:?} answered; \
         start a majority of them with their key files, also with empty disks, or start a replica or mirror that holds a later log"
    );
    let ids = Vec::from_iter(missing_ids.iter().map(u64::to_string)).join(" ");
    ensure!(
        missing_ids.is_empty(),
        "replicas {missing_ids:?} do not answer, and may hold later entries; start them, or add them to the command: `declare-lost {ids}`"
    );
    Ok(())
}

async fn propose_epoch(
    node: &Arc<Node>,
    discovery: &Discovery,
    declaration: LossDeclaration,
) -> anyhow::Result<EpochProposal> {
    let lost_ids = &declaration.lost_ids | &node.consensus.list_absent_ids().await;
    // Replicas that have all lost their disks learn their later peers only from the mirrors.
    let mut mirror_urls = discovery.discover_mirrors(&declaration).await;
    let deadline = Instant::now() + SURVEY_TIMEOUT;
    let (survey, known_charter, mut missing_ids) = loop {
        let survey = survey_replicas(node).await;
        let charter = discovery.get_chain().charter.clone();
        let missing_ids = list_missing_ids(&survey, &charter, &lost_ids)?;
        if check_answers(&survey, &charter, &missing_ids).is_ok() || Instant::now() > deadline {
            break (survey, charter, missing_ids);
        }
        sleep(RETRY_DELAY).await;
    };
    mirror_urls.extend(known_charter.services.mirror_urls);
    let (source_id, source) = find_most_advanced(&survey)?;
    let selected = select_base(
        node,
        source_id,
        survey.clone(),
        mirror_urls,
        declaration.omitted_mirror_urls,
    )
    .await?;
    let current: LogDescription = call_replica(node, source_id, EpochRequest::DescribeLog).await?;
    ensure!(
        current.state == source.state,
        "the log of replica {source_id} has changed during its replay"
    );
    missing_ids.extend(list_missing_ids(&survey, &selected.charter, &lost_ids)?);
    check_answers(&survey, &selected.charter, &missing_ids)?;
    ensure!(
        selected.base.size > 1 || declaration.allow_empty_log,
        "no source holds more than the genesis leaf, so every entry would be lost; name a current mirror with `--mirror URL`, \
         or continue without any entry with `--allow-empty-log`"
    );
    let used_numbers = survey.values().map(|log| log.max_number);
    let used_numbers = used_numbers.chain([selected.max_mirror_epoch]);
    let numbers = used_numbers.map(|number| number.saturating_add(1));
    Ok(EpochProposal {
        network: node.network,
        curators: get_curator_quorum(&selected.charter),
        sources: selected.sources,
        epoch: Epoch {
            number: numbers.fold(declaration.min_number, u64::max),
            nonce: rand::random(),
            previous_group_id: node.epoch.group_id,
            amendments: selected.amendments,
            base: selected.base,
            base_source: selected.source_name,
            signers: list_signers(&survey, &selected.charter),
        },
    })
}

/// Sends `request` to every signer of `epoch`, and fails if one does.
async fn call_signers(
    node: &Arc<Node>,
    epoch: &Epoch,
    request: EpochRequest,
) -> anyhow::Result<()> {
    let call = async |id: &u64| {
        call_replica::<()>(node, *id, request.clone())
            .await
            .with_context(|| format!("replica {id} cannot sign, so the epoch has not started"))
    };
    try_join_all(Vec::from_iter(epoch.signers.keys().map(call))).await?;
    Ok(())
}

async fn send_base(node: &Arc<Node>, epoch: &Epoch) -> anyhow::Result<()> {
    let reader = epoch.base.open_file(&node.epochs.raft_directory);
    let reader =
        reader.context("this replica has not made the proposal, or has resumed the log since")?;
    let reader = Arc::new(reader);
    let mut offset = 0;
    loop {
        let reader = reader.clone();
        let bytes = run_blocking(move || reader.read_chunk(offset)).await?;
        if bytes.is_empty() {
            return Ok(());
        }
        let request = EpochRequest::WriteBase {
            base: epoch.base.clone(),
            offset,
            bytes: bytes.into(),
        };
        call_signers(node, epoch, request).await?;
        offset += CHUNK_BYTES;
    }
}

/// A signer that runs Raft first restarts, and is unreachable meanwhile.
async fn request_signature(
    node: &Arc<Node>,
    id: u64,
    proposal: &MultiSigned<Epoch>,
) -> anyhow::Result<(u64, Signature)> {
    let deadline = Instant::now() + RESTART_TIMEOUT;
    loop {
        let request = EpochRequest::SignEpoch(proposal.clone());
        let result: anyhow::Result<Result<Signature, String>> =
            call_replica(node, id, request).await;
        if result.is_ok() || Instant::now() > deadline {
            let result = result.and_then(|answer| answer.map_err(anyhow::Error::msg));
            return result.map(|signature| (id, signature)).with_context(|| {
                format!("replica {id} has not signed; those that have wait until this command is repeated")
            });
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn certify_epoch(
    node: &Arc<Node>,
    proposal: MultiSigned<Epoch>,
) -> anyhow::Result<CertifiedEpoch> {
    let genesis = &node.epochs.genesis;
    verify_proposal(genesis, &proposal)?;
    let epoch = &proposal.body;
    ensure!(
        epoch.previous_group_id == node.epoch.group_id,
        "the proposal is outdated: this replica is in epoch {}",
        node.epoch.get_number()
    );
    // A signature is a promise, so every reason to refuse one is found before the first.
    let check = EpochRequest::CheckEpoch(epoch.clone());
    call_signers(node, epoch, check.clone()).await?;
    send_base(node, epoch).await?;
    call_signers(node, epoch, check).await?;
    let signer_ids = epoch.signers.keys();
    let requests = signer_ids.map(|id| request_signature(node, *id, &proposal));
    let signatures = try_join_all(Vec::from_iter(requests)).await?;
    let certificate = Certificate {
        proposal,
        replica_signatures: signatures.into_iter().collect(),
    };
    CertifiedEpoch::verify(genesis, certificate)
}

/// Responds once the certificate is durable, which also ends the run of `node`.
async fn enter_epoch(
    node: &Node,
    discovery: Arc<Discovery>,
    next: CertifiedEpoch,
    responder: Responder,
) {
    let replicas = next.charter.replicas.iter();
    let urls = Vec::from_iter(replicas.map(|replica| node.url_overrides.resolve_url(&replica.url)));
    let enter = move || {
        let mut responder = Some(responder);
        let result = discovery.epochs.enter_epoch(next, || {
            if let Some(responder) = responder.take() {
                responder.send_response(Ok(()));
            }
            // This replica may be no member, and then has no peers after its restart.
            for url in urls {
                tokio::spawn(exchange_certificates(discovery.clone(), url));
            }
        });
        if let Some(responder) = responder {
            let error = result.err();
            let error = error.unwrap_or_else(|| anyhow::anyhow!("a later epoch has started"));
            responder.send_response(Err::<(), _>(error));
        }
    };
    run_blocking(enter).await;
}

impl Node {
    pub(super) async fn answer_epoch_request(
        self: &Arc<Self>,
        request: EpochRequest,
    ) -> Result<Vec<u8>, NodeError> {
        Ok(match request {
            EpochRequest::DescribeLog => encode(&self.run_blocking(Node::describe_log).await?),
            EpochRequest::ReadCommands { start } => {
                let batch = self.consensus.read_commands(start).await;
                let batch = batch.map_err(NodeError::unavailable)?;
                encode(&batch.map(|(commands, next_index)| {
                    let pairs = commands
                        .into_iter()
                        .map(|command| (command.index, command.bytes));
                    (Vec::from_iter(pairs), next_index)
                }))
            }
            EpochRequest::ReadLeaves { start, end } => {
                let end = end.min(*self.size.borrow());
                let range = start..end.min(start.saturating_add(MAX_PAGE_LENGTH));
                if range.is_empty() {
                    return Err(NodeError::unavailable(format!(
                        "the index has no leaf {start}"
                    )));
                }
                let read = move |node: &Node| node.files.read_bundle(range, CHUNK_BYTES);
                encode(&self.run_blocking(read).await?)
            }
            EpochRequest::CheckEpoch(epoch) => {
                let check = move |node: &Node| Ok(node.check_epoch(&epoch));
                encode(
                    &self
                        .run_blocking(check)
                        .await?
                        .map_err(NodeError::unavailable)?,
                )
            }
            EpochRequest::WriteBase {
                base,
                offset,
                bytes,
            } => {
                let write = move |node: &Node| {
                    let raft_directory = &node.epochs.raft_directory;
                    Ok(write_base_chunk(raft_directory, &base, offset, &bytes))
                };
                encode(
                    &self
                        .run_blocking(write)
                        .await?
                        .map_err(NodeError::unavailable)?,
                )
            }
            EpochRequest::SignEpoch(proposal) => encode(&self.sign_epoch(proposal).await?),
        })
    }

    fn describe_log(&self) -> Result<LogDescription, StoreError> {
        let index_size = *self.size.borrow();
        let consensus = &self.consensus;
        Ok(LogDescription {
            key: self.keys.get_public_key(),
            state: SignerState {
                outage_id: self.epochs.ensure_outage_id()?,
                last: consensus.get_last_position(),
            },
            committed_index: consensus
                .read_committed_index()
                .max(consensus.get_applied_index()),
            index_tree: (index_size, self.files.compute_root(index_size)?),
            voter_ids: consensus.list_logged_voter_ids(),
            max_number: self.epochs.get_max_number(),
        })
    }

    fn check_epoch(&self, epoch: &Epoch) -> anyhow::Result<()> {
        ensure!(
            self.consensus.get_status().waiting_for.is_some(),
            "it serves the log"
        );
        self.epochs
            .check_signer(epoch, self.id, self.consensus.get_last_position())
    }

    /// Returns this replica's signature, or why it refuses. An error asks the caller to try again.
    async fn sign_epoch(
        self: &Arc<Self>,
        proposal: MultiSigned<Epoch>,
    ) -> Result<Result<Signature, String>, NodeError> {
        let sign = move |node: &Node| {
            verify_proposal(&node.epochs.genesis, &proposal)?;
            let epoch = proposal.body;
            node.check_epoch(&epoch)?;
            let get_last = || node.consensus.get_last_position();
            let has_promised = node.epochs.save_promise(&epoch, node.id, get_last)?;
            anyhow::Ok(
                has_promised.then(|| node.keys.sign_response(&node.network, epoch).signature),
            )
        };
        let result = self.run_blocking(move |node| Ok(sign(node))).await?;
        let answer = result.map_err(|error| format!("{error:#}")).transpose();
        answer.ok_or_else(|| NodeError::unavailable("the replica restarts before it signs"))
    }
}
