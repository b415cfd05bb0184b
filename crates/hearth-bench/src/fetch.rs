//! `hearth-bench fetch`: the blob half of an install by itself, without evidence or a store.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use hearth_blob::{BlobDirectory, hash_path};
use hearth_io::{ClientOptions, build_client};
use hearth_transfer::{Destination, FetchOptions, Fetcher, Source, SourceReport};
use rayon::prelude::*;
use serde::Serialize;

use crate::process::{read_cpu_seconds, read_peak_memory_bytes};
use crate::report::{ReportOptions, Violations};

#[derive(Debug, clap::Args)]
pub struct FetchCommand {
    /// A mirror's data directory, which lists the blobs to fetch.
    mirror_directory: PathBuf,
    /// A URL or a directory to fetch from.
    #[arg(long, required = true)]
    source: Vec<String>,
    /// Unpack the blobs into this empty directory instead of only verifying them.
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Request every blob singly.
    #[arg(long)]
    without_batches: bool,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Serialize)]
struct FetchReport {
    blob_count: usize,
    nar_bytes: u64,
    wall_ms: f64,
    cpu_seconds: f64,
    peak_memory_bytes: u64,
    sources: Vec<SourceReport>,
    error: Option<String>,
    #[serde(flatten)]
    violations: Violations,
}

impl FetchCommand {
    #[tokio::main]
    pub async fn run(self) -> Result<ExitCode> {
        let directory = BlobDirectory::open_read_only(&self.mirror_directory);
        let blobs = directory
            .list_ids()?
            .into_iter()
            .map(|id| directory.read_blob_ref(id))
            .collect::<Result<Vec<_>, _>>()?;
        let get_path =
            |id: hearth_core::BlobId| Some(self.output_directory.as_ref()?.join(id.to_string()));
        let jobs = blobs
            .iter()
            .map(|&blob| {
                (
                    blob,
                    get_path(blob.id).map_or(Destination::Discard, Destination::Path),
                )
            })
            .collect();
        let options = FetchOptions {
            uses_batches: !self.without_batches,
            ..FetchOptions::default()
        };
        let sources = self.source.iter().map(|text| Source::parse(text)).collect();
        let fetcher =
            Fetcher::with_options(build_client(&ClientOptions::default())?, sources, options);

        let started_at = Instant::now();
        let mut finished_blobs = Vec::new();
        let result = fetcher
            .fetch_many(jobs, |index| finished_blobs.push(blobs[index]))
            .await;
        let mut report = FetchReport {
            blob_count: finished_blobs.len(),
            nar_bytes: fetcher.get_verified_bytes(),
            wall_ms: started_at.elapsed().as_secs_f64() * 1000.0,
            cpu_seconds: read_cpu_seconds(std::process::id())?,
            peak_memory_bytes: read_peak_memory_bytes(std::process::id())?,
            sources: fetcher.get_source_reports(),
            error: result.err().map(|error| error.to_string()),
            violations: Violations::default(),
        };
        let wrong_blobs: Vec<_> = finished_blobs
            .par_iter()
            .filter(|&&blob| {
                get_path(blob.id).is_some_and(|path| hash_path(&path).ok() != Some(blob))
            })
            .collect();
        for blob in wrong_blobs {
            report
                .violations
                .add(format!("P1: the tree of blob {} has another hash", blob.id));
        }
        let problem_count = report.violations.violation_count + usize::from(report.error.is_some());
        self.report.write_report(&report, problem_count)
    }
}
