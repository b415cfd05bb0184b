//! Answers that depend on the absence of entries, from sources that lag or withhold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use hearth_api::log::CONFIRM_PATH;
use hearth_core::{Charter, Entry, KeyIndex, OperatorId, Signed, VoteStatus, decode, encode};
use hearth_evidence::fixture::derive_key;
use hearth_evidence::{BUNDLE_PATH, FetchError, GraphFetcher, LookupError, Recency};
use hearth_io::{Borsh, SourceLocation};
use hearth_verify::{
    BundleRequest, ConfirmationRequest, CosignedTime, Freshness, decode_confirmation_request,
};
use parking_lot::Mutex;

use crate::policies::{create_waiver, format_root_key, parse_policy};
use crate::sources::{create_client, serve_router, write_mirror};
use crate::tampering::select_leaves;
use crate::*;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    Down,
    /// Returns what it signed for another nonce.
    Replayed,
    /// Signs with a key that the charter does not list.
    Forged,
    /// Signs as the first replica.
    Duplicated,
    /// Claims entries that do not exist.
    Inflated,
    /// Knows no filter, like an earlier release.
    Unfiltered,
    /// Lists no yank.
    Concealing,
    /// Has no leader for the first requests, whose retries take over 1 s.
    Electing,
}

struct Replicas {
    log: TestLog,
    behaviors: Mutex<[Behavior; 5]>,
    request_count: AtomicUsize,
    /// The most yanks that one response has listed.
    max_yank_count: AtomicUsize,
}

/// Five replicas that confirm queries on `log`, and a client of them.
struct Network {
    replicas: Arc<Replicas>,
    charter: Option<Charter>,
    policy: Policy,
}

impl Network {
    async fn start(log: &TestLog) -> Self {
        let replicas = Arc::new(Replicas {
            log: log.clone(),
            behaviors: Mutex::new([Behavior::Honest; 5]),
            request_count: AtomicUsize::new(0),
            max_yank_count: AtomicUsize::new(0),
        });
        let confirm = async |State(replicas): State<Arc<Replicas>>,
                             Path(id): Path<usize>,
                             body: bytes::Bytes| {
            let (filter, mut request) = decode_confirmation_request(&body).unwrap();
            let request_index = replicas.request_count.fetch_add(1, Relaxed);
            let behavior = replicas.behaviors.lock()[id - 1];
            request.nonce[0] ^= u8::from(behavior == Behavior::Replayed);
            if behavior == Behavior::Unfiltered {
                borsh::from_slice::<ConfirmationRequest>(&body)
                    .map_err(|_| StatusCode::BAD_REQUEST)?;
            }
            let mut body = replicas
                .log
                .create_confirmation(&request, filter.as_ref())
                .ok_or(StatusCode::UNPROCESSABLE_ENTITY)?;
            replicas.max_yank_count.fetch_max(body.yanks.len(), Relaxed);
            if behavior == Behavior::Concealing {
                body.yanks.clear();
            }
            if behavior == Behavior::Inflated {
                body.log_size = u64::MAX;
                body.latest_sequence = u64::MAX;
            }
            let label = match behavior {
                Behavior::Down => return Err(StatusCode::NOT_FOUND),
                Behavior::Electing if request_index < 40 => {
                    return Err(StatusCode::SERVICE_UNAVAILABLE);
                }
                Behavior::Forged => format!("stranger-{id}"),
                Behavior::Duplicated => "replica-1".to_owned(),
                _ => format!("replica-{id}"),
            };
            Ok(Borsh(Signed::new(
                &replicas.log.network,
                &derive_key(&label),
                body,
            )))
        };
        let router = Router::new().route(&format!("/{{id}}{CONFIRM_PATH}"), post(confirm));
        let url = serve_router(router.with_state(replicas.clone())).await;
        let mut charter = log.charter.clone();
        for replica in &mut charter.replicas {
            replica.url = format!("{url}/{}", replica.id);
        }
        Self {
            replicas,
            charter: Some(charter),
            policy: Policy::default(),
        }
    }

    fn set_behaviors(&self, behaviors: [Behavior; 5]) {
        *self.replicas.behaviors.lock() = behaviors;
    }

    async fn fetch_graph(
        &self,
        sources: &[SourceLocation],
        query: Query,
        recency: Recency,
    ) -> Result<VerifiedGraph, FetchError> {
        let verifier = create_verifier(
            &self.replicas.log,
            &self.policy,
            &ClientState::default(),
            query,
        );
        GraphFetcher::new(&create_client(), Arc::new(verifier), self.charter.clone())
            .fetch_graph(sources, |_| recency, |_| {})
            .await
    }

    async fn fetch_status(&self, sources: &[SourceLocation], package: &str) -> Status {
        let graph = self
            .fetch_graph(sources, create_query(package), Recency::Current)
            .await;
        graph.unwrap().list_roots().next().unwrap().status.clone()
    }
}

/// A source of `log` that omits the entries for which `is_hidden` holds, under a valid proof.
async fn serve_withholding(log: &TestLog, is_hidden: fn(&Entry) -> bool) -> SourceLocation {
    let state = Arc::new((log.clone(), write_mirror(log)));
    let assemble = async move |body: bytes::Bytes| {
        let request: BundleRequest = decode(&body).unwrap();
        let mut bundle = match Snapshot::open(state.1.path())
            .unwrap()
            .assemble_bundle(&request)
        {
            Ok(bundle) => bundle,
            Err(hearth_evidence::ReadError::Lookup(claim)) => {
                return Ok(encode(&Err::<(), _>(claim)));
            }
            Err(_) => return Err(StatusCode::SERVICE_UNAVAILABLE),
        };
        let shown = bundle
            .leaves
            .iter()
            .filter(|leaf| !is_hidden(&decode(&leaf.bytes).unwrap()));
        let indexes = Vec::from_iter(shown.map(|leaf| leaf.index));
        select_leaves(&state.0, &mut bundle, &indexes);
        Ok(encode(&Ok::<_, LookupError>(bundle)))
    };
    serve_router(Router::new().route(
        BUNDLE_PATH,
        post(move |body| async move { assemble(body).await }),
    ))
    .await
}

async fn serve_source(log: &TestLog) -> SourceLocation {
    serve_withholding(log, |_| false).await
}

fn get_unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[tokio::test]
async fn a_split_of_three_operators_is_pending_and_no_source_can_hide_a_repeated_run() {
    let (mut log, [lib, _]) = publish_pair(3, DrawPolicy::DEFAULT);
    log.cosigned_at = Some(get_unix_seconds());
    let action = log.schedule_recipe(&lib);
    for (key, variant) in [(0, 0), (1, 0), (2, 1)] {
        log.add_record(KeyIndex(key), action, Some(variant));
    }
    let network = Network::start(&log).await;
    let sources = [serve_source(&log).await];
    assert_eq!(network.fetch_status(&sources, "lib").await, Status::Pending);

    log.add_record(KeyIndex(0), action, Some(1));
    let network = Network::start(&log).await;
    let is_repeat = |entry: &Entry| matches!(entry, Entry::Record(logged) if logged.vote_status == VoteStatus::Repeated);
    let sources = [
        serve_withholding(&log, is_repeat).await,
        serve_source(&log).await,
    ];
    let status = network.fetch_status(&sources[..1], "lib").await;
    assert!(!status.is_known(), "{status}");
    assert_eq!(
        network.fetch_status(&sources, "lib").await,
        Status::Disputed
    );
}

#[tokio::test]
async fn a_refusal_needs_a_majority_of_fresh_replica_signatures() {
    use Behavior::*;
    let (mut log, _) = publish_pair(4, DrawPolicy::DEFAULT);
    log.cosigned_at = Some(get_unix_seconds());
    let network = Network::start(&log).await;
    let sources = [serve_source(&log).await];
    for behaviors in [
        [Honest, Down, Honest, Down, Honest],
        [Inflated, Inflated, Honest, Honest, Honest],
    ] {
        network.set_behaviors(behaviors);
        assert_eq!(network.fetch_status(&sources, "lib").await, Status::Pending);
        assert!(
            network
                .fetch_status(&sources, "app")
                .await
                .is_known_refusal()
        );
    }
    for faulty in [Down, Replayed, Forged, Duplicated] {
        network.set_behaviors([Honest, Honest, faulty, faulty, faulty]);
        let expected = Status::NotKnown {
            evidence: Box::new(Status::Pending),
            cosigned_at: CosignedTime(log.cosigned_at),
        };
        assert_eq!(network.fetch_status(&sources, "lib").await, expected);
        assert!(!network.fetch_status(&sources, "app").await.is_known());
    }
}

#[tokio::test]
async fn withheld_entries_never_change_a_status() {
    let get_unique_variant = |_, _: &_, operator: OperatorId| operator.0;
    let (mut log, [v1_lib, _]) = publish_v1_pair(4, DrawPolicy::DEFAULT);
    let v1_action = log.build_recipe_with(&v1_lib, get_unique_variant);
    log.fix_provisional(v1_action, OperatorId(0), 0);
    let (mut accepted_log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let mut local_log = accepted_log.clone();
    local_log.build_recipe_with(&lib, get_unique_variant);
    let action = accepted_log.build_recipe(&lib);
    let last_key = accepted_log.list_drawn_keys(&action, 4)[3];
    accepted_log.add_record(last_key, action, Some(0));
    let named_rule = parse_policy(&format!(
        "[[rules]]\nname = \"friend\"\nthreshold = 1\nroot_keys = [{}]",
        format_root_key(last_key.0)
    ));
    let is_record: fn(&Entry) -> bool = |entry| matches!(entry, Entry::Record(_));
    let cases = [
        (&log, Policy::default(), is_record),
        (&log, create_waiver(1), |entry| {
            matches!(entry, Entry::ProvisionalV1(_))
        }),
        (&accepted_log, Policy::default(), |entry| {
            matches!(entry, Entry::Binding(_))
        }),
        (&accepted_log, named_rule, is_record),
        (&log, Policy::default(), |entry| {
            matches!(entry, Entry::Seed(_))
        }),
        (&local_log, Policy::default(), is_record),
        (&local_log, Policy::default(), |entry| {
            matches!(entry, Entry::Binding(_))
        }),
    ];
    for (log, policy, is_hidden) in cases {
        let expected = get_status(log, &policy, "lib");
        let network = Network {
            policy,
            ..Network::start(log).await
        };
        let sources = [
            serve_withholding(log, is_hidden).await,
            serve_source(log).await,
        ];
        assert!(
            !network.fetch_status(&sources[..1], "lib").await.is_known(),
            "{expected}"
        );
        assert_eq!(network.fetch_status(&sources, "lib").await, expected);
    }
}

#[tokio::test]
async fn only_an_old_checkpoint_makes_a_query_for_a_current_one_ask_further() {
    let (mut old_log, recipes) = build_pair(4);
    let mut log = old_log.clone();
    log.publish_release(&recipes);
    log.cosigned_at = Some(get_unix_seconds());
    let network = Network::start(&log).await;
    let fetch_release = async |sources: &[SourceLocation], recency| {
        let graph = network
            .fetch_graph(sources, create_query("app"), recency)
            .await
            .unwrap();
        assert!(graph.to_closure().is_ok());
        (graph.release.sequence, graph.freshness)
    };
    let current_source = serve_source(&log).await;
    let release = fetch_release(std::slice::from_ref(&current_source), Recency::Current).await;
    assert_eq!(
        (release, network.replicas.request_count.load(Relaxed)),
        ((2, Freshness::Current), 0)
    );

    for (offset, recency) in [
        (-40, Recency::Current),
        (3600, Recency::Current),
        (0, Recency::RequireConfirmed),
    ] {
        old_log.cosigned_at = get_unix_seconds().checked_add_signed(offset);
        let sources = [serve_source(&old_log).await, current_source.clone()];
        for behavior in [Behavior::Honest, Behavior::Down] {
            network.set_behaviors([behavior; 5]);
            assert_eq!(fetch_release(&sources, recency).await.0, 2);
        }
        let expected = if offset == 0 {
            Freshness::Current
        } else {
            Freshness::Old
        };
        assert_eq!(fetch_release(&sources[..1], recency).await, (1, expected));
        network.set_behaviors([Behavior::Honest; 5]);
        assert_eq!(
            fetch_release(&sources[..1], Recency::RequireConfirmed).await,
            (1, Freshness::Outdated)
        );
    }
}

#[tokio::test]
async fn a_missing_channel_release_or_package_needs_the_log() {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    let empty_source = serve_source(&log).await;
    log.publish_release(&[create_recipe("old", &[])]);
    let old_source = serve_source(&log).await;
    log.publish_release(&[create_recipe("new", &[])]);
    let network = Network::start(&log).await;
    let sources = [empty_source, old_source, serve_source(&log).await];
    let fetch = async |source_count: usize, release_sequence, package| {
        let query = Query {
            release_sequence,
            ..create_query(package)
        };
        network
            .fetch_graph(&sources[..source_count], query, Recency::Current)
            .await
    };
    for sequence in [None, Some(2)] {
        for source_count in [1, 2] {
            assert!(matches!(
                fetch(source_count, sequence, "new").await,
                Err(FetchError::NotKnown { .. })
            ));
        }
        assert_eq!(fetch(3, sequence, "new").await.unwrap().release.sequence, 2);
    }
    for (sequence, package) in [
        (None, "absent"),
        (None, "old"),
        (Some(1), "new"),
        (Some(3), "new"),
    ] {
        let result = fetch(3, sequence, package).await;
        assert!(
            matches!(result, Err(FetchError::NotFound { as_of: None, .. })),
            "{package}: {result:?}"
        );
    }
    network.set_behaviors([Behavior::Down; 5]);
    assert!(matches!(
        fetch(3, None, "absent").await,
        Err(FetchError::NotKnown { .. })
    ));
}

#[tokio::test]
async fn the_sources_of_one_query_must_extend_each_other() {
    let (old_log, [mut lib, app]) = build_pair(4);
    let mut log = old_log.clone();
    let mut forked_log = old_log.clone();
    lib.retry = 1;
    log.publish_release(&[lib, app]);
    forked_log.delegate_key(OperatorId(0));
    let network = Network {
        charter: None,
        ..Network::start(&log).await
    };
    let fetch_from = async |logs: [&TestLog; 2]| {
        let sources = [serve_source(logs[0]).await, serve_source(logs[1]).await];
        network
            .fetch_graph(&sources, create_query("app"), Recency::Current)
            .await
    };
    for logs in [[&log, &old_log], [&old_log, &log]] {
        let graph = fetch_from(logs).await.unwrap();
        let refusal = graph.find_refusal().unwrap();
        assert_eq!(
            (
                graph.release.sequence,
                refusal.status,
                refusal.as_of.is_some()
            ),
            (2, Status::Pending, true)
        );
    }
    for logs in [[&log, &forked_log], [&forked_log, &log]] {
        assert!(matches!(fetch_from(logs).await, Err(FetchError::Fork(_))));
    }
}

#[tokio::test]
async fn a_withheld_yank_is_noticed_and_a_withdrawn_one_is_gone() {
    let (mut log, _) = build_pair(4);
    for (package, is_yanked) in [
        ("lib", true),
        ("app", true),
        ("other", true),
        ("app", false),
    ] {
        log.publish_advisory(package, is_yanked);
    }
    let network = Network::start(&log).await;
    let sources = [
        serve_withholding(&log, |entry| matches!(entry, Entry::Advisory(_))).await,
        serve_source(&log).await,
    ];
    for (query, expected) in [
        (create_query("app"), &["lib"][..]),
        (Query::new(get_channel(), []), &["lib", "other"]),
    ] {
        let fetch =
            |sources| network.fetch_graph(sources, query.clone(), Recency::RequireConfirmed);
        assert_eq!(
            fetch(&sources[..1]).await.unwrap().freshness,
            Freshness::Outdated
        );
        let graph = fetch(&sources).await.unwrap();
        let names = Vec::from_iter(graph.advisories.values().map(|each| each.package.as_str()));
        assert_eq!(
            (graph.freshness, &names[..]),
            (Freshness::Confirmed, expected)
        );
    }
}

#[tokio::test]
async fn the_log_names_the_cause_of_an_invalid_release() {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.publish_release(&[create_recipe("a", &["b"]), create_recipe("b", &["a"])]);
    let network = Network::start(&log).await;
    let sources = [serve_source(&log).await];
    let error = network
        .fetch_graph(&sources, create_query("a"), Recency::Current)
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with("the release cannot be built: dependency cycle"),
        "{error}"
    );
}

#[tokio::test]
async fn a_pinned_release_from_a_lagging_source_gets_the_current_yanks() {
    for (is_yanked, age_seconds) in [(true, 40), (false, 0)] {
        let (mut log, _) = build_pair(4);
        log.publish_advisory("lib", !is_yanked);
        log.cosigned_at = Some(get_unix_seconds() - age_seconds);
        let lagging_source = serve_source(&log).await;
        log.publish_advisory("lib", is_yanked);
        let sources = [lagging_source, serve_source(&log).await];
        let network = Network::start(&log).await;
        let query = Query {
            release_sequence: Some(1),
            ..create_query("app")
        };
        let fetch = |sources| network.fetch_graph(sources, query.clone(), Recency::Current);
        assert_eq!(
            fetch(&sources).await.unwrap().advisories.len(),
            usize::from(is_yanked)
        );
        for behavior in [Behavior::Honest, Behavior::Down] {
            network.set_behaviors([behavior; 5]);
            assert!(
                !fetch(&sources[..1])
                    .await
                    .unwrap()
                    .freshness
                    .is_conclusive()
            );
        }
    }
}

const YANK_QUERIES: [(Option<u64>, Recency); 4] = [
    (None, Recency::Current),
    (Some(1), Recency::Current),
    (Some(1), Recency::PreferConfirmed),
    (Some(1), Recency::RequireConfirmed),
];

#[tokio::test]
async fn a_yank_that_the_client_has_seen_stays_until_its_withdrawal() {
    let (mut log, _) = build_pair(4);
    log.publish_advisory("lib", true);
    log.cosigned_at = Some(get_unix_seconds());
    let mut withdrawn_log = log.clone();
    withdrawn_log.publish_advisory("lib", false);
    let is_advisory: fn(&Entry) -> bool = |entry| matches!(entry, Entry::Advisory(_));
    let steps = [
        (&log, serve_source(&log).await, 1),
        (&log, serve_withholding(&log, is_advisory).await, 1),
        (
            &withdrawn_log,
            serve_withholding(&withdrawn_log, is_advisory).await,
            1,
        ),
        (&withdrawn_log, serve_source(&withdrawn_log).await, 0),
    ];
    for (release_sequence, recency) in YANK_QUERIES {
        for behavior in [Behavior::Honest, Behavior::Down] {
            let mut state = ClientState::default();
            for (index, (log, source, expected_count)) in steps.iter().enumerate() {
                let network = Network::start(log).await;
                network.set_behaviors([behavior; 5]);
                let query = Query {
                    release_sequence,
                    ..create_query("app")
                };
                let verifier = create_verifier(log, &network.policy, &state, query);
                let graph =
                    GraphFetcher::new(&create_client(), Arc::new(verifier), network.charter)
                        .fetch_graph(std::slice::from_ref(source), |_| recency, |_| {})
                        .await
                        .unwrap();
                assert_eq!(
                    graph.advisories.len(),
                    *expected_count,
                    "step {index}, {recency:?}"
                );
                if index == 2 || behavior == Behavior::Down {
                    assert!(
                        !graph.freshness.is_conclusive(),
                        "step {index}, {recency:?}"
                    );
                }
                state.record_graph(&graph);
                state = decode(&encode(&state)).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn a_hidden_yank_is_never_confirmed_and_another_source_reveals_it() {
    let (mut log, _) = build_pair(4);
    log.publish_advisory("lib", true);
    let is_advisory: fn(&Entry) -> bool = |entry| matches!(entry, Entry::Advisory(_));
    let network = Network::start(&log).await;
    let old_sources = [
        serve_withholding(&log, is_advisory).await,
        serve_source(&log).await,
    ];
    log.cosigned_at = Some(get_unix_seconds());
    let sources = [
        serve_withholding(&log, is_advisory).await,
        serve_source(&log).await,
    ];
    for (release_sequence, recency) in YANK_QUERIES {
        let query = Query {
            release_sequence,
            ..create_query("app")
        };
        let fetch = async |sources| {
            network
                .fetch_graph(sources, query.clone(), recency)
                .await
                .unwrap()
        };
        network.set_behaviors([Behavior::Honest; 5]);
        if recency == Recency::Current {
            assert_eq!(fetch(&sources[..1]).await.freshness, Freshness::Current);
        } else {
            assert_eq!(fetch(&sources[..1]).await.freshness, Freshness::Outdated);
            assert_eq!(fetch(&sources).await.advisories.len(), 1);
        }
        network.set_behaviors([Behavior::Down; 5]);
        assert_eq!(fetch(&sources[..1]).await.freshness, Freshness::Current);
        assert_eq!(fetch(&old_sources).await.advisories.len(), 1);
    }
}

#[tokio::test]
async fn actions_that_open_during_a_query_are_confirmed_too() {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    let recipes = [
        create_recipe("lib", &[]),
        create_recipe("app", &["lib"]),
        create_recipe("other", &[]),
    ];
    log.publish_release(&recipes);
    let lagging_source = serve_source(&log).await;
    log.build_recipe(&recipes[0]);
    let sources = [lagging_source, serve_source(&log).await];
    let mut query = create_query("app");
    query.roots.extend(create_query("other").roots);
    let network = Network::start(&log).await;
    let graph = network
        .fetch_graph(&sources, query, Recency::Current)
        .await
        .unwrap();
    let statuses = Vec::from_iter(graph.list_roots().map(|root| root.status.clone()));
    assert_eq!(statuses, [Status::Pending, Status::Pending]);
}

#[test]
fn a_confirmation_as_of_a_checkpoint_ignores_later_entries() {
    let (earlier_log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let mut log = earlier_log.clone();
    let action = log.build_recipe(&lib);
    let verifier = create_verifier(
        &log,
        &Policy::default(),
        &ClientState::default(),
        create_query("lib"),
    );
    let mut request = verifier.create_confirmation_request([0; 16], [action]);
    let summarize = |request: &ConfirmationRequest| {
        let received = decode(&encode(request)).unwrap();
        log.create_confirmation(&received, None)
            .unwrap()
            .actions
            .remove(&action)
            .unwrap()
    };
    let current = summarize(&request);
    assert_eq!(current.binding_count, 1);
    request.is_as_of_checkpoint = true;
    for (log, expected) in [(&earlier_log, Default::default()), (&log, current)] {
        let checkpoint = log.sign_checkpoint().checkpoint;
        request.checkpoint = Some((checkpoint.size, checkpoint.root));
        assert_eq!(summarize(&request), expected);
    }
}

#[tokio::test]
async fn stale_source_does_not_hide_the_record_of_a_waived_operator() {
    let recipes = [create_recipe("lib", &[])];
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.publish_release(&recipes);
    let action = log.build_recipe_with(&recipes[0], crate::stages::get_unique_variant);
    let old_source = serve_source(&log).await;
    // Three votes proved the dispute.
    let key = log.list_drawn_keys(&action, 4)[3];
    log.add_record(key, action, Some(key.0));
    let mut network = Network::start(&log).await;
    network.policy = parse_policy(&format!(
        "[[waivers]]\nroot_key = {}\n",
        format_root_key(key.0)
    ));
    let sources = [old_source, serve_source(&log).await];
    let status = network.fetch_status(&sources, "lib").await;
    assert!(matches!(status, Status::Waived { .. }), "{status}");
}

#[tokio::test]
async fn stale_source_hides_no_revocation_from_a_detailed_query() {
    let recipes = [create_recipe("lib", &[])];
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.publish_release(&recipes);
    let action = log.build_recipe(&recipes[0]);
    let old_source = serve_source(&log).await;
    log.revoke_key(log.list_drawn_keys(&action, 1)[0]);
    let network = Network::start(&log).await;
    let sources = [old_source, serve_source(&log).await];
    let query = Query {
        detail: hearth_verify::Detail::Roots,
        ..create_query("lib")
    };
    let graph = network
        .fetch_graph(&sources, query, Recency::PreferConfirmed)
        .await;
    assert!(
        graph.unwrap().packages[0]
            .records
            .iter()
            .any(|record| record.is_revoked)
    );
}

#[tokio::test]
async fn a_release_that_the_log_requires_is_awaited_from_a_busy_source() {
    let (mut log, recipes) = build_pair(4);
    log.cosigned_at = Some(get_unix_seconds());
    let old_bundle = assemble_bundle(&log, &create_default_verifier(&log, "app"));
    let old_body = Arc::new(Mutex::new(Some(encode(&Ok::<_, LookupError>(old_bundle)))));
    log.publish_release(&recipes);
    let directory = write_mirror(&log);
    let service = hearth_evidence::EvidenceService::open(directory.path(), log.genesis.clone());
    let delay_response = axum::middleware::from_fn(move |request, next: axum::middleware::Next| {
        let old_body = old_body.lock().take();
        async move {
            old_body.map_or(Ok(()), Err)?;
            tokio::time::sleep(std::time::Duration::from_secs(4)).await;
            Ok::<_, Vec<u8>>(next.run(request).await)
        }
    });
    let sources = [serve_router(service.create_router().layer(delay_response)).await];
    let network = Network::start(&log).await;
    let graph = network
        .fetch_graph(&sources, create_query("app"), Recency::RequireConfirmed)
        .await;
    assert_eq!(graph.unwrap().release.sequence, 2);
}

/// A log whose package `app` needs `library_count` libraries. Nothing is scheduled.
fn publish_libraries(library_count: usize) -> (TestLog, Vec<String>, Vec<Recipe>) {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.cosigned_at = Some(get_unix_seconds());
    let names = Vec::from_iter((0..library_count).map(|index| format!("lib-{index}")));
    let mut recipes = Vec::from_iter(names.iter().map(|name| create_recipe(name, &[])));
    recipes.push(create_recipe(
        "app",
        &Vec::from_iter(names.iter().map(String::as_str)),
    ));
    log.publish_release(&recipes);
    (log, names, recipes)
}

#[tokio::test]
async fn a_confirmation_lists_only_the_yanks_that_the_graph_lacks() {
    for library_count in [100, 300] {
        let (mut log, names, _) = publish_libraries(library_count);
        for index in 0..200 {
            log.publish_advisory(&format!("other-{index}"), true);
        }
        for name in &names {
            log.publish_advisory(name, true);
        }
        let sources = [serve_source(&log).await];
        log.publish_advisory("app", true);
        let network = Network::start(&log).await;
        let graph = network.fetch_graph(&sources, create_query("app"), Recency::RequireConfirmed);
        assert!(
            graph
                .await
                .unwrap()
                .unseen_yanks
                .keys()
                .eq([&parse_name::<hearth_core::PackageName>("app")])
        );
        assert_eq!(network.replicas.max_yank_count.load(Relaxed), 1);
    }
}

#[tokio::test]
async fn no_source_or_minority_hides_a_yank_from_any_form_of_request() {
    use Behavior::*;
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    for seed in 0..12 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let (mut log, names, _) = publish_libraries([3, 100, 300][seed as usize % 3]);
        let mut is_yanked = BTreeMap::new();
        for _ in 0..[5, 400][seed as usize % 2] {
            let index = rng.random_range(0..2 * names.len());
            let name = format!("lib-{index}");
            is_yanked.insert(index, rng.random_bool(0.8));
            log.publish_advisory(&name, is_yanked[&index]);
        }
        let network = Network::start(&log).await;
        let is_hidden = |entry: &Entry| match entry {
            Entry::Advisory(Signed { body, .. }) => body.is_yanked && body.issued_at_ms % 3 == 0,
            _ => false,
        };
        let sources = [
            serve_withholding(&log, is_hidden).await,
            serve_source(&log).await,
        ];
        let expected = BTreeSet::from_iter(
            is_yanked
                .range(..names.len())
                .filter(|(_, is_yanked)| **is_yanked)
                .map(|(index, _)| parse_name(&names[*index])),
        );
        for (source, is_complete) in sources.chunks(1).zip([false, true]) {
            let first = if is_complete { Honest } else { Concealing };
            let mut behaviors = [first, Honest, Honest, Unfiltered, Unfiltered];
            behaviors.shuffle(&mut rng);
            network.set_behaviors(behaviors);
            let graph = network.fetch_graph(source, create_query("app"), Recency::RequireConfirmed);
            let graph = graph.await.unwrap();
            let shown = graph.advisories.values().map(|yank| yank.package.clone());
            let found = BTreeSet::from_iter(shown.chain(graph.unseen_yanks.keys().cloned()));
            assert_eq!(found, expected, "seed {seed}");
            let is_confirmed = graph.freshness == Freshness::Confirmed;
            assert!(
                !is_confirmed || graph.unseen_yanks.is_empty(),
                "seed {seed}"
            );
            assert!(is_confirmed || !is_complete, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn the_log_is_asked_again_about_the_packages_that_a_newer_release_adds() {
    let (mut log, [lib, _]) = build_pair(4);
    log.cosigned_at = Some(get_unix_seconds());
    let old_source = serve_source(&log).await;
    let recipes = [
        lib,
        create_recipe("added", &[]),
        create_recipe("app", &["lib", "added"]),
    ];
    log.publish_release(&recipes);
    for recipe in &recipes[1..] {
        log.build_recipe(recipe);
    }
    log.publish_advisory("added", true);
    let sources = [
        old_source,
        serve_withholding(&log, |entry| matches!(entry, Entry::Advisory(_))).await,
    ];
    let network = Network::start(&log).await;
    let graph = network.fetch_graph(&sources, create_query("app"), Recency::RequireConfirmed);
    let graph = graph.await.unwrap();
    assert_eq!(graph.release.sequence, 2);
    assert!(graph.unseen_yanks.contains_key(&recipes[1].name));
}

#[tokio::test]
async fn only_an_advisory_of_the_version_covers_a_reported_yank() {
    let (mut log, [lib, _]) = build_pair(4);
    let old_sources = [serve_source(&log).await];
    log.publish_advisory("lib", true);
    let network = Network::start(&log).await;
    let fetch_graph = async |sources: &[_]| {
        let graph = network.fetch_graph(sources, create_query("app"), Recency::RequireConfirmed);
        graph.await.unwrap()
    };
    let graph = fetch_graph(&old_sources).await;
    let (&index, &log_size) = graph.unseen_yanks[&lib.name].first_key_value().unwrap();
    assert!(!graph.covers_yank(&lib.name, index, log_size));
    log.publish_advisory("app", false);
    log.publish_version_advisory("lib", "0.9", false);
    let is_yank = |entry: &Entry| matches!(entry, Entry::Advisory(each) if each.body.is_yanked);
    let graph = fetch_graph(&[serve_withholding(&log, is_yank).await]).await;
    assert!(!graph.covers_yank(&lib.name, index, log_size));
    for is_yanked in [true, false] {
        log.publish_advisory("lib", is_yanked);
        let graph = fetch_graph(&[serve_source(&log).await]).await;
        assert!(graph.covers_yank(&lib.name, index, log_size));
    }
}

#[tokio::test]
async fn the_yank_of_a_minority_has_no_leaf_index() {
    use Behavior::*;
    let (mut log, [lib, _]) = build_pair(4);
    let sources = [serve_source(&log).await];
    log.publish_advisory("lib", true);
    let network = Network::start(&log).await;
    network.set_behaviors([Honest, Honest, Concealing, Down, Down]);
    let graph = network.fetch_graph(&sources, create_query("app"), Recency::RequireConfirmed);
    assert!(graph.await.unwrap().unseen_yanks[&lib.name].is_empty());
}

#[tokio::test]
async fn every_root_is_decided_although_one_request_cannot_name_all_actions() {
    let (mut log, names, mut recipes) =
        publish_libraries(hearth_verify::MAX_CONFIRMED_ACTION_COUNT + 500);
    let tools = Vec::from_iter(
        names
            .iter()
            .step_by(50)
            .map(|name| create_recipe(&format!("{name}-tool"), &[name])),
    );
    let root_names = tools.iter().map(|tool| tool.name.clone());
    let query = Query::new(get_channel(), root_names.chain([parse_name("app")]));
    recipes.extend(tools);
    log.publish_release(&recipes);
    let network = Network::start(&log).await;
    let sources = [serve_source(&log).await];
    let graph = network
        .fetch_graph(&sources, query, Recency::Current)
        .await
        .unwrap();
    assert!(
        graph
            .list_roots()
            .all(|root| root.status.is_known_refusal())
    );
}

#[tokio::test]
async fn the_refusal_of_a_yank_waits_for_an_election() {
    let (mut log, _) = build_pair(4);
    log.cosigned_at = Some(get_unix_seconds());
    log.publish_advisory("app", true);
    let network = Network::start(&log).await;
    network.set_behaviors([Behavior::Electing; 5]);
    let sources = [serve_source(&log).await];
    let graph = network.fetch_graph(&sources, create_query("app"), Recency::PreferConfirmed);
    assert_eq!(graph.await.unwrap().freshness, Freshness::Confirmed);
}
