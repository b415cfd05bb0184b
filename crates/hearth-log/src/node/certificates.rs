//! Passes the certificate of the latest epoch between replicas. Those of different epochs refuse each
//! other's Raft requests, so this exchange is unauthenticated, and needs no index, id or leader.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use hearth_api::log::MAX_BODY_BYTES;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{Borsh, HttpError};
use hearth_transfer::run_blocking;

use super::discovery::{Discovery, EXCHANGE_TIMEOUT};
use crate::epoch::{Authority, Certificate, CertifiedEpoch};

/// `POST`: the sender's `Option<Certificate>` to the receiver's, if that has a higher number.
pub(super) const EPOCH_PATH: &str = "/v1/epoch";

pub(super) async fn handle_exchange(
    State(discovery): State<Arc<Discovery>>,
    body: Body,
) -> Result<Borsh<Option<Certificate>>, HttpError> {
    let (_permit, received): (_, Option<Certificate>) = discovery.read_offer(body).await?;
    let own = discovery.epochs.get_current();
    match received {
        Some(certificate) if certificate.proposal.body.number >= own.get_number() => {
            let result = receive_certificate(discovery.clone(), certificate).await;
            result.map_err(HttpError::bad_request)?;
            Ok(Borsh(None))
        }
        _ => Ok(Borsh(own.certificate.clone())),
    }
}

/// Afterwards this replica and the one at `url` have the later of their epochs.
pub(super) async fn exchange_certificates(discovery: Arc<Discovery>, url: String) {
    let request = discovery
        .http
        .post([&url, EPOCH_PATH].concat())
        .body(encode(&discovery.epochs.get_current().certificate))
        .timeout(EXCHANGE_TIMEOUT);
    let result = match fetch_borsh(request, MAX_BODY_BYTES).await {
        Ok(Some(certificate)) => receive_certificate(discovery, certificate).await,
        Ok(None) => Ok(()),
        Err(error) => Err(error.into()),
    };
    if let Err(error) = result {
        tracing::debug!(url, "cannot exchange epoch certificates: {error:#}");
    }
}

async fn receive_certificate(
    discovery: Arc<Discovery>,
    certificate: Certificate,
) -> anyhow::Result<()> {
    let own = discovery.epochs.get_current();
    let epoch = &certificate.proposal.body;
    let number = epoch.number;
    if number < own.get_number() || own.get_epoch() == Some(epoch) {
        return Ok(());
    }
    let epochs = discovery.epochs.clone();
    let next = run_blocking(move || CertifiedEpoch::verify(&epochs.genesis, certificate)).await?;
    if number == own.get_number() {
        tracing::warn!(
            "a peer has another epoch {number}; move the data directories of one of the two away"
        );
        return Ok(());
    }
    let logged = discovery.read_logged_chain().await?;
    let node = discovery.node.lock().upgrade();
    let has_entries = node.is_some_and(|node| node.consensus.get_last_position().index > 0);
    let receive = move || {
        let epochs = &discovery.epochs;
        let own_number = own.get_number();
        match next.decide_authority(epochs.own_key, &logged.amendments, &logged.charter) {
            Authority::Enter if has_entries && next.may_precede(&own, epochs.own_key) => {
                Ok(epochs.stop_as_fork(&format!(
                    "this replica has signed its epoch {own_number} and, with another disk, epoch {number}, and a wrong clock may have reversed their order; \
                     if epoch {own_number} was accepted last, keep this directory, empty those of the replicas in epoch {number}, and delete the file `forked`; \
                     otherwise its epoch is abandoned"
                ))?)
            }
            Authority::Enter => epochs.enter_epoch(next, || ()).inspect_err(|error| {
                tracing::warn!("cannot enter epoch {number}: {error:#}");
            }),
            Authority::Stop => Ok(epochs.stop_as_fork(&format!(
                "epoch {number} gives up an amendment that this replica holds, and only a minority of its peers has signed that epoch"
            ))?),
            Authority::Ignore => {
                tracing::warn!("ignoring epoch {number}, which only retired replicas have signed");
                Ok(())
            }
        }
    };
    run_blocking(receive).await
}
