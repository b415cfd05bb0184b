//! Adds a run-time replacement to a finished workload, so that all else in it stays the same.

use anyhow::{Context, Result};
use hearth_verify::CHECK_NAME;

use super::GenerateOptions;
use super::events::{CHANGE_REVISION, MAINTAINER, create_event};
use super::graph::CORE_PACKAGE;
use crate::ground_truth::GroundTruth;
use crate::workload::{EventKind, Package, Phase, Workload};

const SECOND_FIX_REVISION: &str = "second-fix";
const SECOND_LIBRARY_LEVEL: usize = 6;
/// Before the time factor.
const CHECK_CPU_MS: f64 = 10_000.0;
const CHECK_OUTPUT_BYTES: u64 = 256;

/// `ground_truth` is that of the change alone.
pub(super) fn add_replacement(
    options: &GenerateOptions,
    mut workload: Workload,
    ground_truth: &GroundTruth,
    peak_ms: f64,
) -> Result<Workload> {
    let mut libraries = vec![workload.packages[CORE_PACKAGE].name.clone()];
    if options.second_fix {
        let library = select_second_library(&workload, ground_truth)
            .context("--second-fix needs a reproducible dependent of the core package")?;
        libraries.push(workload.packages[library].name.clone());
        for event in &mut workload.events {
            if let EventKind::Install { revision, .. } = &mut event.kind {
                SECOND_FIX_REVISION.clone_into(revision);
            }
        }
        let submit = EventKind::Submit {
            revision: SECOND_FIX_REVISION.to_owned(),
            submitter: MAINTAINER.to_owned(),
            parent: Some(CHANGE_REVISION.to_owned()),
            changed: libraries[1..].to_vec(),
            supersedes: Some(CHANGE_REVISION.to_owned()),
        };
        workload
            .events
            .push(create_event(Phase::Rebuild, peak_ms, submit));
        workload.metadata.final_revision = Some(SECOND_FIX_REVISION.to_owned());
    }
    let cpu_ms = if options.shape.is_overhead_only() {
        0.0
    } else {
        (CHECK_CPU_MS * options.time_factor).round()
    };
    workload.packages.push(Package {
        build_deps: libraries,
        embedded_deps: Some(Vec::new()),
        ..Package::new(CHECK_NAME.to_owned(), cpu_ms, CHECK_OUTPUT_BYTES)
    });
    Workload::new(
        workload.packages,
        workload.fleet,
        workload.events,
        workload.metadata,
    )
}

/// Returns the scored package with the most dependents, at the highest level up to
/// [`SECOND_LIBRARY_LEVEL`]. Its runtime closure is deterministic, as a replaced set must be.
fn select_second_library(workload: &Workload, ground_truth: &GroundTruth) -> Option<usize> {
    let mut levels = Vec::<usize>::new();
    let mut dependent_counts = vec![0; workload.packages.len()];
    for dependencies in &workload.dependencies {
        levels.push(
            dependencies
                .iter()
                .map(|&input| levels[input] + 1)
                .max()
                .unwrap_or(0),
        );
        dependencies
            .iter()
            .for_each(|&input| dependent_counts[input] += 1);
    }
    let is_candidate = |&index: &usize| {
        (1..=SECOND_LIBRARY_LEVEL).contains(&levels[index])
            && workload.packages[index].platform.is_none()
            && workload
                .compute_runtime_closure(&[index])
                .iter()
                .all(|&member| workload.packages[member].is_deterministic())
    };
    let mut candidates = Vec::from_iter(ground_truth.list_scored());
    candidates.sort_by_key(|&index| (levels[index], dependent_counts[index]));
    candidates.into_iter().rfind(is_candidate)
}
