//! Reports: quantiles, violations, and the `--report` option.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;

use crate::workload::write_json;

/// How many violations a report describes. It counts all of them.
const MAX_DESCRIBED_VIOLATIONS: usize = 50;

/// Returns the k-th smallest value for k = ceil(`quantile` x n), reordering `values`.
pub fn select_quantile(values: &mut [f64], quantile: f64) -> Option<f64> {
    let last_index = values.len().checked_sub(1)?;
    // The margin keeps a product such as 0.99 x 300 from rounding up to the next rank.
    let rank = (quantile * values.len() as f64 - 1e-9).ceil() as usize;
    let index = rank.saturating_sub(1).min(last_index);
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// Returns the least value such that the `(value, weight)` pairs up to it have `quantile` of the
/// total weight, reordering `samples`.
pub(crate) fn select_weighted_quantile(samples: &mut [(f64, f64)], quantile: f64) -> Option<f64> {
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let total_weight: f64 = samples.iter().map(|(_, weight)| weight).sum();
    let mut cumulative_weight = 0.0;
    samples.iter().find_map(|&(value, weight)| {
        cumulative_weight += weight;
        (cumulative_weight / total_weight >= quantile).then_some(value)
    })
}

/// Broken promises. Flatten it into a report.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Violations {
    pub violation_count: usize,
    pub violations: Vec<String>,
}

impl Violations {
    pub fn add(&mut self, description: impl Into<String>) {
        self.violation_count += 1;
        if self.violations.len() < MAX_DESCRIBED_VIOLATIONS {
            self.violations.push(description.into());
        }
    }
}

#[derive(Debug, Clone, Default, clap::Args)]
pub struct ReportOptions {
    /// Also write the JSON report to this file.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

impl ReportOptions {
    /// Prints and saves `report`, and returns a failure status if `violation_count` is not zero.
    pub(crate) fn write_report(
        &self,
        report: &impl Serialize,
        violation_count: usize,
    ) -> Result<ExitCode> {
        println!("{}", serde_json::to_string_pretty(report)?);
        if let Some(path) = &self.report {
            write_json(path, report)?;
        }
        Ok(ExitCode::from(u8::from(violation_count > 0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_quantile_counts_weight_instead_of_samples() {
        let mut samples = [(30.0, 1.0), (10.0, 8.0), (20.0, 1.0)];
        assert_eq!(select_weighted_quantile(&mut samples, 0.8), Some(10.0));
        assert_eq!(select_weighted_quantile(&mut samples, 0.9), Some(20.0));
        assert_eq!(select_weighted_quantile(&mut [(1.0, 0.0)], 0.9), None);
    }

    #[test]
    fn quantile_is_the_value_of_rank_ceil_qn() {
        let mut values: Vec<_> = (1..=300).rev().map(f64::from).collect();
        assert_eq!(select_quantile(&mut values, 0.99), Some(297.0));
        assert_eq!(select_quantile(&mut values, 1.0), Some(300.0));
        assert_eq!(select_quantile(&mut [2.0, 1.0], 0.99), Some(2.0));
        assert_eq!(select_quantile(&mut [], 0.5), None);
    }
}
