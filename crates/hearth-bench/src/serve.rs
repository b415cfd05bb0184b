//! `hearth-bench serve`: what one core of a mirror serves, beside one core of nginx.
//!
//! Rates are per second of the server's CPU time, so other load on the machine matters less.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_blob::{BlobDirectory, Durability, Tree, get_blob_path};
use hearth_core::BlobRef;
use hearth_devnet::{Devnet, DevnetOptions};
use hearth_io::{ClientOptions, HttpClient, build_client};
use hearth_transfer::{
    BATCH_PATH, Destination, Fetcher, MAX_BATCH_LENGTH, Source, format_batch_query,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use rayon::prelude::*;
use serde::Serialize;

use crate::process::read_cpu_seconds;
use crate::report::{ReportOptions, Violations};
use crate::static_mirror::{ServerProcess, TRUST_FILE_NAME};

const SMALL_BLOB_COUNT: usize = 10_000;
const SMALL_BLOB_BYTES: usize = 4096;
/// The compressed sizes of a typical closure, about 0.6 GB in all.
const MIXED_BLOB_COUNT: usize = 1500;
const MIXED_MEDIAN_BYTES: f64 = 35_000.0;
const MIXED_SIGMA: f64 = 2.25;
const MAX_MIXED_BYTES: f64 = 75e6;
const CONNECTION_COUNT: usize = 32;
const START_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct ServeCommand {
    #[arg(long, default_value = "nginx")]
    nginx: PathBuf,
    /// The core that every server is pinned to.
    #[arg(long, default_value_t = 0)]
    core: usize,
    /// The length of one measurement.
    #[arg(long, default_value_t = 3.0)]
    duration_seconds: f64,
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// Multiplies the number of blobs.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[command(flatten)]
    report: ReportOptions,
}

/// Each list has one figure for each round.
#[derive(Default, Serialize)]
struct ServeReport {
    small_blobs_per_cpu_second: BTreeMap<&'static str, Vec<u64>>,
    mixed_bytes_per_cpu_second: BTreeMap<&'static str, Vec<u64>>,
    #[serde(flatten)]
    violations: Violations,
}

/// A path with the size of its response, and what that counts for.
struct Request {
    path: String,
    response_size: u64,
    unit_count: u64,
}

impl ServeCommand {
    #[tokio::main]
    pub async fn run(self) -> Result<ExitCode> {
        let root = tempfile::tempdir()?;
        let directory = BlobDirectory::open(root.path().join("mirror"), Durability::Unsynced)?;
        let trust_path =
            Devnet::create(DevnetOptions::new(root.path().join("network"), ""))?.get_trust_path();
        fs_err::copy(trust_path, directory.get_root().join(TRUST_FILE_NAME))?;
        let scale = |count: usize| (count as f64 * self.scale).ceil() as usize;
        let small_blobs =
            insert_blobs(&directory, vec![SMALL_BLOB_BYTES; scale(SMALL_BLOB_COUNT)])?;
        let mixed_sizes = StdRng::seed_from_u64(1)
            .sample_iter(LogNormal::new(MIXED_MEDIAN_BYTES.ln(), MIXED_SIGMA)?)
            .map(|size| size.min(MAX_MIXED_BYTES) as usize);
        let mixed_blobs = insert_blobs(
            &directory,
            mixed_sizes.take(scale(MIXED_BLOB_COUNT)).collect(),
        )?;

        let core = self.core.to_string();
        let http = build_client(&ClientOptions::default())?;
        let wrapper = ["taskset", "-c", &core];
        let nginx = start_nginx(&self.nginx, &wrapper, root.path()).await?;
        let mirror = ServerProcess::start_mirror(&wrapper, directory.get_root(), &[])?;
        let uncached = ServerProcess::start_mirror(
            &wrapper,
            directory.get_root(),
            &["--memory-cache-bytes=0"],
        )?;
        let mut report = ServeReport::default();
        for server in [&nginx, &mirror, &uncached] {
            let jobs = small_blobs
                .iter()
                .chain(&mixed_blobs)
                .map(|&(blob, _)| (blob, Destination::Discard));
            let fetcher = Fetcher::new(http.clone(), vec![Source::parse(&server.url)]);
            if let Err(error) = fetcher.fetch_many(jobs.collect(), drop).await {
                report.violations.add(format!("P5: {error}"));
            }
        }

        let singles = list_single_requests(&small_blobs, |_| 1);
        let mixed = list_single_requests(&mixed_blobs, |size| size);
        let batches = small_blobs.chunks(MAX_BATCH_LENGTH).map(|blobs| Request {
            path: format!(
                "{BATCH_PATH}?{}",
                format_batch_query(blobs.iter().map(|each| each.0))
            ),
            response_size: blobs.iter().map(|(_, size)| 4 + size).sum(),
            unit_count: blobs.len() as u64,
        });
        let batches: Arc<[Request]> = batches.collect();
        for _ in 0..self.round_count {
            for (name, server, requests) in [
                ("nginx", &nginx, &singles),
                ("mirror", &mirror, &singles),
                ("mirror_batched", &mirror, &batches),
                ("mirror_batched_uncached", &uncached, &batches),
            ] {
                let rate = self.measure_rate(&http, server, requests).await?;
                report
                    .small_blobs_per_cpu_second
                    .entry(name)
                    .or_default()
                    .push(rate);
            }
            for (name, server) in [
                ("nginx", &nginx),
                ("mirror", &mirror),
                ("mirror_uncached", &uncached),
            ] {
                let rate = self.measure_rate(&http, server, &mixed).await?;
                report
                    .mixed_bytes_per_cpu_second
                    .entry(name)
                    .or_default()
                    .push(rate);
            }
        }
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn measure_rate(
        &self,
        http: &HttpClient,
        server: &ServerProcess,
        requests: &Arc<[Request]>,
    ) -> Result<u64> {
        let start_cpu_seconds = read_cpu_seconds(server.child.id())?;
        let deadline = Instant::now() + Duration::from_secs_f64(self.duration_seconds);
        let tasks = (0..CONNECTION_COUNT).map(|_| {
            let http = http.clone();
            let url = server.url.clone();
            let requests = requests.clone();
            tokio::spawn(async move {
                let mut unit_count = 0;
                while Instant::now() < deadline {
                    let request = &requests[rand::random_range(0..requests.len())];
                    let mut response = http.get(format!("{url}{}", request.path)).send().await?;
                    let mut size = 0;
                    while let Some(chunk) = response.chunk().await? {
                        size += chunk.len() as u64;
                    }
                    ensure!(
                        size == request.response_size,
                        "{url} sent {size} bytes, not {}",
                        request.response_size
                    );
                    unit_count += request.unit_count;
                }
                Ok(unit_count)
            })
        });
        let unit_count: u64 = futures::future::try_join_all(tasks)
            .await?
            .into_iter()
            .sum::<Result<_>>()?;
        Ok((unit_count as f64 / (read_cpu_seconds(server.child.id())? - start_cpu_seconds)) as u64)
    }
}

/// Inserts incompressible files, and returns each blob with its stored size.
fn insert_blobs(directory: &BlobDirectory, sizes: Vec<usize>) -> Result<Vec<(BlobRef, u64)>> {
    let insert_blob = |size| {
        let mut contents = vec![0; size];
        rand::fill(&mut contents[..]);
        let blob = directory.insert_nar(&Tree::from_contents(contents).to_nar())?;
        Ok((blob, directory.get_path(blob.id).metadata()?.len()))
    };
    sizes.into_par_iter().map(insert_blob).collect()
}

fn list_single_requests(
    blobs: &[(BlobRef, u64)],
    count_units: impl Fn(u64) -> u64,
) -> Arc<[Request]> {
    let create_request = |&(blob, size): &(BlobRef, u64)| Request {
        path: format!("/{}", get_blob_path(blob.id)),
        response_size: size,
        unit_count: count_units(size),
    };
    blobs.iter().map(create_request).collect()
}

/// Starts one nginx process, tuned for static files, on `<root>/mirror`.
async fn start_nginx(program: &Path, wrapper: &[&str], root: &Path) -> Result<ServerProcess> {
    let (address, _reservation) = hearth_devnet::reserve_address()?;
    let configuration = format!(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; worker_rlimit_nofile 16384;
        events {{ worker_connections 1024; }}
        http {{
            access_log off; log_not_found off; sendfile on; tcp_nopush on; keepalive_requests 100000000;
            open_file_cache max=15000 inactive=10m;
            client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
            uwsgi_temp_path tmp; scgi_temp_path tmp;
            server {{ listen {address}; root mirror; }}
        }}"
    );
    fs_err::write(root.join("nginx.conf"), configuration)?;
    let mut command = Command::new("env");
    command
        .args(wrapper)
        .arg(program)
        .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
        .arg(root);
    let process = ServerProcess {
        url: format!("http://{address}"),
        child: command.spawn()?,
    };
    let deadline = Instant::now() + START_TIMEOUT;
    while tokio::net::TcpStream::connect(address).await.is_err() {
        ensure!(
            Instant::now() < deadline,
            "{} did not start",
            program.display()
        );
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(process)
}
