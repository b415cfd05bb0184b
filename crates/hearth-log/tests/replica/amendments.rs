//! The valid amendments that a leader refuses.

use hearth_api::log::{AppendResult, Rejection};
use hearth_core::*;
use hearth_log::{Options, describe_replica};

use crate::support::cluster::Cluster;
use crate::support::*;

struct Governance {
    cluster: Cluster,
    charter: Charter,
}

impl Governance {
    async fn start() -> Self {
        let cluster = Cluster::start(3, Options::default()).await;
        let charter = cluster.network.genesis.clone();
        Self { cluster, charter }
    }

    /// Submits `change` twice in one request, signed by the keys of `role` with `indexes`.
    async fn amend_charter(
        &mut self,
        role: &str,
        indexes: &[u32],
        change: CharterChange,
    ) -> AppendResult {
        let keys = Vec::from_iter(indexes.iter().map(|index| create_key(role, *index)));
        let body = Amendment {
            previous: self.charter.compute_hash(),
            change: change.clone(),
        };
        let submission =
            Submission::Amendment(MultiSigned::new(&self.cluster.network.id, &keys, body));
        let results = self
            .cluster
            .log
            .append_batch(&[submission.clone(), submission])
            .await;
        let receipt = results.unwrap().remove(0)?;
        self.charter = self.charter.apply_change(change).unwrap();
        Ok(receipt)
    }

    /// Only the founders, 0 to 2, run.
    async fn set_replicas(&mut self, ids: &[u32]) -> AppendResult {
        let describe = |id: &u32| {
            let url = format!("{}/absent-{id}", self.cluster.urls[3]);
            let founder = self
                .cluster
                .network
                .genesis
                .replicas
                .get(*id as usize)
                .cloned();
            founder.unwrap_or_else(|| {
                describe_replica((*id).into(), &url, &create_key("replica", *id))
            })
        };
        let change = CharterChange::Replicas(ids.iter().map(describe).collect());
        self.amend_charter("replica", &[0, 1, 2], change).await
    }

    async fn set_publishers(
        &mut self,
        (role, signer): (&str, u32),
        channel: &ChannelName,
        indexes: impl IntoIterator<Item = u32>,
    ) -> AppendResult {
        let keys = indexes
            .into_iter()
            .map(|index| create_key("publisher", index).public_key());
        let change = CharterChange::Publishers {
            channel: channel.clone(),
            keys: keys.collect(),
        };
        self.amend_charter(role, &[signer], change).await
    }

    async fn set_domain(
        &mut self,
        signer: u32,
        channel: &ChannelName,
        joins: Option<ChannelName>,
    ) -> AppendResult {
        let change = CharterChange::Domain {
            channel: channel.clone(),
            joins,
        };
        self.amend_charter("publisher", &[signer], change).await
    }
}

#[track_caller]
fn assert_refused(result: AppendResult, expected_cause: &str) {
    let message = result.expect_err(expected_cause).to_string();
    assert!(message.contains(expected_cause), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_stay_a_majority_of_the_replicas() {
    let mut network = Governance::start().await;
    assert_refused(network.set_replicas(&[0, 3, 4]).await, "only 1 of the 3");
    network.set_replicas(&[0, 1, 2, 3, 4]).await.unwrap();
    assert_refused(
        network.set_replicas(&[0, 1, 3, 4, 5]).await,
        "only 2 of the 5",
    );
    network.set_replicas(&[0, 1, 2]).await.unwrap();
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_replicas_of_an_earlier_charter_never_become_a_minority() {
    let mut network = Governance::start().await;
    network.set_replicas(&[0, 1, 2, 3, 4]).await.unwrap();
    assert_refused(
        network.set_replicas(&[0, 1, 2, 3, 4, 5, 6]).await,
        "[0, 1, 2] have been the whole log",
    );
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_key_gets_no_second_id() {
    let mut network = Governance::start().await;
    let mut replicas = network.charter.replicas.clone();
    replicas[2].id = 3;
    let result = network
        .amend_charter("replica", &[0, 1], CharterChange::Replicas(replicas))
        .await;
    assert_refused(result, "has had another id");
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_target_policy_needs_no_more_operators_than_a_roster_holds() {
    let mut network = Governance::start().await;
    let mut services = network.charter.services.clone();
    services.target_policy.min_operators = u32::MAX;
    let result = network
        .amend_charter("curator", &[0], CharterChange::Services(services))
        .await;
    assert_refused(result, "needs 4294967295 operators");
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_mirror_and_the_last_scheduler_stay() {
    let mut network = Governance::start().await;
    let mut services = network.charter.services.clone();
    services.mirror_urls = vec![network.cluster.urls[3].clone()];
    let change = CharterChange::Services(services.clone());
    network
        .amend_charter("curator", &[0], change)
        .await
        .unwrap();
    let without_mirrors = Services {
        mirror_urls: Vec::new(),
        ..services.clone()
    };
    let without_schedulers = Services {
        schedulers: Vec::new(),
        ..services
    };
    for (services, expected_cause) in [
        (without_mirrors, "`mirror_urls` is empty"),
        (without_schedulers, "`schedulers` is empty"),
    ] {
        let change = CharterChange::Services(services);
        assert_refused(
            network.amend_charter("curator", &[0], change).await,
            expected_cause,
        );
    }
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_mirror_is_listed_twice() {
    let mut network = Governance::start().await;
    let mut services = network.charter.services.clone();
    services.mirror_urls = vec![network.cluster.urls[3].clone(); 2];
    let result = network
        .amend_charter("curator", &[0], CharterChange::Services(services))
        .await;
    assert_refused(result, "twice");
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_amendments_of_a_channel_are_bounded_in_size_and_rate() {
    let mut network = Governance::start().await;
    let channel = get_channel();
    let signer = ("publisher", 0);
    assert_refused(
        network.set_publishers(signer, &channel, 0..33).await,
        "the limit is 32",
    );
    assert_refused(
        network.set_publishers(signer, &channel, [0]).await,
        "changes nothing",
    );
    assert_refused(
        network.set_domain(0, &channel, Some(get_channel())).await,
        "changes nothing",
    );
    for _ in 0..16 {
        network.set_domain(0, &channel, None).await.unwrap();
    }
    assert_eq!(
        network.set_domain(0, &channel, None).await,
        Err(Rejection::RateLimited)
    );
    network
        .set_publishers(("curator", 0), &"other".parse().unwrap(), [1])
        .await
        .unwrap();
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_publisher_cannot_move_a_channel_that_has_published() {
    let mut network = Governance::start().await;
    let channel = get_channel();
    let side = "side".parse().unwrap();
    network
        .set_publishers(("curator", 0), &side, [0])
        .await
        .unwrap();
    network
        .set_domain(0, &side, Some(get_channel()))
        .await
        .unwrap();
    // This suspends domain 0, and gives `side` domain 2 and `channel` domain 3.
    network
        .set_publishers(("publisher", 0), &side, [1])
        .await
        .unwrap();
    let Submission::Release(release) = network.cluster.network.create_release(1, TrieLink::Empty)
    else {
        unreachable!()
    };
    let release = Release {
        domain: Some(TrustDomain(3)),
        ..release.body
    };
    let release = network.cluster.network.sign("publisher", 0, release);
    network
        .cluster
        .append_all(&[Submission::Release(release)])
        .await;
    let result = network.set_publishers(("publisher", 1), &side, [0]).await;
    assert_refused(result, &format!("would move channel {channel}"));
    network.set_domain(1, &side, None).await.unwrap();
    network
        .set_publishers(("publisher", 1), &side, [0])
        .await
        .unwrap();
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_urls_and_keys_of_running_replicas_are_refused() {
    let mut network = Governance::start().await;
    let other = describe_replica(9, &network.cluster.urls[3], &create_key("replica", 9));
    let mut changes = [(); 4].map(|()| network.charter.replicas.clone());
    changes[0][1].cosigner_key = other.cosigner_key;
    changes[1][1].vrf_key = other.vrf_key;
    for index in [1, 2] {
        changes[2][index].url = format!("{}/absent-{index}", other.url);
        changes[3][index].url = network.cluster.urls[3 - index].clone();
    }
    let one_moved = [&network.charter.replicas[..2], &changes[2][2..]].concat();
    let causes = [
        "new keys of replica 1",
        "new keys of replica 1",
        "only 1 of the 3 replicas answer",
        "replica 2 answers there",
    ];
    for (replicas, cause) in changes.into_iter().zip(causes) {
        let change = CharterChange::Replicas(replicas);
        assert_refused(
            network.amend_charter("replica", &[0, 1], change).await,
            cause,
        );
    }
    let change = CharterChange::Replicas(one_moved);
    network
        .amend_charter("replica", &[0, 1], change)
        .await
        .unwrap();
    network.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_a_mistyped_key_is_unhealthy_until_that_is_corrected() {
    let mut network = Governance::start().await;
    let url = network.cluster.urls[3].clone();
    let mut replicas = network.charter.replicas.clone();
    let http = network.cluster.http.clone();
    replicas[2] = describe_replica(3, &url, &create_key("replica", 3));
    let correct_key = replicas[2].cosigner_key;
    network.cluster.start_replica(3);
    for key in [create_key("replica", 9).public_key(), correct_key] {
        replicas[2].cosigner_key = key;
        let change = CharterChange::Replicas(replicas.clone());
        network
            .amend_charter("replica", &[0, 1], change)
            .await
            .unwrap();
        cluster::wait_until("the expected health", async || {
            let response = http.get(format!("{url}/health")).send().await.ok()?;
            let is_expected = if response.status().is_success() {
                key == correct_key
            } else {
                key != correct_key
                    && response
                        .text()
                        .await
                        .ok()?
                        .contains(&correct_key.to_string())
            };
            is_expected.then_some(())
        })
        .await;
    }
    network.cluster.stop().await;
}
