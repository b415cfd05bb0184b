//! Queries of real replicas, of which one lies and holds its own key.

use axum::routing::post;
use hearth_api::log::{
    RECORDS_PATH, RELEASE_PROGRESS_PATH, RELEASE_STATUS_PATH, REVOKED_KEYS_PATH,
};
use hearth_api::status::{
    PackageStatus, ProgressResponse, ReleaseQuery, StatusClient, StatusRequest, StatusResponse,
};
use hearth_api::{LogClient, LogError, UrlOverrides};
use hearth_core::{KeyIndex, LoggedRecord, PackageName, Signed};
use hearth_io::{Borsh, CancellationToken, Listener};

use crate::support::cluster::Cluster;
use crate::support::{create_key, get_action, get_channel, get_platform};

/// A client prefers a random one of three replicas, so this many include the lying one.
const CLIENT_COUNT: usize = 24;

fn serve_router(router: axum::Router) -> String {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let url = listener.get_url();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn one_replica_hides_no_record_or_revocation() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.accept_actions(0..1).await;
    cluster
        .append_all(&[cluster.network.create_revocation(0, 0)])
        .await;
    let router = axum::Router::new()
        .route(
            RECORDS_PATH,
            post(async || Borsh(vec![Vec::<LoggedRecord>::new()])),
        )
        .route(
            REVOKED_KEYS_PATH,
            post(async || Borsh(Vec::<KeyIndex>::new())),
        );
    let overrides = UrlOverrides([(cluster.urls[0].clone(), serve_router(router))].into());
    for _ in 0..CLIENT_COUNT {
        let log = LogClient::new(
            cluster.http.clone(),
            &cluster.network.genesis,
            overrides.clone(),
        );
        assert!(!log.fetch_records(&[get_action(0)]).await.unwrap()[0].is_empty());
        let revoked_keys = log.fetch_revoked_keys(&[KeyIndex(0), KeyIndex(1)]).await;
        assert_eq!(revoked_keys.unwrap(), [KeyIndex(0)]);
    }
    cluster.stop().await;
}

/// Returns the URL of a server that signs `forged` as the first replica.
fn serve_forged_status(
    network: hearth_core::NetworkId,
    forged: &Result<hearth_api::status::LoggedStatus, &str>,
) -> String {
    serve_status(network, 0, forged)
}

fn serve_status(
    network: hearth_core::NetworkId,
    replica_index: u32,
    report: &Result<hearth_api::status::LoggedStatus, &str>,
) -> String {
    let json = serde_json::to_string(report).unwrap();
    let answer = async move |Borsh(request): Borsh<StatusRequest>| {
        Borsh(Signed::new(
            &network,
            &create_key("replica", replica_index),
            StatusResponse { request, json },
        ))
    };
    serve_router(axum::Router::new().route(RELEASE_STATUS_PATH, post(answer)))
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_responders_cannot_falsify_unfinished_counts() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let mut charter = cluster.network.genesis.clone();
    let fetch_status = async |charter: &hearth_core::Charter| {
        let client = StatusClient::new(cluster.http.clone(), &cluster.network.genesis, charter);
        let result = client
            .fetch_logged_status(&get_channel(), &ReleaseQuery::default())
            .await;
        result.map(Result::unwrap)
    };
    let mut forged = fetch_status(&charter).await.unwrap();
    let expected = forged.status.progress;
    forged.status.progress.building_count += 1;
    charter.sequence += 1;
    charter.replicas[0].url = serve_forged_status(cluster.network.id, &Ok(forged));
    let actual = fetch_status(&charter).await.unwrap().status.progress;
    assert_eq!(actual, expected);
    // A leader would still answer through its follower, so each replica is left out in turn.
    for index in [1, 2] {
        let mut charter = charter.clone();
        charter.replicas[index].url = serve_router(axum::Router::new());
        // Two reports that differ do not show which is false, so the call must then fail.
        match fetch_status(&charter).await {
            Ok(actual) => assert_eq!(actual.status.progress, expected, "forged counts"),
            Err(error) => assert!(format!("{error:?}").contains("Unavailable"), "{error:?}"),
        }
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_honest_report_outvotes_forged_counts() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let genesis = cluster.network.genesis.clone();
    let network = cluster.network.id;
    let fetch_status = async |charter: &hearth_core::Charter| {
        let client = StatusClient::new(cluster.http.clone(), &genesis, charter);
        let result = client
            .fetch_logged_status(&get_channel(), &ReleaseQuery::default())
            .await;
        result.unwrap().unwrap()
    };
    let expected = fetch_status(&genesis).await;
    let mut forged = expected.clone();
    forged.status.progress.building_count += 1;
    let json = serde_json::to_string(&Ok::<_, ()>(&expected)).unwrap();
    let answer_late = async move |Borsh(request): Borsh<StatusRequest>| {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let response = StatusResponse { request, json };
        Borsh(Signed::new(&network, &create_key("replica", 2), response))
    };
    let mut charter = genesis.clone();
    charter.sequence += 1;
    charter.replicas[0].url = serve_forged_status(network, &Ok(forged));
    charter.replicas[2].url =
        serve_router(axum::Router::new().route(RELEASE_STATUS_PATH, post(answer_late)));
    assert_eq!(fetch_status(&charter).await, expected);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_majority_agrees_although_its_building_counts_never_overlap() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let genesis = cluster.network.genesis.clone();
    let network = cluster.network.id;
    let fetch_status = async |charter: &hearth_core::Charter| {
        let client = StatusClient::new(cluster.http.clone(), &genesis, charter);
        let result = client
            .fetch_logged_status(&get_channel(), &ReleaseQuery::default())
            .await;
        result.unwrap().unwrap()
    };
    let mut report = fetch_status(&genesis).await;
    report.status.progress.building_count -= 1;
    report.status.progress.waiting_count += 1;
    for index in [1, 2] {
        let mut charter = genesis.clone();
        charter.sequence += 1;
        charter.replicas[0].url = serve_forged_status(network, &Ok(report.clone()));
        charter.replicas[index].url = serve_router(axum::Router::new());
        assert_eq!(fetch_status(&charter).await.status.progress.count_open(), 5);
    }
    cluster.stop().await;
}

/// An open bug; see journal/bugs/governance/one_replica_falsifies_reports.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the forged progress is shown")]
async fn one_replica_cannot_falsify_the_progress_bar() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let genesis = &cluster.network.genesis;
    let channel = get_channel();
    let query = ReleaseQuery::default();
    let client = StatusClient::new(cluster.http.clone(), genesis, genesis);
    let mut forged = client
        .fetch_logged_status(&channel, &query)
        .await
        .unwrap()
        .unwrap();
    let expected = forged.status.progress;
    forged.status.progress.building_count += 1;
    let json = serde_json::to_string(&Ok::<_, ()>(forged)).unwrap();
    let answer = async move || {
        Borsh(ProgressResponse {
            poll_delay_ms: 0,
            json,
        })
    };
    let mut charter = genesis.clone();
    charter.sequence += 1;
    charter.replicas[0].url =
        serve_router(axum::Router::new().route(RELEASE_PROGRESS_PATH, post(answer)));
    let mut actual = Vec::new();
    for _ in 0..2 * CLIENT_COUNT {
        let client = StatusClient::new(cluster.http.clone(), genesis, &charter);
        let (report, _) = client.poll_logged_status(&channel, &query).await.unwrap();
        actual.push(report.unwrap().status.progress);
    }
    cluster.stop().await;
    assert_eq!(
        actual,
        [expected; 2 * CLIENT_COUNT],
        "the forged progress is shown"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_replica_cannot_falsify_a_release_status() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let genesis = cluster.network.genesis.clone();
    let network = cluster.network.id;
    let fetch_status = async |charter: &hearth_core::Charter| {
        let client = StatusClient::new(cluster.http.clone(), &genesis, charter);
        let result = client
            .fetch_logged_status(&get_channel(), &ReleaseQuery::default())
            .await;
        result.unwrap().unwrap()
    };
    let expected = fetch_status(&genesis).await;
    let mut forgeries = [(); 4].map(|()| expected.clone());
    forgeries[0].regressions.count = 1;
    forgeries[1].status.progress.failed_count = 1;
    forgeries[2].status.progress.building_count = 0;
    forgeries[3].log_size = u64::MAX;
    for forged in forgeries
        .map(Ok)
        .into_iter()
        .chain([Err("no such release")])
    {
        let mut charter = genesis.clone();
        charter.sequence += 1;
        charter.replicas[0].url = serve_forged_status(network, &forged);
        for _ in 0..CLIENT_COUNT {
            assert_eq!(fetch_status(&charter).await, expected);
        }
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_responders_decides_no_promotion_check() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster
        .append_all(&cluster.network.create_setup_with_packages(4, 5))
        .await;
    let genesis = &cluster.network.genesis;
    let network = cluster.network.id;
    let query = ReleaseQuery::default();
    let fetch_status = async |charter: &hearth_core::Charter| {
        let client = StatusClient::new(cluster.http.clone(), genesis, charter);
        client.fetch_logged_status(&get_channel(), &query).await
    };
    let mut report = fetch_status(genesis).await.unwrap().unwrap();
    report.regressions.count = 1;
    let name = "zlib_promotion_check".parse().unwrap();
    let mut charter = genesis.clone();
    charter.sequence += 1;
    charter.replicas[2].url = serve_router(axum::Router::new());
    for (index, status) in [PackageStatus::Failed, PackageStatus::Waiting]
        .into_iter()
        .enumerate()
    {
        report.regressions.packages = vec![(PackageName::clone(&name), get_platform(), status)];
        charter.replicas[index].url = serve_status(network, index as u32, &Ok(report.clone()));
    }
    let result = fetch_status(&charter).await;
    assert!(
        matches!(result, Err(LogError::Unavailable { .. })),
        "{result:?}"
    );
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_false_size_decides_no_wait_of_a_follower() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let create_client =
        |overrides| LogClient::new(cluster.http.clone(), &cluster.network.genesis, overrides);
    // The applied size of the second case covers the log.
    for (false_size, applied_size, timeout_seconds, expected) in
        [(0, 0, 1, false), (u64::MAX, 1 << 20, 20, true)]
    {
        let get_size = axum::routing::get(async move || Borsh(false_size));
        let url = serve_router(axum::Router::new().route(hearth_api::log::SIZE_PATH, get_size));
        let overrides = UrlOverrides([(cluster.urls[0].clone(), url)].into());
        let applied_size = tokio::sync::watch::Sender::new(applied_size);
        let timeout = std::time::Duration::from_secs(timeout_seconds);
        let waits = (0..CLIENT_COUNT).map(async |_| {
            let log = create_client(overrides.clone());
            log.wait_until_applied(applied_size.subscribe(), timeout)
                .await
        });
        assert_eq!(
            futures::future::join_all(waits).await,
            [expected; CLIENT_COUNT]
        );
    }
    cluster.stop().await;
}
