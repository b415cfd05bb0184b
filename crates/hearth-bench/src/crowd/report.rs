//! The figures of one scenario.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use tokio::time::Instant;

use super::InstallResult;
use crate::report::{Violations, select_quantile};

#[derive(Default, Serialize)]
pub(super) struct ScenarioReport {
    pub(super) install_count: usize,
    pub(super) failed_count: usize,
    /// The installs that were refused for a yank.
    pub(super) yanked_count: usize,
    pub(super) counts_by_release: BTreeMap<u64, usize>,
    pub(super) installs_per_second: f64,
    pub(super) p50_ms: Option<f64>,
    pub(super) p99_ms: Option<f64>,
    pub(super) p100_ms: Option<f64>,
    /// By the minute in which the install finished.
    pub(super) p50_ms_by_minute: Vec<u64>,
    pub(super) p99_ms_by_minute: Vec<u64>,
    pub(super) stored_bytes: u64,
    pub(super) peer_bytes: u64,
    pub(super) peer_byte_share: f64,
    /// Requests that a bad source answered badly.
    pub(super) fault_count: u64,
    /// Of this process, which also holds the bad sources and the peers.
    pub(super) cpu_seconds: f64,
    pub(super) mirror_cpu_seconds: Option<f64>,
}

pub(super) struct Sample {
    pub(super) result: Result<InstallResult>,
    pub(super) arrival: Instant,
    pub(super) end: Instant,
}

pub(super) fn summarize_results(
    results: Vec<Sample>,
    started_at: Instant,
    violations: &mut Violations,
) -> ScenarioReport {
    let mut report = ScenarioReport {
        install_count: results.len(),
        ..ScenarioReport::default()
    };
    let mut minutes = BTreeMap::<_, Vec<_>>::new();
    for Sample {
        result,
        arrival,
        end,
    } in results
    {
        match result {
            Ok(InstallResult {
                installation: install,
                violation,
            }) => {
                if let Some(violation) = violation {
                    violations.add(violation);
                }
                report.yanked_count += usize::from(install.outputs.is_none());
                *report
                    .counts_by_release
                    .entry(install.release_sequence)
                    .or_default() += 1;
                report.stored_bytes += install.stored_bytes;
                report.peer_bytes += install.peer_bytes;
                let minute = minutes
                    .entry((end - started_at).as_secs() / 60)
                    .or_default();
                minute.push((end - arrival).as_secs_f64() * 1000.0);
            }
            Err(error) => {
                report.failed_count += 1;
                violations.add(format!(
                    "P5: an install failed despite honest sources: {error:#}"
                ));
            }
        }
    }
    let mut times_ms: Vec<_> = minutes.values().flatten().copied().collect();
    report.installs_per_second = times_ms.len() as f64 / started_at.elapsed().as_secs_f64();
    [report.p50_ms_by_minute, report.p99_ms_by_minute] = [0.5, 0.99].map(|quantile| {
        minutes
            .values_mut()
            .filter_map(|times_ms| Some(select_quantile(times_ms, quantile)? as u64))
            .collect()
    });
    [report.p50_ms, report.p99_ms, report.p100_ms] =
        [0.5, 0.99, 1.0].map(|quantile| select_quantile(&mut times_ms, quantile));
    report.peer_byte_share = report.peer_bytes as f64 / report.stored_bytes.max(1) as f64;
    report
}
