//! Asks every log replica at once for its signed confirmation.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hearth_api::log::{CONFIRM_PATH, MAX_BODY_BYTES};
use hearth_api::relay::{RELAY_DELAY, fetch_relayed_response};
use hearth_core::{Charter, NetworkId, PackageName, Platform, Signed};
use hearth_io::wire::{encode, fetch_bytes};
use hearth_io::{HttpClient, RetryPolicy};
use hearth_verify::{Confirmation, ConfirmationRequest, Confirmations, VerifiedGraph, YankQuery};
use reqwest::StatusCode;
use tokio::time::{Instant, timeout_at};

/// How long the other replicas may take once a majority has answered, in case a faulty one is in it.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(250);
/// The least timeout once a replica has refused the first filter: the log is up, and the second
/// exchange may be long.
const SECOND_FILTER_TIMEOUT: Duration = Duration::from_secs(5);
/// For a replica that waits for a leader or sheds load. The caller has the timeout.
const RETRY_POLICY: RetryPolicy = RetryPolicy {
    first_delay: Duration::from_millis(50),
    max_delay: Duration::from_millis(400),
    timeout: Duration::MAX,
};

/// Returns a request that names only the release of `graph`.
fn create_release_request(graph: &VerifiedGraph) -> ConfirmationRequest {
    ConfirmationRequest {
        nonce: rand::random(),
        checkpoint: None,
        channel: graph.release.channel.clone(),
        release_sequence: Some(graph.release.sequence),
        platform: Platform::get_host(),
        packages: Default::default(),
        actions: Default::default(),
        is_as_of_checkpoint: false,
    }
}

/// Returns those of `names` that the release of `graph` lacks by a majority's answer, or `None` if no
/// majority answers within `timeout`. There may be up to [`hearth_verify::MAX_CONFIRMED_PACKAGE_COUNT`].
pub async fn confirm_missing_packages(
    http: &HttpClient,
    network: NetworkId,
    graph: &VerifiedGraph,
    platform: Platform,
    names: &[PackageName],
    timeout: Duration,
) -> Option<BTreeSet<PackageName>> {
    let request = ConfirmationRequest {
        platform,
        packages: names.iter().cloned().collect(),
        ..create_release_request(graph)
    };
    let is_missing = |confirmations: &Confirmations, name: &PackageName| {
        confirmations.has_majority(|response| response.missing_packages.contains(name))
    };
    let are_all_missing =
        |confirmations: &Confirmations| names.iter().all(|name| is_missing(confirmations, name));
    let confirmations = fetch_confirmations(
        http,
        network,
        &graph.charter,
        (request, YankQuery::default()),
        timeout,
        are_all_missing,
    )
    .await?;
    Some(
        names
            .iter()
            .filter(|name| is_missing(&confirmations, name))
            .cloned()
            .collect(),
    )
}

/// Whether the log confirms within `timeout` that `graph` lacks no yank, roster or charter.
pub async fn confirm_yanks(
    http: &HttpClient,
    network: NetworkId,
    graph: &VerifiedGraph,
    timeout: Duration,
) -> bool {
    let request = create_release_request(graph);
    let is_confirmed = |confirmations: &Confirmations| confirmations.confirms_release(graph);
    fetch_confirmations(
        http,
        network,
        &graph.charter,
        (request, YankQuery::default().with_graph(graph)),
        timeout,
        is_confirmed,
    )
    .await
    .is_some_and(|confirmations| is_confirmed(&confirmations))
}

/// The forms of one request. The responses to all are complete for the client's packages, so whoever
/// forces a later form only makes the exchange longer.
#[derive(Clone, Copy, PartialEq)]
enum RequestForm {
    Limited,
    Unlimited,
    /// For a replica that knows no filter.
    Unfiltered,
}

impl RequestForm {
    /// Returns the form to send to a replica that has refused this one with `status`.
    fn find_successor(self, status: StatusCode) -> Option<Self> {
        match (self, status) {
            (Self::Limited, StatusCode::UNPROCESSABLE_ENTITY) => Some(Self::Unlimited),
            (Self::Limited | Self::Unlimited, StatusCode::BAD_REQUEST) => Some(Self::Unfiltered),
            _ => None,
        }
    }

    /// Returns how long the whole confirmation may take if this form is sent after `elapsed`.
    /// A refused request does not count against the caller's `timeout`.
    fn compute_total_timeout(self, elapsed: Duration, timeout: Duration) -> Duration {
        match self {
            Self::Unlimited => SECOND_FILTER_TIMEOUT,
            Self::Limited | Self::Unfiltered => elapsed + timeout,
        }
    }
}

/// Collects responses until `is_sufficient` holds. Returns `None` unless a majority of the replicas
/// of `charter` answers within `timeout`.
pub(crate) async fn fetch_confirmations(
    http: &HttpClient,
    network: NetworkId,
    charter: &Charter,
    (request, yank_query): (ConfirmationRequest, YankQuery),
    timeout: Duration,
    is_sufficient: impl Fn(&Confirmations) -> bool,
) -> Option<Confirmations> {
    let [limited, unlimited] = yank_query
        .create_filters()
        .map(|filter| filter.encode_request(&request));
    let bodies = &[limited, unlimited, encode(&request)];
    let ask_directly = |index: usize, form: RequestForm| async move {
        let url = &charter.replicas[index].url;
        (
            index,
            form,
            fetch_confirmation(http, url, &bodies[form as usize]).await,
        )
    };
    // Only the followers of the replica at `index` pass the request on. They relay no status.
    let ask_followers = |index: usize, relay_indexes: Vec<usize>, form: RequestForm| async move {
        tokio::time::sleep(RELAY_DELAY).await;
        http.report_stall();
        let mut forms = vec![form, RequestForm::Unfiltered];
        forms.dedup();
        for form in forms {
            for relay_index in &relay_indexes {
                let url = &charter.replicas[*relay_index].url;
                let leader = &charter.replicas[index];
                let body = &bodies[form as usize];
                let response =
                    fetch_relayed_response(http, &network, url, leader, CONFIRM_PATH, body);
                if let Some(response) = response.await {
                    return (index, form, borsh::from_slice(&response).map_err(|_| None));
                }
            }
        }
        (index, form, Err(None))
    };
    let indexes = 0..charter.replicas.len();
    let mut responder_indexes = Vec::new();
    let mut responses = FuturesUnordered::from_iter(
        indexes
            .clone()
            .map(|index| ask_directly(index, RequestForm::Limited).left_future()),
    );
    let mut confirmations = Confirmations::new(request, yank_query, network, charter);
    let started_at = Instant::now();
    let mut deadline = started_at + timeout;
    while !is_sufficient(&confirmations)
        && !indexes
            .clone()
            .all(|index| responder_indexes.contains(&index))
        && let Ok(Some((index, form, response))) = timeout_at(deadline, responses.next()).await
    {
        let signed = match response {
            Ok(signed) => signed,
            Err(status) => {
                let successor = status.and_then(|status| form.find_successor(status));
                if let Some(successor) = successor
                    && !confirmations.has_majority(|_| true)
                {
                    let total = successor.compute_total_timeout(started_at.elapsed(), timeout);
                    deadline = deadline.max(started_at + total);
                }
                responses.extend(successor.map(|form| ask_directly(index, form).left_future()));
                continue;
            }
        };
        responder_indexes.push(index);
        // The leader's response may be the one that completes the majority.
        if responder_indexes.len() + 1 == charter.get_majority() {
            let others = indexes
                .clone()
                .filter(|index| !responder_indexes.contains(index));
            responses.extend(
                others.map(|index| {
                    ask_followers(index, responder_indexes.clone(), form).right_future()
                }),
            );
        }
        if let Err(error) = confirmations.add_response(signed) {
            tracing::info!(%error, "ignoring a confirmation");
        }
        if confirmations.has_majority(|_| true) {
            deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT);
        }
    }
    confirmations
        .has_majority(|_| true)
        .then_some(confirmations)
}

/// The error is the status of the replica's refusal, if there is one.
async fn fetch_confirmation(
    http: &HttpClient,
    url: &str,
    body: &[u8],
) -> Result<Signed<Confirmation>, Option<StatusCode>> {
    let mut retry = RETRY_POLICY.start();
    let error = loop {
        let request = http.post([url, CONFIRM_PATH].concat()).body(body.to_vec());
        match fetch_bytes(request, MAX_BODY_BYTES).await {
            Ok(response) => return borsh::from_slice(&response).map_err(|_| None),
            // A replica that is down, also behind a proxy, must not delay an install.
            Err(error)
                if !matches!(
                    error.get_status(),
                    Some(StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
                ) =>
            {
                break error;
            }
            Err(error) => {
                if let Err(error) = retry.wait(error).await {
                    break error;
                }
            }
        }
    };
    tracing::info!(url, %error, "no confirmation from this replica");
    Err(error.get_status())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn request_without_a_filter_gets_the_whole_timeout() {
        let form = RequestForm::Limited.find_successor(StatusCode::BAD_REQUEST);
        let [elapsed, timeout, expected] = [800, 1000, 1800].map(Duration::from_millis);
        let total = form.unwrap().compute_total_timeout(elapsed, timeout);
        assert_eq!(total, expected);
    }

    #[tokio::test]
    async fn replica_is_asked_again_while_it_sheds_load_or_has_no_leader() {
        let statuses = Arc::new(parking_lot::Mutex::new(vec![200, 502, 503, 429]));
        let remaining = statuses.clone();
        let respond = async move || StatusCode::from_u16(remaining.lock().pop().unwrap()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(respond)).await });
        let http = hearth_io::build_client(&Default::default()).unwrap();
        assert!(fetch_confirmation(&http, &url, &[]).await.is_err());
        assert_eq!(*statuses.lock(), [200]);
    }
}
