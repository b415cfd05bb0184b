//! `hearth node builder`: configuration and start-up.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_api::{UrlOverrides, read_trust_file};
use hearth_core::Platform;
use hearth_io::fs::DirectoryLock;
use hearth_io::key_file::read_key_file;
use hearth_io::metrics::register_host_metrics;
use hearth_io::{
    CancellationToken, HttpUrl, Listener, MIN_PEER_PORT, Rate, Registry, TlsConfig, TrafficShaper,
    create_monitoring_router,
};
use hearth_mirror::cache::{VolunteerCache, VolunteerLimits};
use hearth_sandbox::Limits;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::control::bind_control_socket;
use crate::disk_quota::apply_disk_quota;
use crate::executor::HostExecutor;
use crate::monthly_traffic::{MonthlyTraffic, limit_cache_traffic};
use crate::probes::{probe_profiles, repeat_probes};
use crate::restrictions::apply_restrictions;
use crate::{ActiveHours, Builder, BuilderOptions};

const DEFAULT_MAX_OUTPUT_BYTES: u64 = 5 << 30;
const DEFAULT_MAX_MONTHLY_BYTES: u64 = 1 << 40;
/// The memory for the blobs that the builder's cache has served recently.
const CACHE_MEMORY_BYTES: u64 = 256 << 20;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub data_directory: PathBuf,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub trust_file: PathBuf,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub key_file: PathBuf,
    /// How many builds run at once.
    pub slot_count: NonZeroU32,
    /// The local time of day in which the builder takes new runs.
    pub active_hours: Option<ActiveHours>,
    /// Takes new runs only while the machine is idle and on mains power, and builds at the lowest priority.
    #[serde(default)]
    pub idle_only: bool,
    /// These two and `max_monthly_bytes` include the traffic of `serve_cache`.
    pub max_download_rate: Option<Rate>,
    pub max_upload_rate: Option<Rate>,
    /// Takes no new run while it has sent and received this much in the last 32 days.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub max_monthly_bytes: Option<u64>,
    /// The total size of `data_directory`. Each other size limit is lowered to its share of this.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub max_disk_bytes: Option<u64>,
    /// The total size of the unpacked inputs that are kept between builds. The default follows the
    /// free disk space.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub max_cache_bytes: Option<u64>,
    /// The total compressed size of the outputs that are kept, in case the mirrors lose them.
    #[serde(
        default = "get_default_max_output_bytes",
        deserialize_with = "hearth_io::deserialize_retained_size"
    )]
    pub max_output_bytes: u64,
    /// The operator's own cache nodes, which are asked for inputs before the mirrors.
    #[serde(default)]
    pub cache_urls: Vec<HttpUrl>,
    /// Runs a cache for the other builders.
    pub serve_cache: Option<CacheConfig>,
    /// Limits on each build.
    #[serde(default)]
    pub limits: Limits,
    /// Serves `/health` and `/metrics` only. A builder needs no listener to work.
    pub listen: Option<SocketAddr>,
    pub tls: Option<TlsConfig>,
    #[serde(default)]
    pub url_overrides: UrlOverrides,
}

impl Config {
    /// Returns `None` if the traffic has no limit.
    fn create_traffic_shaper(&self) -> Option<TrafficShaper> {
        let has_rate = self.max_download_rate.or(self.max_upload_rate).is_some();
        (has_rate || self.max_monthly_bytes.is_some())
            .then(|| TrafficShaper::new(self.max_download_rate, self.max_upload_rate))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CacheConfig {
    /// The other builders dial this port at the address from which this one reaches the schedulers.
    pub listen: SocketAddr,
    /// The disk space for blobs.
    #[serde(
        default = "get_default_max_served_bytes",
        deserialize_with = "hearth_io::deserialize_size"
    )]
    pub max_bytes: u64,
    /// The most bytes that the cache sends and receives in a month.
    #[serde(
        default = "get_default_max_monthly_bytes",
        deserialize_with = "hearth_io::deserialize_size"
    )]
    pub max_monthly_bytes: u64,
}

fn get_default_max_served_bytes() -> u64 {
    hearth_mirror::cache::DEFAULT_MAX_BYTES
}

fn get_default_max_monthly_bytes() -> u64 {
    DEFAULT_MAX_MONTHLY_BYTES
}

fn get_default_max_output_bytes() -> u64 {
    DEFAULT_MAX_OUTPUT_BYTES
}

/// Starts the cache of `builder`, and returns the task that ends with it.
fn start_cache(
    builder: &Builder,
    executor: &HostExecutor,
    config: &CacheConfig,
    directory: &Path,
    monthly_traffic: Option<MonthlyTraffic>,
    registry: &mut Registry,
    shutdown: CancellationToken,
) -> anyhow::Result<JoinHandle<std::io::Result<()>>> {
    anyhow::ensure!(
        !(1..MIN_PEER_PORT).contains(&config.listen.port()),
        "`serve_cache.listen` is {}, but builders dial no port below {MIN_PEER_PORT}",
        config.listen
    );
    let listener = VolunteerCache::bind_listener(config.listen)?;
    let limits = VolunteerLimits {
        max_bytes: config.max_bytes,
        memory_cache_bytes: CACHE_MEMORY_BYTES,
        max_monthly_bytes: config.max_monthly_bytes,
    };
    let (builder, cache) = (builder.clone(), builder.open_cache(directory, limits)?);
    executor.register_served_cache(cache.clone());
    cache.register_metrics(registry.sub_registry_with_prefix("cache"));
    let mut router = cache.create_router();
    if let Some(shaper) = builder.options.traffic_shaper.clone() {
        router = limit_cache_traffic(router, shaper, monthly_traffic);
    }
    Ok(tokio::spawn(async move {
        let port = listener.get_address().port();
        tokio::select! {
            () = listener.serve(router, shutdown) => {}
            () = builder.announce_cache(&cache, port) => {}
        }
        cache.save_usage()
    }))
}

/// Runs a builder until `shutdown`.
pub async fn run(mut config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let genesis = Arc::new(read_trust_file(&config.trust_file)?);
    let key = read_key_file(&config.key_file)?;
    let directory = std::path::absolute(&config.data_directory)?;
    let _lock = DirectoryLock::acquire(&directory)?;
    let input_quota = apply_disk_quota(&mut config)?;
    let traffic_shaper = config.create_traffic_shaper();
    let monthly_traffic = traffic_shaper
        .clone()
        .zip(config.max_monthly_bytes)
        .map(|(shaper, max_bytes)| MonthlyTraffic::open(&directory, shaper, max_bytes))
        .transpose()?;
    let executor = HostExecutor::open(
        &directory,
        config.max_cache_bytes,
        input_quota,
        config.limits,
    )?;
    tracing::info!(key = %key.public_key(), slot_count = config.slot_count, "starting the builder");
    let limited_executor = executor.clone();
    // A shutdown does not wait for this thread.
    std::thread::spawn(move || {
        if let Err(error) = limited_executor.apply_limits() {
            tracing::warn!(%error, "cannot evict the entries beyond `max_disk_bytes`");
        }
    });
    let cache_directory = directory.join("served");
    let scratch_directory = directory.join("scratch");
    let probed_executor = executor.clone();
    let probe = move |profile: &_| {
        // A builder without a profile starts no run, so nothing else would evict.
        probed_executor.free_reserve()?;
        hearth_sandbox::probe(&scratch_directory, profile)
    };
    let (profiles, pending_profiles) = probe_profiles(&probe);
    let options = BuilderOptions {
        genesis,
        key,
        platform: Platform::get_host(),
        slot_count: config.slot_count.get(),
        capacity: executor.get_capacity(),
        profiles,
        url_overrides: config.url_overrides,
        cache_urls: config.cache_urls,
        data_directory: Some(directory.clone()),
        max_output_bytes: config.max_output_bytes,
        traffic_shaper,
    };
    let builder = Builder::new(options, None)?;
    builder.load_pause(&directory)?;
    match bind_control_socket(builder.clone(), directory, monthly_traffic.clone()) {
        Ok(serve) => drop(tokio::spawn(
            shutdown.clone().run_until_cancelled_owned(serve),
        )),
        Err(error) => tracing::warn!(%error, "cannot create the socket for `hearth builder`"),
    }
    let restrictions = apply_restrictions(
        builder.clone(),
        config.active_hours,
        config.idle_only,
        monthly_traffic.clone(),
    )?;
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(restrictions));
    if let Some(traffic) = monthly_traffic.clone() {
        tokio::spawn(
            shutdown
                .clone()
                .run_until_cancelled_owned(traffic.save_usage_forever()),
        );
    }
    let probed_builder = builder.clone();
    let add_profile = move |profile| probed_builder.profiles.write().push(profile);
    let probes = repeat_probes(pending_profiles, probe, add_profile);
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(probes));
    let mut registry = builder.metrics.create_registry();
    register_host_metrics(&mut registry, &config.data_directory, config.tls.as_ref());
    let cache_task = config
        .serve_cache
        .as_ref()
        .map(|cache| {
            start_cache(
                &builder,
                &executor,
                cache,
                &cache_directory,
                monthly_traffic.clone(),
                &mut registry,
                shutdown.clone(),
            )
        })
        .transpose()?;
    if let Some(address) = config.listen {
        let monitored = builder.clone();
        let router = create_monitoring_router(registry, move || monitored.check_health());
        tokio::spawn(Listener::bind(address, config.tls.as_ref())?.serve(router, shutdown.clone()));
    }
    builder.run(Arc::new(executor), shutdown).await?;
    if let Some(traffic) = monthly_traffic {
        traffic.save_usage().await;
    }
    if let Some(task) = cache_task {
        task.await??;
    }
    Ok(())
}
