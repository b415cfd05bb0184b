//! Keeps the planner's estimates on every node's disk, so that a successor starts from them.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use hearth_core::hash_in_domain;
use hearth_io::fs::{ignore_not_found, read_limited, write_atomic};
use hearth_planner::Estimates;
use hearth_transfer::run_blocking;

use crate::link::{MAX_LINK_BODY_BYTES, fetch_estimates};
use crate::node::Node;

/// The file is a 32-byte checksum and [`hearth_core::encode`] of the estimates.
const FILE_NAME: &str = "estimates.v2";
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

fn encode_estimates(estimates: &Estimates) -> Vec<u8> {
    let body = hearth_core::encode(estimates);
    [&hash_in_domain("estimates", &body)[..], &body].concat()
}

fn decode_estimates(bytes: &[u8]) -> anyhow::Result<Estimates> {
    let (checksum, body) = bytes
        .split_first_chunk::<32>()
        .with_context(|| format!("the file is truncated after {} bytes", bytes.len()))?;
    ensure!(
        *checksum == hash_in_domain("estimates", body),
        "the checksum does not match"
    );
    let estimates: Estimates = hearth_core::decode(body)?;
    ensure!(estimates.is_valid(), "a value is out of range");
    Ok(estimates)
}

/// A missing or damaged file gives empty estimates.
pub(crate) fn load_estimates(data_directory: &std::path::Path) -> Estimates {
    let path = data_directory.join(FILE_NAME);
    let bytes = ignore_not_found(read_limited(&path, MAX_LINK_BODY_BYTES as u64));
    let estimates = bytes
        .map_err(Into::into)
        .and_then(|bytes| bytes.as_deref().map(decode_estimates).transpose());
    estimates
        .inspect_err(|error| tracing::warn!("ignoring {}: {error:#}", path.display()))
        .ok()
        .flatten()
        .unwrap_or_default()
}

/// Saves this node's estimates if it plans, and copies the planner's otherwise.
pub(crate) async fn save_estimates_forever(node: &Node) -> Infallible {
    let mut saved_log_size = 0;
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let (log_size, estimates) = node
            .driver
            .call(move |driver| {
                let planner = driver
                    .planner
                    .as_ref()
                    .filter(|_| driver.state.get_size() != saved_log_size);
                (
                    driver.state.get_size(),
                    planner.map(|planner| planner.get_estimates().clone()),
                )
            })
            .await;
        let bytes = match estimates {
            Some(estimates) => Some(run_blocking(move || encode_estimates(&estimates)).await),
            None => copy_estimates(node).await,
        };
        let Some(bytes) = bytes else { continue };
        saved_log_size = log_size;
        let path = node.config.data_directory.join(FILE_NAME);
        let bytes = bytes::Bytes::from(bytes);
        node.encoded_estimates.send_replace(bytes.clone());
        if let Err(error) = run_blocking(move || write_atomic(&path, &bytes)).await {
            tracing::warn!("cannot save the estimates: {error}");
        }
    }
}

/// Returns the planner's encoded estimates, if they differ from this node's.
async fn copy_estimates(node: &Node) -> Option<Vec<u8>> {
    let url = node.planner_url.borrow().clone()?;
    let checksum = node
        .encoded_estimates
        .borrow()
        .first_chunk()
        .copied()
        .unwrap_or_default();
    let bytes = fetch_estimates(node, &url, checksum).await.ok()?;
    let (estimates, bytes) = run_blocking(move || (decode_estimates(&bytes), bytes)).await;
    let estimates = estimates.ok()?;
    node.driver
        .send_command(|driver| driver.adopt_estimates(estimates));
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damage_to_the_file_is_detected() {
        let bytes = encode_estimates(&Estimates::default());
        assert_eq!(decode_estimates(&bytes).unwrap(), Estimates::default());
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(
                decode_estimates(&damaged).is_err() && decode_estimates(&bytes[..index]).is_err()
            );
        }
    }
}
