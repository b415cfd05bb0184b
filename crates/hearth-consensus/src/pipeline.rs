//! Keeps several append requests to one follower in flight, so that a command never waits for the
//! round trip of an earlier one (journal/log-round-trips.md).
//!
//! It follows the contract of openraft's `NetStreamAppend::stream_append`: responses are yielded
//! in the order of the requests, the first failure ends the stream, and dropping the stream cancels
//! every request. Each request has its own HTTP connection, so the follower restores their order.

use std::task::{Poll, ready};
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, Stream, StreamExt};

use crate::messages::{AppendRequest, AppendResponse, Request};
use crate::store::BATCH_BYTES;

/// 250 commands a second and their commit notifications fill it at a round-trip time of 128 ms.
const MAX_IN_FLIGHT_COUNT: usize = 64;
/// No request is added beyond this size, which allows 50 MB/s at a round-trip time of 80 ms.
const MAX_IN_FLIGHT_BYTES: usize = 2 * BATCH_BYTES;
const RPC_TIMEOUT: Duration = Duration::from_secs(2);
/// Entries extend the timeout at this rate. On a slower link the transport checks their progress.
const MIN_BYTES_PER_SECOND: f64 = 500_000.0;

pub(crate) fn compute_timeout(byte_count: usize) -> Duration {
    RPC_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

/// Passes each of `requests` to `send`, with its timeout, and yields the responses in order.
///
/// The first request is sent alone. So an unreachable follower costs one connection, and a link
/// that is too slow for concurrent requests still advances with each new stream.
pub(crate) fn pipeline_requests<E, F>(
    requests: impl Stream<Item = AppendRequest> + Unpin,
    send: impl Fn(Request, Duration) -> F,
) -> impl Stream<Item = Result<AppendResponse, E>>
where
    F: Future<Output = Result<AppendResponse, E>>,
{
    let mut requests = requests.fuse();
    let mut in_flight = FuturesOrdered::new();
    let mut in_flight_bytes = 0;
    let mut window_length = 1;
    futures::stream::poll_fn(move |context| {
        if window_length == 0 {
            return Poll::Ready(None);
        }
        while in_flight.len() < window_length
            && in_flight_bytes < MAX_IN_FLIGHT_BYTES
            && let Poll::Ready(Some(append)) = requests.poll_next_unpin(context)
        {
            let byte_count = append.count_bytes();
            let last = append.get_last_position();
            in_flight_bytes += byte_count;
            let request = if in_flight.is_empty() {
                Request::Append(append)
            } else {
                Request::PipelinedAppend(append)
            };
            let response = send(request, compute_timeout(in_flight_bytes));
            in_flight.push_back(response.map(move |result| (byte_count, last, result)));
        }
        match ready!(in_flight.poll_next_unpin(context)) {
            Some((byte_count, last, result)) => {
                in_flight_bytes -= byte_count;
                window_length = match &result {
                    Ok(AppendResponse::Matched(matched)) if *matched == last => MAX_IN_FLIGHT_COUNT,
                    _ => 0,
                };
                Poll::Ready(Some(result))
            }
            None if requests.is_done() => Poll::Ready(None),
            None => Poll::Pending,
        }
    })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::sync::oneshot;

    use super::*;
    use crate::types::{Entry, Payload, Position, Vote};

    fn create_position(index: u64) -> Position {
        Position {
            index,
            ..Position::default()
        }
    }

    /// Whether each sent request is pipelined, and the sender of its response.
    type SentRequests = RefCell<Vec<(bool, Option<oneshot::Sender<AppendResponse>>)>>;

    /// Request `i` of the endless input carries entry `i + 1`.
    fn create_pipeline(
        sent: &SentRequests,
        command_bytes: usize,
    ) -> impl Stream<Item = Result<AppendResponse, oneshot::error::RecvError>> + Unpin {
        let create_request = move |index| AppendRequest {
            vote: Vote::default(),
            previous: Some(create_position(index)),
            entries: vec![Entry {
                position: create_position(index + 1),
                payload: Payload::Command(vec![0; command_bytes].into()),
            }],
            committed: None,
        };
        pipeline_requests(
            futures::stream::iter(0..).map(create_request),
            |request, _| {
                let (sender, receiver) = oneshot::channel();
                let is_pipelined = matches!(request, Request::PipelinedAppend(_));
                sent.borrow_mut().push((is_pipelined, Some(sender)));
                receiver
            },
        )
    }

    fn acknowledge_request(sent: &SentRequests, index: usize) {
        let response = AppendResponse::Matched(Some(create_position(index as u64 + 1)));
        assert!(
            sent.borrow_mut()[index]
                .1
                .take()
                .unwrap()
                .send(response)
                .is_ok()
        );
    }

    fn list_ready_indexes<E>(
        pipeline: &mut (impl Stream<Item = Result<AppendResponse, E>> + Unpin),
    ) -> Vec<Option<u64>> {
        let get_index = |result| match result {
            Ok(AppendResponse::Matched(Some(position))) => Some(position.index),
            _ => None,
        };
        std::iter::from_fn(|| pipeline.next().now_or_never()?)
            .map(get_index)
            .collect()
    }

    #[test]
    fn responses_keep_their_order_and_none_follows_a_failure() {
        let sent = SentRequests::default();
        let mut pipeline = create_pipeline(&sent, 1);
        assert_eq!(list_ready_indexes(&mut pipeline), []);
        assert_eq!(sent.borrow().len(), 1);
        acknowledge_request(&sent, 0);
        assert_eq!(list_ready_indexes(&mut pipeline), [Some(1)]);
        assert_eq!(sent.borrow().len(), 1 + MAX_IN_FLIGHT_COUNT);
        assert!(!sent.borrow()[1].0 && sent.borrow()[2].0);
        acknowledge_request(&sent, 2);
        acknowledge_request(&sent, 4);
        assert_eq!(list_ready_indexes(&mut pipeline), []);
        acknowledge_request(&sent, 1);
        sent.borrow_mut()[3].1 = None;
        assert_eq!(list_ready_indexes(&mut pipeline), [Some(2), Some(3), None]);
        assert!(matches!(pipeline.next().now_or_never(), Some(None)));
    }

    #[test]
    fn large_requests_fill_the_window() {
        let sent = SentRequests::default();
        let mut pipeline = create_pipeline(&sent, MAX_IN_FLIGHT_BYTES / 2);
        assert_eq!(list_ready_indexes(&mut pipeline), []);
        acknowledge_request(&sent, 0);
        assert_eq!(list_ready_indexes(&mut pipeline), [Some(1)]);
        assert_eq!(sent.borrow().len(), 3);
    }
}
