//! Carries openraft's outgoing requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::BorshDeserialize;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{self, AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;

use crate::messages::{AppendRequest, AppendResponse, Fence, Request, VoteResponse};
use crate::pipeline::{compute_timeout, pipeline_requests};
use crate::transport::Transport;
use crate::types::{Ballot, Member, RaftTypes, RaftVote};

/// A voter answers only after its disk has the vote.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);

/// The peers' fences. A campaign uses only those that were known before its first request.
#[derive(Default)]
struct Fences {
    latest: BTreeMap<u64, Fence>,
    campaign_ballot: Ballot,
    at_campaign_start: BTreeMap<u64, Fence>,
}

impl Fences {
    fn get_for_campaign(&mut self, ballot: Ballot, target_id: u64) -> Option<Fence> {
        if ballot > self.campaign_ballot {
            self.campaign_ballot = ballot;
            self.at_campaign_start = self.latest.clone();
        }
        self.at_campaign_start
            .get(&target_id)
            .copied()
            .filter(|_| ballot == self.campaign_ballot)
    }
}

#[derive(Clone)]
pub(crate) struct Network {
    transport: Arc<Transport>,
    fences: Arc<Mutex<Fences>>,
}

impl Network {
    pub(crate) fn new(transport: Arc<Transport>) -> Self {
        Self {
            transport,
            fences: Arc::default(),
        }
    }
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = Link;

    async fn new_client(&mut self, target_id: u64, _: &Member) -> Link {
        Link {
            network: self.clone(),
            target_id,
        }
    }
}

pub(crate) struct Link {
    network: Network,
    target_id: u64,
}

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

impl Link {
    async fn call<T: BorshDeserialize>(&self, request: Request, timeout: Duration) -> RpcResult<T> {
        if matches!(request, Request::Append(_) | Request::PipelinedAppend(_))
            && self.network.transport.is_leader_silent.load(Relaxed)
        {
            return Err(
                Unreachable::new(&std::io::Error::other("the leader hears no majority")).into(),
            );
        }
        let result = self
            .network
            .transport
            .call(self.target_id, &request, timeout)
            .await;
        result.map_err(|error| Unreachable::new(&error).into())
    }

    async fn request_vote(&self, request: Request) -> RpcResult<raft::VoteResponse<RaftTypes>> {
        let response: VoteResponse = self.call(request, VOTE_TIMEOUT).await?;
        self.network
            .fences
            .lock()
            .latest
            .insert(self.target_id, response.fence);
        let decision = response
            .decision
            .ok_or_else(|| Unreachable::new(&std::io::Error::other("stale fence")))?;
        Ok(raft::VoteResponse::new(
            RaftVote::from(decision.vote),
            decision.last.map(Into::into),
            decision.is_granted,
        ))
    }
}

impl RaftNetworkV2<RaftTypes> for Link {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<RaftTypes>> {
        let request = AppendRequest::from(rpc);
        let timeout = compute_timeout(request.count_bytes());
        let response: AppendResponse = self.call(Request::Append(request), timeout).await?;
        Ok(response.into())
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<RaftTypes>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let link = &*self;
        let responses = pipeline_requests(input.map(Into::into), |request, timeout| {
            link.call::<AppendResponse>(request, timeout)
        });
        Box::pin(std::future::ready(Ok(responses.map_ok(Into::into).boxed())))
    }

    async fn pre_vote(
        &mut self,
        rpc: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<raft::VoteResponse<RaftTypes>> {
        self.request_vote(Request::PreVote {
            vote: rpc.vote.into(),
            last: rpc.last_log_id.map(Into::into),
        })
        .await
    }

    async fn vote(
        &mut self,
        rpc: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<raft::VoteResponse<RaftTypes>> {
        let fence = self
            .network
            .fences
            .lock()
            .get_for_campaign(rpc.vote.leader_id.into(), self.target_id);
        self.request_vote(Request::Vote {
            vote: rpc.vote.into(),
            last: rpc.last_log_id.map(Into::into),
            fence,
        })
        .await
    }

    async fn full_snapshot(
        &mut self,
        _: RaftVote,
        _: SnapshotOf<RaftTypes, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        Err(Unreachable::new(&crate::apply::create_snapshot_error()).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn campaign_ignores_fences_learned_after_its_first_request() {
        let create_ballot = |term| Ballot {
            term,
            replica_id: 1,
        };
        let mut fences = Fences::default();
        fences.latest.insert(3, 30);
        assert_eq!(fences.get_for_campaign(create_ballot(1), 2), None);
        fences.latest.insert(3, 31);
        assert_eq!(fences.get_for_campaign(create_ballot(1), 3), Some(30));
        assert_eq!(fences.get_for_campaign(create_ballot(2), 3), Some(31));
        assert_eq!(fences.get_for_campaign(create_ballot(1), 3), None);
    }
}
