//! Runs planned builds, as many at once as the machine's processors and memory allow.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::Resources;
use hearth_executor::{LocalCopies, LocalStore, Options};
use hearth_io::CancellationToken;
use hearth_sandbox::{Console, Limits};
use hearth_transfer::run_blocking;

use super::plan::PlannedBuild;
use crate::Reporter;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// After a failure no build starts, and the running ones finish, so that a retry can use them.
pub(super) async fn run_builds(
    store: &Arc<LocalStore>,
    mut waiting: Vec<Arc<PlannedBuild>>,
    copies: &Arc<LocalCopies>,
    machine: Resources,
    reporter: &dyn Reporter,
) -> Result<(), (Arc<PlannedBuild>, anyhow::Error)> {
    let cancel = CancellationToken::new();
    let _guard = cancel.clone().drop_guard();
    let mut unfinished: HashSet<_> = waiting.iter().map(|build| build.action).collect();
    let mut running = Vec::new();
    let mut results = FuturesUnordered::new();
    let total_count = waiting.len();
    let mut failure = None;
    loop {
        waiting.retain(|build| {
            let is_ready = !build
                .local_inputs
                .iter()
                .any(|action| unfinished.contains(action));
            if failure.is_some() || !is_ready || !has_capacity(machine, &running, build) {
                return true;
            }
            running.push(build.clone());
            let store = store.clone();
            let build = build.clone();
            let cancel = cancel.clone();
            let copies = copies.clone();
            results.push(run_blocking(move || {
                (run_build(&store, &build, &copies, machine, &cancel), build)
            }));
            false
        });
        let names = Vec::from_iter(running.iter().map(|build| build.get_name()));
        reporter.report_local_builds(total_count - unfinished.len(), total_count, &names);
        match tokio::time::timeout(PROGRESS_INTERVAL, results.next()).await {
            Err(_) => {}
            Ok(None) => return failure.map_or(Ok(()), Err),
            Ok(Some((result, build))) => {
                running.retain(|each| each.action != build.action);
                match result {
                    Ok(()) => drop(unfinished.remove(&build.action)),
                    Err(error) => failure = failure.or(Some((build, error))),
                }
            }
        }
    }
}

fn has_capacity(machine: Resources, running: &[Arc<PlannedBuild>], build: &PlannedBuild) -> bool {
    let mut total = build.get_resources();
    for needs in running.iter().map(|each| each.get_resources()) {
        total.cpu_count = total.cpu_count.saturating_add(needs.cpu_count);
        total.memory_bytes = total.memory_bytes.saturating_add(needs.memory_bytes);
        total.disk_bytes = total.disk_bytes.saturating_add(needs.disk_bytes);
    }
    running.is_empty() || machine.covers(&total)
}

fn run_build(
    store: &LocalStore,
    build: &PlannedBuild,
    copies: &Arc<LocalCopies>,
    machine: Resources,
    cancel: &CancellationToken,
) -> anyhow::Result<()> {
    let limits = Limits {
        memory_bytes: machine.memory_bytes,
        disk_bytes: machine.disk_bytes,
        ..Limits::default()
    };
    let options = Options {
        limits: &limits,
        cancel,
        console: Console::Capture,
    };
    store.build_copy(&build.task, copies, options)
}
