//! Accepted losses of data, and their certificates.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::get;
use hearth_api::log::{KNOWN_AMENDMENTS_PATH, ReplicaStatus, STATUS_PATH};
use hearth_core::*;
use hearth_evidence::EvidenceService;
use hearth_io::{CancellationToken, Listener};
use hearth_log::{Epoch, Layout, LossDeclaration, Options, RecoveryClient, check_directory};
use hearth_tlog::Checkpoint;

use crate::recovery::{copy_directory, submit_replacement};
use crate::support::cluster::{Cluster, wait_until};
use crate::support::*;

/// Returns a log of three replicas, each of which has accepted action 0.
async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(3, Options::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.accept_actions(0..1).await;
    for index in 0..3 {
        cluster.wait_for_verdict(index, 0, "accepted").await;
    }
    cluster
}

impl Cluster {
    /// Stops every replica, empties the disks of `wiped_indexes` and starts `started_indexes`.
    async fn restart_replicas(&mut self, wiped_indexes: &[usize], started_indexes: &[usize]) {
        self.stop().await;
        for index in wiped_indexes {
            hearth_io::remove_tree(&self.get_data_directory(*index)).unwrap();
        }
        for index in started_indexes {
            self.start_replica(*index);
        }
        for index in started_indexes {
            self.wait_for_status(*index, |_| true).await;
        }
    }

    async fn wait_for_status(&self, index: usize, is_expected: impl Fn(&ReplicaStatus) -> bool) {
        wait_until("the expected status", async || {
            let body = self.get(index, STATUS_PATH).await.ok()?;
            is_expected(&serde_json::from_slice(&body).unwrap()).then_some(())
        })
        .await;
    }

    async fn wait_for_reason(&self, index: usize, reason: &str) {
        self.wait_for_status(index, |status| {
            let text = status.waiting_for.as_ref();
            text.is_some_and(|text| text.contains(reason))
        })
        .await;
    }

    async fn call_operator<T: Send + 'static>(
        &self,
        call: impl FnOnce(RecoveryClient) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let client = RecoveryClient::open(&self.get_data_directory(0), Duration::from_secs(60))?;
        tokio::task::spawn_blocking(move || call(client)).await?
    }

    /// Has replica 0 propose an epoch, and the curator sign it.
    async fn propose_epoch(
        &self,
        lost_ids: &[u64],
        min_number: u64,
    ) -> anyhow::Result<MultiSigned<Epoch>> {
        let declaration = LossDeclaration {
            lost_ids: lost_ids.iter().copied().collect(),
            allow_empty_log: true,
            min_number,
            ..LossDeclaration::default()
        };
        self.sign_proposal(declaration).await
    }

    async fn sign_proposal(
        &self,
        declaration: LossDeclaration,
    ) -> anyhow::Result<MultiSigned<Epoch>> {
        let propose = move |client: RecoveryClient| client.propose_epoch(declaration);
        let epoch = self.call_operator(propose).await?.epoch;
        let curator = create_key("curator", 0);
        Ok(MultiSigned::new(&self.network.id, [&curator], epoch))
    }

    async fn start_epoch(&self, proposal: MultiSigned<Epoch>) -> anyhow::Result<()> {
        self.call_operator(|client| client.start_epoch(proposal))
            .await
    }

    async fn accept_loss(&self, lost_ids: &[u64], min_number: u64) {
        let proposal = self.propose_epoch(lost_ids, min_number).await.unwrap();
        self.start_epoch(proposal).await.unwrap();
    }

    /// Returns the tree of replica `index` once it serves epoch `number`.
    async fn wait_for_epoch(&self, index: usize, number: u64) -> Checkpoint {
        self.wait_for_status(index, |status| status.epoch == number)
            .await;
        self.fetch_checkpoint(index).await.checkpoint
    }

    fn count_archives(&self, index: usize) -> usize {
        let directory = Layout::new(&self.get_data_directory(index)).raft_directory;
        let entries = directory.read_dir().unwrap().flatten();
        entries
            .filter(|entry| entry.path().join(format!("{:020}.segment", 0)).exists())
            .count()
    }

    /// Amends `charter` to have `services`. Returns the amendment and the new charter.
    async fn amend_services(
        &self,
        charter: &Charter,
        services: Services,
    ) -> (MultiSigned<Amendment>, Charter) {
        let amendment = Amendment {
            previous: charter.compute_hash(),
            change: CharterChange::Services(services),
        };
        let signed = MultiSigned::new(&self.network.id, [&create_key("curator", 0)], amendment);
        self.append_all(&[Submission::Amendment(signed.clone())])
            .await;
        let amended = charter.apply_amendment(&self.network.id, &signed).unwrap();
        (signed, amended)
    }

    /// Lists a mock scheduler in the charter, which serves `amendments` once they are set.
    async fn start_scheduler(
        &self,
        amendments: Arc<OnceLock<Vec<u8>>>,
        stop: &CancellationToken,
    ) -> (MultiSigned<Amendment>, Charter) {
        let handler = get(async move || amendments.get().cloned().unwrap_or_default());
        let router = axum::Router::new().route(KNOWN_AMENDMENTS_PATH, handler);
        let mut services = self.network.genesis.services.clone();
        services.schedulers[0].url = start_server(router, stop);
        self.amend_services(&self.network.genesis, services).await
    }

    /// Returns the tree of replica 0 once `mirror` serves it.
    async fn wait_for_mirror(&self, mirror: &EvidenceService) -> Checkpoint {
        wait_until("the mirror", async || {
            let checkpoint = self.fetch_checkpoint(0).await.checkpoint;
            (mirror.get_served_size() == checkpoint.size).then_some(checkpoint)
        })
        .await
    }

    /// Adds a mirror to `charter`. It follows the log, and serves its files until `stop`.
    async fn start_mirror(
        &self,
        charter: &Charter,
        stop: &CancellationToken,
    ) -> (String, EvidenceService) {
        let genesis = &self.network.genesis;
        let directory = self.get_data_directory(9);
        let mirror = EvidenceService::open(directory, genesis.clone());
        let url = start_server(mirror.create_router(), stop);
        let mut services = charter.services.clone();
        services.mirror_urls = vec![url.clone()];
        self.amend_services(charter, services).await;
        tokio::spawn(mirror.clone().follow_log(self.log.clone(), stop.clone()));
        (url, mirror)
    }
}

/// Serves `router` until `stop`, and returns its URL.
fn start_server(router: axum::Router, stop: &CancellationToken) -> String {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let url = listener.get_url().to_string();
    tokio::spawn(listener.serve(router, stop.clone()));
    url
}

fn assert_refusal(result: anyhow::Result<impl std::fmt::Debug>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_epoch_keeps_the_last_disk_and_covers_no_later_loss() {
    let mut cluster = start_cluster().await;
    let expected = cluster.fetch_checkpoint(2).await.checkpoint;
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.wait_for_reason(0, "--accept-data-loss").await;
    let proposal = cluster.propose_epoch(&[], 0).await.unwrap();
    cluster.start_epoch(proposal.clone()).await.unwrap();
    for index in 0..3 {
        assert_eq!(cluster.wait_for_epoch(index, 1).await, expected);
    }
    cluster.accept_actions(1..2).await;
    cluster.stop().await;
    let genesis = &cluster.network.genesis;
    let report = check_directory(&cluster.get_data_directory(2), genesis, false).unwrap();
    assert!(report.problems.is_empty(), "{report:?}");

    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.wait_for_status(0, |status| status.epoch == 1).await;
    cluster.wait_for_reason(0, "--accept-data-loss").await;
    assert_refusal(cluster.start_epoch(proposal).await, "outdated");
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_epoch_needs_the_curators_a_majority_and_every_replica_that_is_not_named() {
    let mut cluster = start_cluster().await;
    cluster.restart_replicas(&[0, 1], &[0]).await;
    let result = cluster.propose_epoch(&[1, 2], 0).await;
    assert_refusal(result, "voters {0, 1, 2}, of which only {0} answered");
    cluster.start_replica(1);
    assert_refusal(cluster.propose_epoch(&[], 0).await, "`declare-lost 2`");

    let epoch = cluster.propose_epoch(&[2], 0).await.unwrap().body;
    let replica_keys = [0, 1].map(|index| create_key("replica", index));
    for keys in [&[][..], &replica_keys] {
        let proposal = MultiSigned::new(&cluster.network.id, keys, epoch.clone());
        assert_refusal(cluster.start_epoch(proposal).await, "the curators have not");
    }
    // None of that has declared replica 2 lost, or given up its entries.
    cluster.start_replica(2);
    cluster.accept_loss(&[], 0).await;
    cluster.wait_for_verdict(0, 0, "accepted").await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_is_void_once_the_log_has_resumed_or_a_disk_is_lost() {
    let mut cluster = start_cluster().await;
    cluster.restart_replicas(&[0, 1], &[0, 1]).await;
    let proposal = cluster.propose_epoch(&[2], 0).await.unwrap();
    cluster.restart_replicas(&[1], &[0, 1]).await;
    assert_refusal(cluster.start_epoch(proposal).await, "has changed");
    cluster.start_replica(2);
    cluster.accept_loss(&[], 0).await;
    for index in 0..3 {
        cluster.wait_for_epoch(index, 1).await;
    }

    cluster.restart_replicas(&[], &[0, 1]).await;
    let proposal = cluster.propose_epoch(&[2], 0).await.unwrap();
    cluster.start_replica(2);
    cluster.accept_actions(1..2).await;
    cluster.wait_for_verdict(0, 1, "accepted").await;
    cluster.restart_replicas(&[], &[0, 1]).await;
    assert_refusal(cluster.start_epoch(proposal).await, "has changed");
    cluster.start_replica(2);
    cluster.wait_for_verdict(0, 1, "accepted").await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_signed_waits_until_the_command_is_repeated() {
    let mut cluster = start_cluster().await;
    cluster.restart_replicas(&[], &[0, 1]).await;
    let proposal = cluster.propose_epoch(&[2], 0).await.unwrap();
    // Replica 0 cannot save the certificate after both have signed.
    let obstacle = cluster.get_data_directory(0).join("raft.next");
    std::os::unix::fs::symlink("missing", &obstacle).unwrap();
    cluster.start_epoch(proposal.clone()).await.unwrap_err();
    cluster.stop().await;
    std::fs::remove_file(obstacle).unwrap();

    cluster.restart_replicas(&[], &[0, 1, 2]).await;
    for index in 0..2 {
        cluster.wait_for_reason(index, "has signed epoch 1").await;
    }
    cluster.start_epoch(proposal).await.unwrap();
    for index in 0..3 {
        cluster.wait_for_epoch(index, 1).await;
        cluster.wait_for_verdict(index, 0, "accepted").await;
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_loss_outranks_a_first_that_no_answering_replica_remembers() {
    let mut cluster = start_cluster().await;
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.accept_loss(&[], 0).await;
    let first = cluster.wait_for_epoch(2, 1).await;
    cluster.restart_replicas(&[0, 1], &[0, 1]).await;
    cluster.accept_loss(&[2], 2).await;
    let second = cluster.wait_for_epoch(0, 2).await;
    assert!(second.size < first.size);
    cluster.restart_replicas(&[], &[0, 1, 2]).await;
    assert_eq!(cluster.wait_for_epoch(2, 2).await, second);
    assert_eq!(cluster.count_archives(2), 1);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_survivor_signs_and_a_corrupt_certificate_is_restored() {
    let mut cluster = start_cluster().await;
    let expected = cluster.fetch_checkpoint(2).await.checkpoint;
    for index in 0..2 {
        cluster.stop_replica(index).await;
        hearth_io::remove_tree(&cluster.get_data_directory(index)).unwrap();
    }
    for index in 0..2 {
        cluster.start_replica(index);
        cluster.wait_for_status(index, |_| true).await;
    }
    cluster.accept_loss(&[], 0).await;
    for index in 0..3 {
        assert_eq!(cluster.wait_for_epoch(index, 1).await, expected);
    }

    cluster.stop_replica(2).await;
    let directory = cluster.get_data_directory(2);
    let path = Layout::new(&directory).raft_directory.join("certificate");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[10] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let report = check_directory(&directory, &cluster.network.genesis, false).unwrap();
    assert!(report.problems.concat().contains("certificate is corrupt"));
    cluster.start_replica(2);
    assert_eq!(cluster.wait_for_epoch(2, 1).await, expected);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_finishes_a_switch_that_a_crash_interrupted() {
    let mut cluster = start_cluster().await;
    cluster.restart_replicas(&[0, 1], &[0, 1]).await;
    cluster.accept_loss(&[2], 0).await;
    let expected = cluster.wait_for_epoch(1, 1).await;
    cluster.stop().await;
    let directory = cluster.get_data_directory(1);
    let backup = cluster.get_data_directory(9);
    std::fs::rename(directory.join("raft"), &backup).unwrap();
    for removed_names in [&[][..], &["index"], &["index", "raft"]] {
        copy_directory(&cluster.get_data_directory(2), &directory);
        copy_directory(&backup, &directory.join("raft.next"));
        for name in removed_names {
            hearth_io::remove_tree(&directory.join(name)).unwrap();
        }
        cluster.restart_replicas(&[], &[1]).await;
        cluster
            .wait_for_status(1, |status| (status.epoch, status.log_size) == (1, 1))
            .await;
        let new_archive_count = usize::from(!removed_names.contains(&"raft"));
        assert_eq!(cluster.count_archives(1), 1 + new_archive_count);
        cluster.stop().await;
    }
    cluster.restart_replicas(&[], &[0, 1]).await;
    assert_eq!(cluster.wait_for_epoch(1, 1).await, expected);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_base_comes_from_an_index_that_has_outlasted_every_raft_log() {
    let mut cluster = start_cluster().await;
    // More leaves than one request returns.
    cluster.accept_actions(1..80).await;
    cluster.wait_for_verdict(2, 79, "accepted").await;
    let expected = cluster.fetch_checkpoint(2).await.checkpoint;
    cluster.stop().await;
    let raft_directory = Layout::new(&cluster.get_data_directory(2)).raft_directory;
    let path = raft_directory.join(format!("{:020}.segment", 0));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let report = check_directory(
        &cluster.get_data_directory(2),
        &cluster.network.genesis,
        true,
    );
    assert!(!report.unwrap().problems.is_empty());
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.accept_loss(&[], 0).await;
    for index in 0..3 {
        assert_eq!(cluster.wait_for_epoch(index, 1).await, expected);
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_base_comes_from_a_mirror_that_holds_more_than_any_replica() {
    let mut cluster = start_cluster().await;
    let stop = CancellationToken::new();
    let (_, mirror) = cluster.start_mirror(&cluster.network.genesis, &stop).await;
    cluster.fetch_checkpoint(2).await;
    cluster.stop_replica(2).await;
    cluster.accept_actions(1..40).await;
    cluster.wait_for_verdict(0, 39, "accepted").await;
    let expected = cluster.fetch_checkpoint(0).await.checkpoint;
    wait_until("the mirror", async || {
        (mirror.get_served_size() == expected.size).then_some(())
    })
    .await;
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.accept_loss(&[], 0).await;
    for index in 0..3 {
        assert_eq!(cluster.wait_for_epoch(index, 1).await, expected);
    }
    cluster.accept_actions(40..41).await;
    wait_until("the mirror follows the new epoch", async || {
        (mirror.get_served_size() > expected.size).then_some(())
    })
    .await;
    stop.cancel();
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_is_down_or_holds_an_abandoned_history_must_be_named() {
    let mut cluster = start_cluster().await;
    let stop = CancellationToken::new();
    let (url, mirror) = cluster.start_mirror(&cluster.network.genesis, &stop).await;
    cluster.fetch_checkpoint(2).await;
    cluster.stop_replica(2).await;
    cluster.accept_actions(1..2).await;
    cluster.wait_for_verdict(0, 1, "accepted").await;
    let size = cluster.fetch_checkpoint(0).await.checkpoint.size;
    wait_until("the mirror", async || {
        (mirror.get_served_size() == size).then_some(())
    })
    .await;
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    let declaration = LossDeclaration {
        omitted_mirror_urls: [url].into(),
        ..LossDeclaration::default()
    };
    let proposal = cluster.sign_proposal(declaration).await.unwrap();
    assert!(proposal.body.base.size < size);
    cluster.start_epoch(proposal).await.unwrap();
    cluster.accept_actions(2..3).await;
    cluster.wait_for_verdict(2, 2, "accepted").await;

    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.wait_for_status(0, |status| status.epoch == 1).await;
    assert_refusal(cluster.propose_epoch(&[], 0).await, "different histories");
    // The replica's entries then count as an uncommitted tail.
    cluster.stop().await;
    let layout = Layout::new(&cluster.get_data_directory(2));
    std::fs::remove_file(layout.raft_directory.join("committed")).unwrap();
    hearth_io::remove_tree(&layout.index_directory).unwrap();
    cluster.restart_replicas(&[], &[0, 1, 2]).await;
    assert_refusal(cluster.propose_epoch(&[], 0).await, "different histories");
    stop.cancel();
    wait_until("the refusal", async || {
        let error = cluster.propose_epoch(&[], 0).await.unwrap_err();
        format!("{error:#}")
            .contains("cannot read mirror")
            .then_some(())
    })
    .await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_whose_proxy_serves_no_log_must_be_named() {
    for status in [StatusCode::NOT_FOUND, StatusCode::OK] {
        let mut cluster = start_cluster().await;
        let stop = CancellationToken::new();
        let router = axum::Router::new().fallback(async move || (status, "<html></html>"));
        let mut services = cluster.network.genesis.services.clone();
        services.mirror_urls = vec![start_server(router, &stop)];
        cluster
            .amend_services(&cluster.network.genesis, services)
            .await;
        cluster.fetch_checkpoint(2).await;
        cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
        assert_refusal(cluster.propose_epoch(&[], 0).await, "cannot read mirror");
        stop.cancel();
        cluster.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_base_is_refused_and_the_operator_can_name_a_mirror() {
    let mut cluster = start_cluster().await;
    let stop = CancellationToken::new();
    let (url, mirror) = cluster.start_mirror(&cluster.network.genesis, &stop).await;
    let expected = cluster.wait_for_mirror(&mirror).await;
    cluster.restart_replicas(&[0, 1, 2], &[0, 1, 2]).await;
    let mut declaration = LossDeclaration::default();
    assert_refusal(
        cluster.sign_proposal(declaration.clone()).await,
        "`--mirror URL`",
    );
    declaration.extra_mirror_urls.insert(url);
    let proposal = cluster.sign_proposal(declaration).await.unwrap();
    cluster.start_epoch(proposal).await.unwrap();
    assert_eq!(cluster.wait_for_epoch(0, 1).await, expected);
    stop.cancel();
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduler_names_a_mirror_that_no_replica_remembers() {
    let mut cluster = start_cluster().await;
    let amendments = Arc::new(OnceLock::new());
    let stop = CancellationToken::new();
    let (_, charter) = cluster.start_scheduler(amendments.clone(), &stop).await;
    cluster.fetch_checkpoint(2).await;
    cluster.stop_replica(2).await;
    let (_, mirror) = cluster.start_mirror(&charter, &stop).await;
    let expected = cluster.wait_for_mirror(&mirror).await;
    let body = cluster.get(0, KNOWN_AMENDMENTS_PATH).await.unwrap();
    amendments.set(body.to_vec()).unwrap();
    cluster.restart_replicas(&[0, 1], &[0, 1, 2]).await;
    cluster.accept_loss(&[], 0).await;
    assert_eq!(cluster.wait_for_epoch(0, 1).await, expected);
    stop.cancel();
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_with_an_empty_disk_gets_its_id_from_a_scheduler() {
    let mut cluster = start_cluster().await;
    let amendments = Arc::new(OnceLock::new());
    let stop = CancellationToken::new();
    let (first, charter) = cluster.start_scheduler(amendments.clone(), &stop).await;
    cluster.start_replica(3);
    submit_replacement(&cluster, &charter, 2, 3).await;
    cluster.fetch_checkpoint(3).await;
    let body = cluster.get(3, KNOWN_AMENDMENTS_PATH).await.unwrap();
    amendments.set(body.to_vec()).unwrap();
    cluster.restart_replicas(&[3], &[]).await;
    cluster.start_replica(3);
    // The genesis lacks the scheduler's URL, so the test supplies the amendment that lists it.
    wait_until("the offer", async || {
        let request = cluster
            .http
            .post([&cluster.urls[3], KNOWN_AMENDMENTS_PATH].concat());
        let request = request.body(hearth_io::wire::encode(&vec![first.clone()]));
        hearth_io::wire::fetch_bytes(request, 0).await.ok()
    })
    .await;
    cluster.wait_for_status(3, |_| true).await;
    stop.cancel();
    cluster.stop().await;
}

/// Replaces the founders of `replaced_indexes` by replicas 3 and up. Then the founders of
/// `signer_indexes`, with empty disks, start epoch 1 while no other replica runs.
async fn abandon_replacements(replaced_indexes: &[usize], signer_indexes: &[usize]) -> Cluster {
    let mut cluster = start_cluster().await;
    let mut charter = cluster.network.genesis.clone();
    for (old_index, new_index) in replaced_indexes.iter().zip(3..) {
        cluster.start_replica(new_index);
        charter = submit_replacement(&cluster, &charter, *old_index as u64, new_index).await;
        let expected_ids = charter.replicas.iter().map(|replica| replica.id).collect();
        for replica in &charter.replicas {
            cluster
                .wait_for_status(replica.id as usize, |status| {
                    status.voter_ids == expected_ids
                })
                .await;
            cluster.fetch_checkpoint(replica.id as usize).await;
        }
    }
    cluster
        .restart_replicas(signer_indexes, signer_indexes)
        .await;
    cluster.accept_loss(&[0, 1, 2], 0).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_stops_abandoned_voters_although_its_epoch_has_no_leader() {
    let mut cluster = abandon_replacements(&[1, 2], &[0, 1, 2]).await;
    cluster.restart_replicas(&[], &[0]).await;
    // An index lags after a crash, so only the Raft log shows the amendments.
    hearth_io::remove_tree(&Layout::new(&cluster.get_data_directory(3)).index_directory).unwrap();
    for index in 3..5 {
        cluster.start_replica(index);
        let error = cluster.wait_for_failure(index).await;
        assert!(
            format!("{error:#}").contains("epoch 1 gives up"),
            "{error:#}"
        );
        assert_eq!(cluster.count_archives(index), 0);
    }
    (1..3).for_each(|index| cluster.start_replica(index));
    cluster.wait_for_epoch(0, 1).await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_curators_and_retired_keys_cannot_stop_the_log() {
    let mut cluster = abandon_replacements(&[0, 1], &[0, 1]).await;
    cluster.wait_for_epoch(0, 1).await;
    let response = cluster.http.post(format!("{}/v1/epoch", cluster.urls[0]));
    let request = response.body(vec![0]);
    let certificate = hearth_io::wire::fetch_bytes(request, 1 << 20)
        .await
        .unwrap();
    assert!(certificate.len() > 1);
    cluster.restart_replicas(&[], &[2, 3, 4]).await;
    for index in 2..5 {
        cluster.wait_for_epoch(index, 0).await;
        let request = cluster
            .http
            .post(format!("{}/v1/epoch", cluster.urls[index]));
        let request = request.body(certificate.clone());
        hearth_io::wire::fetch_bytes(request, 1).await.unwrap();
        cluster.wait_for_epoch(index, 0).await;
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_an_idle_epoch_of_its_own_size() {
    let mut cluster = start_cluster().await;
    cluster.stop().await;
    let backup = tempfile::tempdir().unwrap();
    copy_directory(&cluster.get_data_directory(0), backup.path());
    cluster.restart_replicas(&[], &[0, 1, 2]).await;
    let lost_entry = cluster.network.create_delegation(0, 100);
    cluster.append_all(&[lost_entry]).await;
    let size = cluster.fetch_checkpoint(0).await.checkpoint.size;
    let log = cluster.log.clone();
    let store = hearth_store::MemoryStore::default();
    let state = hearth_state::State::open(&cluster.network.genesis, store).unwrap();
    let mut follower = hearth_api::LogFollower::resume(log.clone(), &state);
    while follower.fetch_page().await.start < size {}

    cluster.stop().await;
    hearth_io::remove_tree(&cluster.get_data_directory(0)).unwrap();
    copy_directory(backup.path(), &cluster.get_data_directory(0));
    cluster.restart_replicas(&[1, 2], &[0, 1, 2]).await;
    cluster.accept_loss(&[], 0).await;
    cluster.wait_for_epoch(0, 1).await;
    let other_entry = cluster.network.create_delegation(0, 101);
    cluster.append_all(&[other_entry]).await;
    for index in 0..3 {
        assert_eq!(cluster.wait_for_epoch(index, 1).await.size, size);
    }
    for _ in 0..20 {
        if let Err(hearth_api::LogError::Diverged) = follower.try_fetch_page().await {
            break;
        }
    }
    assert!(log.check_divergence().is_err());
    cluster.stop().await;
}
