//! The session between one node's dispatcher and another node's planner: two numbered streams of
//! batches over HTTP. Any failure ends the session, and the next one starts from a snapshot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::closures::ClosureDecoder;
use hearth_core::{Signable, Signed};
use hearth_io::wire::{check_status, encode, fetch_bytes, read_body_with_progress};
use hearth_io::{HttpClient, HttpError, RequestError};
use hearth_planner::Millis;
use hearth_planner::protocol::{NodeIndex, Order, Report};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

use crate::driver::Driver;
use crate::node::Node;
use crate::order_batch::{OrderBatch, OrderEncoder};

/// `POST`: `Signed<LinkRequest>`, by a scheduler key, to [`OrderBatch`].
pub(crate) const LINK_PATH: &str = "/v1/link";
/// `POST`: `Signed<EstimatesRequest>`, by a scheduler key, to the estimates file or to nothing.
pub(crate) const ESTIMATES_PATH: &str = "/v1/estimates";
const ESTIMATES_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const MAX_LINK_BODY_BYTES: usize = 128 << 20;
/// How long the planner holds a request for orders.
const ORDER_WAIT_MS: Millis = 400;
/// The planner gives a session up after this much silence.
const SESSION_TIMEOUT_MS: Millis = 2_000;
/// A new session costs the planner a snapshot, so a dispatcher waits for one that is only busy. The
/// election, and not this timeout, notices a planner that is lost. Each chunk of a response restarts it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// A dispatcher without reports sends an empty batch this often, so that its session outlasts the
/// transfer of a large batch of orders.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// A request has the time to send its body at this rate, in addition to [`REQUEST_TIMEOUT`].
const MIN_BYTES_PER_SECOND: u64 = 32_000;
/// A session with more unsent orders ends, and the next one starts from a snapshot. A fleet of 25,000
/// slots has about 50,000 queued runs.
const MAX_UNSENT_ORDER_COUNT: usize = 1_000_000;
/// A batch of reports ends once it has this many bytes.
const MAX_REPORT_BATCH_BYTES: usize = 2 << 20;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Message {
    Attach,
    Reports {
        batch_index: u64,
        reports: Vec<Report>,
    },
    FetchOrders {
        batch_index: u64,
    },
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkRequest {
    /// Unix time in microseconds at the start of the session.
    session: u64,
    message: Message,
}

impl Signable for LinkRequest {
    const DOMAIN: &'static str = "scheduler-link";
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct EstimatesRequest {
    /// The checksum of the file that the sender has.
    pub known_checksum: [u8; 32],
}

impl Signable for EstimatesRequest {
    const DOMAIN: &'static str = "scheduler-estimates";
}

#[derive(Debug)]
struct Session {
    id: u64,
    contact_at: Millis,
    report_batch_count: u64,
    order_batch_count: u64,
    reports: Vec<Report>,
    orders: Vec<Order>,
    /// Only the request that [`PendingOrders`] answers holds the lock for long.
    encoder: Arc<Mutex<OrderEncoder>>,
    waiter: Option<(Millis, oneshot::Sender<PendingOrders>)>,
}

impl Session {
    fn answer_waiter(&mut self) {
        if let Some((_, sender)) = self.waiter.take() {
            let _ = sender.send(PendingOrders {
                orders: std::mem::take(&mut self.orders),
                encoder: self.encoder.clone(),
            });
        }
    }

    fn count_unsent_orders(&self) -> usize {
        let encoder = self.encoder.try_lock();
        self.orders.len() + encoder.map_or(0, |encoder| encoder.get_backlog_length())
    }
}

/// The answer to a request for orders. The request's task encodes it, which spares the driver thread.
#[derive(Debug)]
pub(crate) struct PendingOrders {
    orders: Vec<Order>,
    encoder: Arc<Mutex<OrderEncoder>>,
}

impl PendingOrders {
    /// `requested_at` precedes the wait for the driver thread, so a busy planner is not taken for a slow link.
    pub(crate) fn encode_batch(self, requested_at: Instant) -> OrderBatch {
        let mut encoder = self.encoder.lock();
        encoder.record_request(requested_at);
        encoder.encode_batch(self.orders)
    }
}

/// The planner's end of every session.
#[derive(Debug, Default)]
pub(crate) struct Sessions(BTreeMap<NodeIndex, Session>);

impl Sessions {
    pub(crate) fn take_reports(&mut self) -> impl Iterator<Item = (NodeIndex, Report)> {
        self.0.iter_mut().flat_map(|(&node, session)| {
            session.reports.drain(..).map(move |report| (node, report))
        })
    }

    pub(crate) fn push_order(&mut self, node: NodeIndex, order: Order) {
        if let Some(session) = self.0.get_mut(&node) {
            session.orders.push(order);
        }
    }

    pub(crate) fn send_orders(&mut self) {
        self.0
            .values_mut()
            .filter(|session| session.count_unsent_orders() > 0)
            .for_each(Session::answer_waiter);
    }

    /// Answers requests that have waited long enough, and returns the nodes that timed out or have too many unsent orders.
    pub(crate) fn expire_sessions(&mut self, now: Millis) -> Vec<NodeIndex> {
        for session in self.0.values_mut() {
            if session
                .waiter
                .as_ref()
                .is_some_and(|waiter| waiter.0 <= now)
            {
                session.answer_waiter();
                session.contact_at = now;
            }
        }
        let is_expired = |_: &_, session: &mut Session| {
            session.contact_at + SESSION_TIMEOUT_MS <= now
                || session.count_unsent_orders() > MAX_UNSENT_ORDER_COUNT
        };
        self.0
            .extract_if(.., is_expired)
            .map(|(node, _)| node)
            .collect()
    }
}

impl Driver {
    /// The caller has verified the signature. Returns a receiver if the request is for orders.
    pub(crate) fn handle_link_request(
        &mut self,
        request: Signed<LinkRequest>,
    ) -> Result<Option<oneshot::Receiver<PendingOrders>>, HttpError> {
        let node = self
            .schedulers
            .iter()
            .position(|scheduler| scheduler.key == request.signer)
            .and_then(|index| NodeIndex::try_from(index).ok())
            .filter(|node| Some(*node) != self.node)
            .ok_or_else(|| {
                HttpError::forbidden(format!("key {} is not another scheduler", request.signer))
            })?;
        let planner = self
            .planner
            .as_mut()
            .ok_or_else(|| HttpError::unavailable("this node is not the planner"))?;
        let LinkRequest {
            session: id,
            message,
        } = request.body;
        let session = self
            .sessions
            .0
            .get_mut(&node)
            .filter(|session| session.id >= id);
        match (message, session) {
            (Message::Attach, None) => {
                planner.attach_node(self.now, node);
                let session = Session {
                    id,
                    contact_at: self.now,
                    report_batch_count: 0,
                    order_batch_count: 0,
                    reports: Vec::new(),
                    orders: Vec::new(),
                    encoder: Arc::default(),
                    waiter: None,
                };
                self.sessions.0.insert(node, session);
                Ok(None)
            }
            (
                Message::Reports {
                    batch_index,
                    reports,
                },
                Some(session),
            ) if (session.id, session.report_batch_count) == (id, batch_index) => {
                session.report_batch_count = batch_index + 1;
                session.contact_at = self.now;
                session.reports.extend(reports);
                Ok(None)
            }
            (Message::FetchOrders { batch_index }, Some(session))
                if (session.id, session.order_batch_count) == (id, batch_index) =>
            {
                let (sender, receiver) = oneshot::channel();
                session.order_batch_count = batch_index + 1;
                session.contact_at = self.now;
                session.waiter = Some((self.now + ORDER_WAIT_MS, sender));
                Ok(Some(receiver))
            }
            _ => Err(HttpError::bad_request(format!(
                "session {id} has ended, or a batch is out of order"
            ))),
        }
    }
}

pub(crate) async fn fetch_estimates(
    node: &Node,
    url: &str,
    known_checksum: [u8; 32],
) -> Result<Vec<u8>, RequestError> {
    let body = encode(&Signed::new(
        &node.network,
        &node.key,
        EstimatesRequest { known_checksum },
    ));
    let request = node
        .http
        .post([url, ESTIMATES_PATH].concat())
        .timeout(ESTIMATES_TIMEOUT);
    Ok(fetch_bytes(request.body(body), MAX_LINK_BODY_BYTES)
        .await?
        .into())
}

/// Ends the dispatcher's side of a session, also when a new role cancels it.
struct SessionGuard<'a>(&'a Node);

impl Drop for SessionGuard<'_> {
    fn drop(&mut self) {
        self.0.planner_url.send_replace(None);
        self.0
            .poll_server
            .send_command(|server| server.dispatcher.stop_redirecting());
    }
}

fn take_report_batch(backlog: &mut VecDeque<Report>) -> Vec<Report> {
    let mut batch = Vec::new();
    let mut byte_count = 0;
    while byte_count < MAX_REPORT_BATCH_BYTES
        && let Some(report) = backlog.pop_front()
    {
        byte_count += borsh::object_length(&report).unwrap_or(0);
        batch.push(report);
    }
    batch
}

/// Passes the reports of this node's dispatcher to this node's planner, until the schedulers change.
pub(crate) async fn run_own_session(node: &Node) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    node.poll_server
        .send_command(|server| server.start_session(sender));
    let mut batches = Vec::new();
    while receiver.recv_many(&mut batches, usize::MAX).await > 0 {
        let reports = std::mem::take(&mut batches).into_iter().flatten();
        node.driver
            .call(|driver| driver.own_reports.extend(reports))
            .await;
    }
}

/// Sends `body` to the planner. A slow link only delays the answer, and a silent one fails it.
async fn exchange_message(
    http: &HttpClient,
    url: &str,
    body: Vec<u8>,
) -> anyhow::Result<OrderBatch> {
    let mut silence_timeout =
        REQUEST_TIMEOUT + Duration::from_secs(body.len() as u64 / MIN_BYTES_PER_SECOND);
    let progress = Notify::new();
    let exchange = async {
        let response = check_status(http.post(url).body(body).send().await?).await?;
        read_body_with_progress(response, MAX_LINK_BODY_BYTES, |_| progress.notify_one()).await
    };
    let wait_for_silence = async {
        while timeout(silence_timeout, progress.notified()).await.is_ok() {
            silence_timeout = REQUEST_TIMEOUT;
        }
    };
    tokio::select! {
        bytes = exchange => Ok(borsh::from_slice(&bytes?)?),
        () = wait_for_silence => {
            http.report_stall();
            anyhow::bail!("the planner sent nothing for {silence_timeout:?}")
        }
    }
}

/// Attaches this node's dispatcher to the planner at `url`, and returns why the session ended.
pub(crate) async fn run_session(node: &Node, url: &str) -> anyhow::Result<()> {
    let session = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as u64;
    let send_message = async |message| {
        let body = encode(&Signed::new(
            &node.network,
            &node.key,
            LinkRequest { session, message },
        ));
        let batch = exchange_message(&node.http, &[url, LINK_PATH].concat(), body).await?;
        node.election.record_session_contact();
        anyhow::Ok(batch)
    };
    send_message(Message::Attach).await?;
    let _guard = SessionGuard(node);
    tracing::info!("attached to the planner at {url}");
    node.planner_url.send_replace(Some(url.to_owned()));
    let (sender, mut receiver) = mpsc::unbounded_channel();
    node.poll_server
        .send_command(|server| server.start_session(sender));
    let send_reports = async {
        let mut backlog = VecDeque::new();
        for batch_index in 0.. {
            if backlog.is_empty()
                && let Ok(reports) = timeout(KEEPALIVE_INTERVAL, receiver.recv()).await
            {
                backlog.extend(reports.context("the set of schedulers changed")?);
            }
            while let Ok(reports) = receiver.try_recv() {
                backlog.extend(reports);
            }
            let reports = take_report_batch(&mut backlog);
            send_message(Message::Reports {
                batch_index,
                reports,
            })
            .await?;
        }
        anyhow::Ok(())
    };
    let fetch_orders = async {
        let mut decoder = ClosureDecoder::default();
        let mut previous_batch = None;
        for batch_index in 0.. {
            let batch = send_message(Message::FetchOrders { batch_index }).await?;
            let orders = batch.decode_orders(&mut decoder)?;
            let (sender, receiver) = oneshot::channel();
            node.poll_server.send_command(|server| {
                server.handle_orders(orders);
                let _ = sender.send(());
            });
            // Further orders for a slow dispatcher thread wait at the planner, which can supersede them.
            if let Some(receiver) = previous_batch.replace(receiver) {
                receiver.await?;
            }
        }
        anyhow::Ok(())
    };
    tokio::try_join!(send_reports, fetch_orders).map(drop)
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, Level, OperatorId};
    use hearth_planner::protocol::JobId;

    use super::*;

    #[test]
    fn a_backlog_above_the_request_limit_is_sent_whole_and_in_order() {
        let expected = Vec::from_iter((0..50).map(|index| Report::Queue {
            operator: OperatorId(index),
            last_ticket_id: 0,
            runs: vec![(JobId::new(ActionId([0; 32]), Level::Base), 0); 10_000],
        }));
        let mut backlog = VecDeque::from(expected.clone());
        let mut sent_reports = Vec::new();
        while !backlog.is_empty() {
            let batch = take_report_batch(&mut backlog);
            assert!(encode(&batch).len() < crate::routes::MAX_REPORT_BYTES);
            sent_reports.extend(batch);
        }
        assert!(sent_reports == expected);
    }
}
