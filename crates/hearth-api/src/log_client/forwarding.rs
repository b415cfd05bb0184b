//! Confirms the rejections that a follower has relayed, which replicas of release 0.2.0 cannot check.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::Submission;
use hearth_io::wire::{encode, fetch_bytes};

use super::{LogClient, decode_list};
use crate::log::{
    APPEND_PATH, AppendResult, MAX_BODY_BYTES, NETWORK_HEADER, Rejection, UNREACHABLE_HEADER,
};
use crate::replica_set::FIRST_COMMIT_TIMEOUT;

impl LogClient {
    /// Sends the rejected submissions to `leader_id` through every replica but `forwarder_id`. A receipt
    /// or a temporary rejection replaces the rejection in `results`. Returns whether a majority,
    /// with the forwarder, has rejected each submission that has no receipt.
    pub(super) async fn resubmit_rejected(
        &self,
        submissions: &[Submission],
        results: &mut [AppendResult],
        forwarder_id: u64,
        leader_id: u64,
    ) -> bool {
        let (submissions, mut results): (Vec<_>, Vec<_>) = submissions
            .iter()
            .zip(results)
            .filter(|(_, result)| result.is_err())
            .unzip();
        let body = &Bytes::from(encode(&submissions));
        let length = submissions.len();
        let send_append = |(_, url): (u64, String)| async move {
            let request = self
                .http
                .post(url + APPEND_PATH)
                .body(body.clone())
                .header(NETWORK_HEADER, self.replicas.network.to_string())
                .header(UNREACHABLE_HEADER, leader_id)
                .timeout(FIRST_COMMIT_TIMEOUT.min(self.timeout));
            let response = fetch_bytes(request, MAX_BODY_BYTES).await.ok()?;
            decode_list::<AppendResult>(response, length..=length).ok()
        };
        let charter = self.get_charter();
        let mut endpoints = self.list_endpoints(&charter);
        endpoints.retain(|(id, _)| *id != forwarder_id);
        let mut responses = FuturesUnordered::from_iter(endpoints.into_iter().map(send_append));
        let mut response_count = 1;
        while response_count < charter.get_majority() {
            let Some(response) = responses.next().await else {
                return false;
            };
            response_count += usize::from(response.is_some());
            for (result, other) in results.iter_mut().zip(response.unwrap_or_default()) {
                if result.is_err() && matches!(other, Ok(_) | Err(Rejection::RateLimited)) {
                    **result = other;
                }
            }
        }
        true
    }
}
