//! Replicas and followers that start from a snapshot.

use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri};
use hearth_api::snapshot::{SNAPSHOTS_PATH, SnapshotDescription};
use hearth_api::{LogClient, LogFollower, UrlOverrides, import_newer_snapshot};
use hearth_io::wire::fetch_bytes;
use hearth_io::{CancellationToken, Listener};
use hearth_log::{Layout, Options, check_directory};
use hearth_store::DiskStore;

use crate::recovery::flip_header_bit;
use crate::support::cluster::Cluster;

async fn start_cluster() -> Cluster {
    let options = Options {
        min_snapshot_lag: 100,
        ..Options::default()
    };
    let cluster = Cluster::start(3, options).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.accept_actions(0..60).await;
    cluster
}

impl Cluster {
    /// Only an index that was copied from a snapshot has a run at this size.
    fn has_copied_index(&self, index: usize) -> bool {
        let layout = Layout::new(&self.get_data_directory(index));
        layout.index_directory.join("rows.runs").exists()
    }

    /// Returns the hash of the rows of a follower that has replayed the whole log.
    async fn replay_follower_state(&self) -> [u8; 32] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.redb");
        let mut state = hearth_api::open_follower_state(&path, &self.network.genesis).unwrap();
        let size = self.fetch_checkpoint(0).await.checkpoint.size;
        let mut follower = LogFollower::resume(self.log.clone(), &state);
        while state.get_size() < size {
            let page = follower.fetch_page().await;
            for entry in &page.entries {
                state.apply_entry(entry).unwrap();
            }
            hearth_api::record_applied_leaves(&mut state, &page.leaves).unwrap();
        }
        state.save().sync().unwrap();
        state.get_store().hash_rows().unwrap()
    }

    /// Returns a client for which each of `indexes` passes its responses about snapshots to `forge`.
    fn create_deceived_client(
        &self,
        indexes: &[usize],
        forge: fn(&Method, &mut Vec<u8>),
    ) -> LogClient {
        let mut overrides = UrlOverrides::default();
        for index in indexes {
            let http = self.http.clone();
            let url = self.urls[*index].clone();
            let relay = async move |method: Method, uri: Uri, body: Bytes| {
                let request = http
                    .request(method.clone(), format!("{url}{uri}"))
                    .body(body);
                let response = fetch_bytes(request, usize::MAX).await;
                let mut bytes = response.map_err(|_| StatusCode::BAD_GATEWAY)?.to_vec();
                if uri.path().starts_with(SNAPSHOTS_PATH) && uri.path() != SNAPSHOTS_PATH {
                    forge(&method, &mut bytes);
                }
                Ok::<_, StatusCode>(bytes)
            };
            let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
            overrides
                .0
                .insert(self.urls[*index].clone(), listener.get_url());
            let router = axum::Router::new().fallback(relay);
            tokio::spawn(listener.serve(router, CancellationToken::new()));
        }
        LogClient::new(self.http.clone(), &self.network.genesis, overrides)
    }
}

/// Returns the hash of the rows that `log` gives an empty follower, and whether the import succeeded.
async fn import_follower_state(log: &LogClient) -> ([u8; 32], bool) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let result = import_newer_snapshot(log, &path, 100).await;
    (
        DiskStore::open(&path).unwrap().hash_rows().unwrap(),
        result.is_ok(),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_the_rows_of_a_replay_or_none() {
    let mut cluster = start_cluster().await;
    let expected = cluster.replay_follower_state().await;
    assert_eq!(import_follower_state(&cluster.log).await, (expected, true));
    let forge_row = |method: &Method, bytes: &mut Vec<u8>| {
        if method == Method::POST && bytes.len() > 100 {
            bytes[20] ^= 1;
        }
    };
    let log = cluster.create_deceived_client(&[0, 1], forge_row);
    for _ in 0..8 {
        assert_eq!(import_follower_state(&log).await, (expected, true));
    }
    let empty_hash = *blake3::hash(&[]).as_bytes();
    let log = cluster.create_deceived_client(&[0, 1, 2], forge_row);
    assert_eq!(import_follower_state(&log).await, (empty_hash, false));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_description_needs_a_majority() {
    let mut cluster = start_cluster().await;
    let forge_description = |method: &Method, bytes: &mut Vec<u8>| {
        if method == Method::GET {
            let mut description: Option<SnapshotDescription> = borsh::from_slice(bytes).unwrap();
            description
                .iter_mut()
                .for_each(|description| description.rows.0 += 1);
            *bytes = borsh::to_vec(&description).unwrap();
        }
    };
    let log = cluster.create_deceived_client(&[0, 1, 2], forge_description);
    log.request_snapshot(0).await.unwrap_err();
    let description = cluster.log.request_snapshot(0).await.unwrap();
    cluster.accept_actions(60..61).await;
    assert_eq!(cluster.log.request_snapshot(0).await.unwrap(), description);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_replica_copies_its_index_and_holds_the_whole_log() {
    let mut cluster = start_cluster().await;
    let index = (cluster.find_leader().await + 1) % 3;
    cluster.stop_replica(index).await;
    let directory = cluster.get_data_directory(index);
    hearth_io::remove_tree(&directory).unwrap();
    cluster.start_replica(index);
    cluster.accept_actions(60..80).await;
    cluster.wait_for_verdict(index, 0, "accepted").await;
    cluster.wait_for_verdict(index, 79, "accepted").await;
    assert!(cluster.has_copied_index(index));
    let expected = cluster.fetch_checkpoint(index).await.checkpoint;
    cluster.stop().await;
    let report = check_directory(&directory, &cluster.network.genesis, false).unwrap();
    assert_eq!(
        (report.problems, report.leaf_count),
        (Vec::new(), expected.size)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_replaces_an_outdated_index_only_if_it_extends_its_root() {
    let mut cluster = start_cluster().await;
    let index = (cluster.find_leader().await + 1) % 3;
    let directory = cluster.get_data_directory(index);
    cluster.wait_for_verdict(index, 59, "accepted").await;
    cluster.stop_replica(index).await;
    flip_header_bit(&directory, 0);
    cluster.accept_actions(60..61).await;
    cluster.start_replica(index);
    cluster.accept_actions(61..62).await;
    cluster.wait_for_verdict(index, 61, "accepted").await;
    assert!(cluster.has_copied_index(index));

    cluster.stop_replica(index).await;
    for offset in [0, 51] {
        flip_header_bit(&directory, offset);
    }
    cluster.start_replica(index);
    let error = cluster.wait_for_failure(index).await;
    assert!(
        error.to_string().contains("replay to another root"),
        "{error}"
    );
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_are_replaced_in_turn_each_get_a_snapshot() {
    let mut cluster = start_cluster().await;
    let leader_index = cluster.find_leader().await;
    for index in [1, 2].map(|offset| (leader_index + offset) % 3) {
        cluster.stop_replica(index).await;
        hearth_io::remove_tree(&cluster.get_data_directory(index)).unwrap();
        cluster.start_replica(index);
        cluster.wait_for_verdict(index, 59, "accepted").await;
        assert!(cluster.has_copied_index(index));
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_diverged_follower_keeps_its_state() {
    let mut cluster = start_cluster().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    let mut state = hearth_api::open_follower_state(&path, &cluster.network.genesis).unwrap();
    let mut follower = LogFollower::resume(cluster.log.clone(), &state);
    let page = follower.fetch_page().await;
    state.apply_entry(&page.entries[0]).unwrap();
    hearth_api::record_applied_leaves(&mut state, &[b"lost".to_vec()]).unwrap();
    state.save().sync().unwrap();
    let expected = state.get_store().hash_rows().unwrap();
    drop(state);
    let result = import_newer_snapshot(&cluster.log, &path, 100).await;
    let rows = DiskStore::open(&path).unwrap().hash_rows().unwrap();
    assert_eq!((result.is_ok(), rows), (false, expected));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_replicas_do_not_hold_the_download_of_rows() {
    let mut cluster = start_cluster().await;
    let description = cluster.log.request_snapshot(0).await.unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", listener.local_addr().unwrap());
    let leader_index = cluster.find_leader().await;
    let mut overrides = UrlOverrides::default();
    for index in (0..3).filter(|index| *index != leader_index) {
        let url = cluster.urls[index].clone();
        overrides.0.insert(url, silent_url.clone());
    }
    let log = LogClient::new(cluster.http.clone(), &cluster.network.genesis, overrides);
    // Each download starts at a random replica.
    let downloads = (0..8).map(|_| {
        log.import_snapshot_rows(&description, |mut rows| {
            rows.try_for_each(|row| row.map(drop))
        })
    });
    let downloads = futures::future::try_join_all(downloads);
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), downloads).await;
    result.unwrap().unwrap();
    cluster.stop().await;
}
