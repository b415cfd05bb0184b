//! A machine's real cache, behind its uplink and its scripted behaviour.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use hearth_api::caches::{CACHE_PROBE_PATH, resolve_cache_scope};
use hearth_blob::{BlobDirectory, Durability};
use hearth_builder::Builder;
use hearth_core::BlobId;
use hearth_io::fs::ignore_not_found;
use hearth_io::{AddressScope, CancellationToken, HttpError};
use hearth_mirror::cache::{DEFAULT_MAX_BYTES, VolunteerCache, VolunteerLimits};
use tokio::sync::watch;

use super::links::{MAX_CHUNK_BYTES, TrafficShaper};
use super::script::{DriverState, HostScript, MachineScript};
use crate::source::FaultInjector;
use crate::workload::SourceBehaviour;

/// Before the size factor.
const MEMORY_CACHE_BYTES: u64 = 256 << 20;
const SAVED_IDS_FILE_NAME: &str = "saved-ids";

pub(super) struct ScriptedCache {
    pub(super) cache: Arc<VolunteerCache>,
    pub(super) port: u16,
    directory: PathBuf,
}

struct CacheScript {
    machine_index: u32,
    behaviour: SourceBehaviour,
    injector: FaultInjector,
    size_factor: f64,
    shaper: Arc<TrafficShaper>,
    state: watch::Receiver<DriverState>,
}

/// Removes the blobs that the saved setup did not have, so that no run profits from an earlier one.
fn restore_blobs(directory: &Path) -> Result<()> {
    let saved = ignore_not_found(fs_err::read(directory.join(SAVED_IDS_FILE_NAME)))?;
    let saved_ids: Option<Vec<BlobId>> = saved.as_deref().map(borsh::from_slice).transpose()?;
    let saved_ids: HashSet<_> = saved_ids.into_iter().flatten().collect();
    let blobs = BlobDirectory::open(directory, Durability::Unsynced)?;
    for id in blobs.list_ids()? {
        if !saved_ids.contains(&id) {
            blobs.remove(id)?;
        }
    }
    Ok(())
}

impl ScriptedCache {
    /// The cache is served until the process ends.
    pub(super) async fn start(
        host: &HostScript,
        machine: &MachineScript,
        builder: &Builder,
        host_directory: &Path,
        shaper: Arc<TrafficShaper>,
        state: watch::Receiver<DriverState>,
    ) -> Result<Arc<Self>> {
        let directory = host_directory.join(format!("cache-{}", machine.index));
        if host.is_restored {
            restore_blobs(&directory)?;
        }
        let scale_bytes = |byte_count: u64| (byte_count as f64 * host.size_factor) as u64;
        let limits = VolunteerLimits {
            max_bytes: scale_bytes(DEFAULT_MAX_BYTES),
            memory_cache_bytes: scale_bytes(MEMORY_CACHE_BYTES),
            max_monthly_bytes: u64::MAX,
        };
        let cache = builder.open_cache(&directory, limits)?;
        let address: IpAddr = match resolve_cache_scope(&host.genesis).await {
            AddressScope::Loopback => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let listener = VolunteerCache::bind_listener((address, 0).into())?;
        let port = listener.get_address().port();
        let script = Arc::new(CacheScript {
            machine_index: machine.index,
            behaviour: machine.machine.cache_behaviour,
            injector: FaultInjector::default(),
            size_factor: host.size_factor,
            shaper,
            state,
        });
        let router = cache
            .create_router()
            .layer(from_fn_with_state(script, handle_request));
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        Ok(Arc::new(Self {
            cache,
            port,
            directory,
        }))
    }

    pub(super) fn save_blob_ids(&self) -> Result<()> {
        let ids = BlobDirectory::open_read_only(&self.directory).list_ids()?;
        let path = self.directory.join(SAVED_IDS_FILE_NAME);
        Ok(fs_err::write(path, borsh::to_vec(&ids)?)?)
    }
}

impl CacheScript {
    /// An offline machine is silent, and refuses no connection.
    async fn wait_until_online(&self) {
        let is_online = |state: &DriverState| !state.offline_machines.contains(&self.machine_index);
        let _ = self.state.clone().wait_for(is_online).await;
    }
}

/// A faulty cache passes the schedulers' probes, which count as control traffic.
async fn handle_request(
    State(script): State<Arc<CacheScript>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    script.wait_until_online().await;
    if !script.state.borrow().is_setup_complete {
        return Ok(next.run(request).await);
    }
    script.shaper.count_cache_request();
    let (behaviour, size_factor) = match request.uri().path() {
        CACHE_PROBE_PATH => (SourceBehaviour::Honest, script.size_factor),
        _ => (script.behaviour, 1.0),
    };
    let respond = async { Ok(next.run(request).await) };
    let response = script.injector.apply_behaviour(behaviour, respond).await?;
    let split_chunk = |bytes: bytes::Bytes| {
        let chunk_bytes = MAX_CHUNK_BYTES as usize;
        stream::iter((0..bytes.len()).step_by(chunk_bytes)).map(move |start| {
            Ok::<_, axum::Error>(bytes.slice(start..bytes.len().min(start + chunk_bytes)))
        })
    };
    let delay_chunk = move |bytes: bytes::Bytes| {
        let script = script.clone();
        async move {
            script
                .shaper
                .wait_for_uplink(bytes.len() as u64, size_factor)
                .await;
            script.wait_until_online().await;
            Ok(bytes)
        }
    };
    Ok(response.map(|body| {
        let chunks = body.into_data_stream().map_ok(split_chunk).try_flatten();
        Body::from_stream(chunks.and_then(delay_chunk))
    }))
}
