//! Measures the evidence path on a log of 60,000 accepted packages, 400 operators of uneven
//! weight and 2,400 builder keys. Every bundle is verified.
//!
//! `cargo run --release -p hearth-evidence --example measure_evidence`

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::response::Response;
use hearth_core::{DrawPolicy, KeyIndex, OperatorId, PackageName, Recipe, encode, hash_in_domain};
use hearth_evidence::fixture::{TestLog, create_recipe, get_channel};
use hearth_evidence::*;
use hearth_io::{ClientOptions, SourceLocation, build_client};
use hearth_verify::{ClientState, DrawRule, Policy, Query, Verifier};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PACKAGE_COUNT: usize = 60_000;
const OPERATOR_COUNT: u32 = 400;
const KEYS_PER_OPERATOR: u32 = 6;
/// Actions that are built at the same time, so that their records interleave.
const CONCURRENT_ACTION_COUNT: usize = 500;
const BUNDLE_COUNT: usize = 56;

fn sample_below(bound: usize, label: (usize, usize)) -> usize {
    u64::from_le_bytes(hash_in_domain("sample", &label).as_chunks().0[0]) as usize % bound
}

/// Runs `operation`, prints its wall and CPU time divided by `count`, and returns its result.
fn measure<T>(label: &str, count: usize, operation: impl FnOnce() -> T) -> T {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let start_time = Instant::now();
    let start_cpu_time = read_cpu_time();
    let result = operation();
    let wall = start_time.elapsed() / count as u32;
    let cpu = (read_cpu_time() - start_cpu_time) / count as u32;
    println!("{label}: {wall:.1?} wall, {cpu:.1?} CPU");
    result
}

/// Each package has up to three dependencies, skewed toward the first packages.
fn generate_recipes() -> Vec<Recipe> {
    let create = |index: usize| {
        let bound = index / CONCURRENT_ACTION_COUNT * CONCURRENT_ACTION_COUNT;
        let sample_name = |draw| {
            format!(
                "p{}",
                sample_below(1 + sample_below(bound, (index, draw)), (draw, index))
            )
        };
        let names: Vec<_> = (0..3).filter(|_| bound > 0).map(sample_name).collect();
        create_recipe(
            &format!("p{index}"),
            &names.iter().map(String::as_str).collect::<Vec<_>>(),
        )
    };
    (0..PACKAGE_COUNT).map(create).collect()
}

fn generate_log(recipes: &[Recipe]) -> TestLog {
    let mut log = TestLog::new(OPERATOR_COUNT, DrawPolicy::DEFAULT);
    log.set_weights(0..240, 4);
    log.set_weights(0..120, 5);
    for key in OPERATOR_COUNT..OPERATOR_COUNT * KEYS_PER_OPERATOR {
        log.delegate_key(OperatorId(key % OPERATOR_COUNT));
    }
    let weights = log.roster.get_weights(&recipes[0].platform);
    let rule = measure("derive the rule, 400 operators", 1, || {
        DrawRule::new(
            weights.clone(),
            &DrawPolicy::DEFAULT,
            recipes[0].get_format(),
        )
    });
    measure("derive the rule, 4,000 operators", 1, || {
        DrawRule::new(
            weights.repeat(10),
            &DrawPolicy::DEFAULT,
            recipes[0].get_format(),
        )
    });
    measure("draw 20 of 400", 100_000, || {
        for index in 0..100_000 {
            let action = hearth_core::ActionId([index as u8; 32]);
            std::hint::black_box(
                rule.draw(&hearth_core::Seed([(index >> 8) as u8; 32]), &action)
                    .nth(19),
            );
        }
    });
    let seed = hearth_core::Seed([0; 32]);
    let action = hearth_core::ActionId([0; 32]);
    measure("judge 12 vouchers", 100_000, || {
        let judge = rule.create_judge(seed, action);
        let vouchers = Vec::from_iter(rule.draw(&seed, &action).skip(1).take(12));
        for _ in 0..100_000 {
            std::hint::black_box(judge.check_vouchers(vouchers.iter().copied()));
        }
    });
    println!("{rule}");
    log.publish_release(recipes);
    for recipes in recipes.chunks(CONCURRENT_ACTION_COUNT) {
        let actions: Vec<_> = recipes
            .iter()
            .map(|recipe| log.schedule_recipe(recipe))
            .collect();
        // The second operator of each draw does not answer, which costs one more witness.
        let witness_count = rule.quorum_size() as usize + 1;
        for step in 0..actions.len() + witness_count {
            for rank in (0..=witness_count.min(step))
                .filter(|rank| *rank != 1 && step - rank < actions.len())
            {
                let action = actions[step - rank];
                let machine = sample_below(KEYS_PER_OPERATOR as usize, (step, rank)) as u32;
                let key = log.list_drawn_keys(&action, rank + 1)[rank].0 + machine * OPERATOR_COUNT;
                log.add_record(KeyIndex(key), action, Some(0));
            }
        }
    }
    log
}

/// Random packages whose build graphs together have just over `action_count` actions.
fn select_roots(recipes: &[Recipe], action_count: usize, seed: usize) -> Vec<PackageName> {
    let mut roots = Vec::new();
    let mut graph = BTreeSet::new();
    while graph.len() < action_count {
        let root = sample_below(recipes.len(), (seed, roots.len()));
        roots.push(recipes[root].name.clone());
        let mut stack = vec![root];
        while let Some(index) = stack.pop() {
            if graph.insert(index) {
                stack.extend(
                    recipes[index]
                        .dependencies
                        .keys()
                        .map(|name| name.package.as_str()[1..].parse::<usize>().unwrap()),
                );
            }
        }
    }
    roots
}

async fn serve_router(router: Router) -> SourceLocation {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let source = SourceLocation::parse(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async {
        axum::serve(
            axum::serve::ListenerExt::tap_io(listener, |stream| _ = stream.set_nodelay(true)),
            router,
        )
        .await
    });
    source
}

fn main() {
    static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
    static RESPONSE_BYTES: AtomicU64 = AtomicU64::new(0);
    let recipes = generate_recipes();
    let directory = tempfile::tempdir().unwrap();
    let log = generate_log(&recipes);
    println!("{} leaves", log.leaves.len());
    measure("write the files", 1, || log.write_mirror(directory.path()));
    let service = measure("open the files", 1, || {
        EvidenceService::open(directory.path(), log.genesis.clone())
    });

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let http = build_client(&ClientOptions::default()).unwrap();
    let mirror = [runtime.block_on(serve_router(service.create_router()))];
    let count_response = |response: Response| async {
        let length = response
            .headers()
            .get("content-length")
            .and_then(|value| value.to_str().ok()?.parse().ok());
        REQUEST_COUNT.fetch_add(1, Relaxed);
        RESPONSE_BYTES.fetch_add(length.unwrap_or(0), Relaxed);
        response
    };
    let files =
        Router::new().fallback_service(tower_http::services::ServeDir::new(directory.path()));
    let web_server = [runtime.block_on(serve_router(
        files.layer(axum::middleware::map_response(count_response)),
    ))];
    let create_verifier = |action_count, seed, state: &ClientState| {
        let query = Query::new(get_channel(), select_roots(&recipes, action_count, seed));
        Arc::new(Verifier::new(
            log.genesis.clone(),
            Policy::default(),
            state.clone(),
            query,
        ))
    };
    let fetch_closure = |sources: &[SourceLocation], verifier: &Arc<Verifier>| {
        let graph = runtime
            .block_on(fetch_graph(&http, sources, verifier.clone(), |_| {}))
            .unwrap();
        assert_eq!(graph.to_closure().unwrap().len(), graph.packages.len());
        graph
    };

    for action_count in [1, 1500, 5000] {
        let verifier = create_verifier(action_count, 0, &ClientState::default());
        let assemble = |verifier: &Verifier| {
            Snapshot::open(directory.path())
                .unwrap()
                .assemble_bundle(&verifier.create_request())
                .unwrap()
        };
        println!();
        let bundle = measure("assemble from a directory", 1, || assemble(&verifier));
        println!(
            "{} actions, {} bytes",
            bundle.packages.len(),
            encode(&bundle).len()
        );
        measure("verify", 1, || verifier.verify_bundle(&bundle).unwrap());
        let graph = measure("fetch from a mirror and verify", 1, || {
            fetch_closure(&mirror, &verifier)
        });
        measure("fetch from a web server and verify", 1, || {
            fetch_closure(&web_server, &verifier)
        });
        println!(
            "{} requests, {} bytes",
            REQUEST_COUNT.swap(0, Relaxed),
            RESPONSE_BYTES.swap(0, Relaxed)
        );

        let mut state = ClientState::default();
        state.record_graph(&graph);
        let verifier = create_verifier(action_count, 0, &state);
        measure("fetch from a mirror and verify again", 1, || {
            fetch_closure(&mirror, &verifier)
        });
        println!("{} bytes", encode(&assemble(&verifier)).len());

        let verifiers: Vec<_> = (1..=BUNDLE_COUNT)
            .map(|seed| create_verifier(action_count, seed, &ClientState::default()))
            .collect();
        let fetch_body = |verifier: &Arc<Verifier>| {
            let request = http
                .post(format!("{}{BUNDLE_PATH}", mirror[0]))
                .body(encode(&verifier.create_request()));
            runtime
                .block_on(hearth_io::wire::fetch_bytes(request, usize::MAX))
                .unwrap()
        };
        let bodies: Vec<_> = measure(
            "serve and download each distinct bundle",
            BUNDLE_COUNT,
            || verifiers.iter().map(fetch_body).collect(),
        );
        measure("serve and download one bundle again", BUNDLE_COUNT, || {
            (0..BUNDLE_COUNT).for_each(|_| assert_eq!(fetch_body(&verifiers[0]), bodies[0]));
        });
        for (verifier, body) in verifiers.iter().zip(bodies) {
            let bundle = hearth_core::decode::<Result<_, LookupError>>(&body)
                .unwrap()
                .unwrap();
            verifier
                .verify_bundle(&bundle)
                .unwrap()
                .to_closure()
                .unwrap();
        }
    }
    println!();
    for label in ["search, first time", "search"] {
        let summaries = measure(label, 1, || {
            runtime.block_on(search_packages(
                &http,
                &mirror,
                SearchRequest {
                    channel: get_channel(),
                    release_sequence: None,
                    platform: hearth_core::Platform::get_host(),
                    text: "p5999".into(),
                },
            ))
        });
        assert_eq!(summaries.unwrap().len(), 11);
    }
}
