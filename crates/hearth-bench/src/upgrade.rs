//! `hearth-bench upgrade`: the bytes of deltas between real versions of packages.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use hearth_blob::{BlobDirectory, Durability, get_header_size, hash_path};
use hearth_io::{CancellationToken, ClientOptions, Listener, build_client};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{DeltaBase, Destination, Fetcher, Source};
use serde::Serialize;

use crate::process::read_cpu_seconds;
use crate::report::ReportOptions;

/// The default `memory_cache_bytes` of a mirror.
const CACHE_BYTES: u64 = 1 << 30;

#[derive(Debug, clap::Args)]
pub struct UpgradeCommand {
    /// Directories that each hold the trees `old` and `new`.
    #[arg(required = true)]
    pair_directories: Vec<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Serialize)]
struct Download {
    /// The blob's header and its frames or deltas.
    byte_count: u64,
    wall_ms: f64,
    /// Of the server and the client together.
    cpu_seconds: f64,
}

#[derive(Serialize)]
struct PairReport {
    directory: PathBuf,
    nar_bytes: u64,
    whole: Download,
    /// The server computes the deltas during this download.
    first_delta: Download,
    cached_delta: Download,
}

#[derive(Serialize)]
struct UpgradeReport {
    whole_bytes: u64,
    delta_bytes: u64,
    pairs: Vec<PairReport>,
}

impl UpgradeCommand {
    #[tokio::main]
    pub async fn run(self) -> Result<ExitCode> {
        let mut pairs = Vec::new();
        for directory in &self.pair_directories {
            pairs.push(measure_pair(directory).await?);
        }
        let report = UpgradeReport {
            whole_bytes: pairs.iter().map(|pair| pair.whole.byte_count).sum(),
            delta_bytes: pairs.iter().map(|pair| pair.first_delta.byte_count).sum(),
            pairs,
        };
        self.report.write_report(&report, 0)
    }
}

async fn measure_pair(directory: &Path) -> Result<PairReport> {
    let mirror_directory = tempfile::tempdir()?;
    let blobs = BlobDirectory::open(mirror_directory.path(), Durability::Unsynced)?;
    let insert_tree = |name| -> Result<_> {
        let path = directory.join(name);
        let blob = hash_path(&path)?;
        blobs.insert_path(blob, &path)?;
        Ok(DeltaBase { blob, path })
    };
    let base = insert_tree("old")?;
    let target = insert_tree("new")?.blob;
    ensure!(base.blob != target, "the trees in {directory:?} are equal");

    let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), None)?;
    let source = Source::parse(&listener.get_url());
    let shutdown = CancellationToken::new();
    let router = BlobServer::with_deltas(blobs, CACHE_BYTES, Arc::new(())).create_router();
    tokio::spawn(listener.serve(router, shutdown.clone()));
    let _shutdown = shutdown.drop_guard();
    let http = build_client(&ClientOptions::default())?;
    let measure_download = async |base| -> Result<_> {
        let fetcher = Fetcher::new(http.clone(), vec![source.clone()]);
        let started_at = Instant::now();
        let initial_cpu_seconds = read_cpu_seconds(std::process::id())?;
        fetcher
            .fetch_with_base(target, Destination::Discard, base)
            .await?;
        Ok(Download {
            byte_count: get_header_size(target.size) as u64
                + fetcher.get_source_reports()[0].byte_count,
            wall_ms: started_at.elapsed().as_secs_f64() * 1000.0,
            cpu_seconds: read_cpu_seconds(std::process::id())? - initial_cpu_seconds,
        })
    };
    Ok(PairReport {
        directory: directory.to_owned(),
        nar_bytes: target.size,
        whole: measure_download(None).await?,
        first_delta: measure_download(Some(base.clone())).await?,
        cached_delta: measure_download(Some(base)).await?,
    })
}
