//! The leader's client for outside cosigners (C2SP `tlog-witness`).
//!
//! A cosigner remembers the last root that it signed and refuses any other history, so it only
//! sees checkpoints that a majority of replicas has signed. One that refuses the replicas' own
//! signatures gets that of a [majority's key](crate::majority_key).

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use hearth_core::Charter;
use hearth_io::wire::fetch_bytes;
use hearth_tlog::{
    KeyType, MAX_NOTE_BYTES, NoteKey, NoteSignature, SignedCheckpoint, prove_consistency,
};
use reqwest::StatusCode;
use tokio::sync::watch;

use super::Node;
use super::checkpoints::Proposal;
use super::majority_signatures::MajoritySigner;
use crate::CosignerConfig;

/// With two lines for each of 15 replicas, the position and a majority's signature, a note has 64.
const MAX_COSIGNER_COUNT: usize = 32;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Cosigner {
    url: hearth_io::HttpUrl,
    key: NoteKey,
}

/// What the leader has learned about one cosigner.
#[derive(Default)]
struct CosignerState {
    old_size: u64,
    /// Present once the cosigner has refused the replicas' own signatures.
    majority_signer: Option<MajoritySigner>,
}

pub(super) fn parse_cosigners(configs: &[CosignerConfig]) -> anyhow::Result<Vec<Cosigner>> {
    anyhow::ensure!(
        configs.len() <= MAX_COSIGNER_COUNT,
        "at most {MAX_COSIGNER_COUNT} cosigners are supported"
    );
    let parse = |config: &CosignerConfig| {
        let key: NoteKey = config
            .key
            .parse()
            .with_context(|| format!("invalid key of cosigner {}", config.url))?;
        anyhow::ensure!(
            key.key_type == KeyType::Cosignature,
            "the key of cosigner {} must have type 4",
            config.url
        );
        Ok(Cosigner {
            url: config.url.join("add-checkpoint"),
            key,
        })
    };
    configs.iter().map(parse).collect()
}

pub(super) async fn request_cosignatures(
    node: &Arc<Node>,
    charter: &Charter,
    proposal: &watch::Sender<Proposal>,
) {
    join_all((0..node.cosigners.len()).map(|index| run_cosigner(node, charter, index, proposal)))
        .await;
}

async fn run_cosigner(
    node: &Arc<Node>,
    charter: &Charter,
    index: usize,
    proposal: &watch::Sender<Proposal>,
) {
    let cosigner = &node.cosigners[index];
    let mut updates = proposal.subscribe();
    let mut state = CosignerState::default();
    let mut is_failing = false;
    loop {
        let needs_signature = |proposal: &Proposal| {
            proposal.has_majority(charter)
                && proposal
                    .outside_signatures
                    .get(&index)
                    .is_none_or(Option::is_none)
        };
        let Ok(signed) = updates
            .wait_for(needs_signature)
            .await
            .map(|proposal| proposal.to_signed_checkpoint())
        else {
            return;
        };
        let attempt = async {
            if is_failing {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            add_checkpoint(node, cosigner, &mut state, signed.clone()).await
        };
        let result = tokio::select! {
            result = attempt => result,
            () = skip_proposals(proposal, index), if is_failing => continue,
        };
        if let (Err(error), false) = (&result, is_failing) {
            tracing::warn!(url = %cosigner.url, "an outside cosigner failed: {error:#}");
        }
        is_failing = result.is_err();
        proposal.send_if_modified(|proposal| {
            proposal.checkpoint == signed.checkpoint
                && proposal
                    .outside_signatures
                    .insert(index, result.ok())
                    .flatten()
                    .is_none()
        });
    }
}

/// Keeps checkpoints from waiting for a cosigner that is failing.
async fn skip_proposals(proposal: &watch::Sender<Proposal>, index: usize) {
    let mut updates = proposal.subscribe();
    while updates
        .wait_for(|proposal| !proposal.outside_signatures.contains_key(&index))
        .await
        .is_ok()
    {
        proposal.send_modify(|proposal| drop(proposal.outside_signatures.insert(index, None)));
    }
}

async fn add_checkpoint(
    node: &Arc<Node>,
    cosigner: &Cosigner,
    state: &mut CosignerState,
    mut signed: SignedCheckpoint,
) -> anyhow::Result<NoteSignature> {
    let is_forbidden = |result: &Result<_, _>| matches!(result, Err(hearth_io::RequestError::Status(error)) if error.status == StatusCode::FORBIDDEN);
    let old_size = &mut state.old_size;
    let mut signing_error = None;
    let mut result = loop {
        if let Some(signer) = &mut state.majority_signer {
            // After a failure the note is still sent, because the cosigner's keys may have changed.
            match signer.sign_checkpoint(node, &signed.checkpoint).await {
                Ok(line) => signed.signatures.push(line),
                Err(error) => signing_error = Some(error),
            }
        }
        let result = send_checkpoint(node, cosigner, *old_size, &signed).await?;
        match &mut state.majority_signer {
            _ if !is_forbidden(&result) => break result,
            None => state.majority_signer = Some(MajoritySigner::default()),
            Some(signer) => {
                signer.select_next_set();
                signing_error.map_or(Ok(()), Err)?;
                break result;
            }
        }
    };
    // A conflict names the size that the cosigner has.
    if let Err(hearth_io::RequestError::Status(error)) = &result
        && error.status == StatusCode::CONFLICT
    {
        *old_size = error
            .message
            .parse()
            .context("the cosigner holds a conflicting checkpoint")?;
        result = send_checkpoint(node, cosigner, *old_size, &signed).await?;
    }
    let body = result?;
    let text = signed.checkpoint.to_string();
    *old_size = signed.checkpoint.size;
    String::from_utf8_lossy(&body)
        .lines()
        .filter_map(|line| line.parse().ok())
        .find(|signature| cosigner.key.verify(&text, signature).is_ok())
        .with_context(|| {
            format!(
                "the response holds no valid cosignature of {}",
                cosigner.key
            )
        })
}

async fn send_checkpoint(
    node: &Arc<Node>,
    cosigner: &Cosigner,
    old_size: u64,
    signed: &SignedCheckpoint,
) -> anyhow::Result<Result<bytes::Bytes, hearth_io::RequestError>> {
    // A claimed size beyond this checkpoint has no proof; asking from 0 gets the size again.
    let size = signed.checkpoint.size;
    let old_size = if old_size > size { 0 } else { old_size };
    let prove = move |node: &Node| {
        node.files
            .read_tree(size, |reader| prove_consistency(reader, old_size, size))
    };
    let body = signed.format_witness_request(old_size, &node.run_blocking(prove).await?);
    Ok(fetch_bytes(
        node.http
            .post(&cosigner.url)
            .timeout(REQUEST_TIMEOUT)
            .body(body),
        MAX_NOTE_BYTES,
    )
    .await)
}
