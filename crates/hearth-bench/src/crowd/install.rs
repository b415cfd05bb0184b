//! One member of the crowd: a cold client with its own connections and state.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hearth_blob::{BlobDirectory, Durability};
use hearth_client::{Client, Directories, Settings};
use hearth_core::{BlobRef, ChannelName, Charter, PackageName};
use hearth_evidence::{GraphFetcher, Preview, Recency};
use hearth_io::{CancellationToken, ClientOptions, Listener, SourceLocation, build_client};
use hearth_transfer::peers::{ANNOUNCEMENT_LIFETIME, announce_peer, fetch_peer_hints};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{Destination, Source, run_blocking};
use hearth_verify::{ClientState, Freshness, Query, Verifier};
use rand::seq::IteratorRandom;

/// The memory cache of each sharing client.
const PEER_CACHE_BYTES: u64 = 16 << 20;

pub(super) struct InstallPlan<'a> {
    pub(super) genesis: &'a Charter,
    pub(super) channel: &'a ChannelName,
    pub(super) root: &'a PackageName,
    /// Whether the replicas of `genesis` run, and confirm the evidence.
    pub(super) has_log: bool,
    pub(super) local_address: Option<IpAddr>,
    /// In the order in which the client lists them.
    pub(super) source_urls: Vec<String>,
    pub(super) uses_hints: bool,
    /// Where a client that will share keeps its blobs. The others verify and discard them.
    pub(super) directory: Option<BlobDirectory>,
}

#[derive(Default)]
pub(super) struct Installation {
    pub(super) release_sequence: u64,
    /// `None` if the root is yanked, so that nothing was fetched.
    pub(super) outputs: Option<BTreeSet<BlobRef>>,
    /// Whether every output was fetched, and the sample has its hash.
    pub(super) is_intact: bool,
    pub(super) stored_bytes: u64,
    pub(super) peer_bytes: u64,
}

/// Verifies the evidence under `default`, and then fetches and verifies the closure.
pub(super) async fn install_profile(plan: InstallPlan<'_>) -> Result<Installation> {
    let temporary_directory = tempfile::tempdir()?;
    let directories = Directories::under(temporary_directory.path());
    let client = Client::new(
        &directories,
        plan.genesis.clone(),
        Settings::new(plan.channel.clone()),
    )?;
    let client = client.with_http(build_client(&ClientOptions {
        local_address: plan.local_address,
        ..ClientOptions::default()
    })?);
    let http = client.get_http();
    let query = Query::new(plan.channel.clone(), [plan.root.clone()]);
    let verifier = Arc::new(Verifier::new(
        plan.genesis.clone(),
        client.get_policy().clone(),
        ClientState::default(),
        query,
    ));
    let evidence_sources: Vec<_> = plan
        .source_urls
        .iter()
        .map(|url| SourceLocation::parse(url))
        .collect();
    let fetch_hints = async {
        for url in plan.source_urls.iter().filter(|_| plan.uses_hints) {
            if let Ok(peers) = fetch_peer_hints(http, url).await {
                return peers;
            }
        }
        Vec::new()
    };
    let (sender, slow_sources) = std::sync::mpsc::channel();
    let on_preview = move |preview: Preview| drop(sender.send(preview.slow_sources));
    let (log_charter, recency) = if plan.has_log {
        (Some(plan.genesis.clone()), Recency::PreferConfirmed)
    } else {
        (None, Recency::Current)
    };
    let mut graph_fetcher = GraphFetcher::new(http, verifier, log_charter);
    let (graph, mut sources) = tokio::join!(
        graph_fetcher.fetch_graph(&evidence_sources, |_| recency, on_preview),
        fetch_hints
    );
    let graph = graph?;
    ensure!(
        graph.freshness != Freshness::Outdated,
        "every source lacks the latest release"
    );
    let release_sequence = graph.release.sequence;
    let root = graph.get_package(plan.root).context("the root is absent")?;
    if graph.unseen_yanks.contains_key(plan.root)
        || graph.find_yank(plan.root, &root.recipe.version).is_some()
    {
        return Ok(Installation {
            release_sequence,
            ..Installation::default()
        });
    }
    let outputs: BTreeSet<_> = graph
        .to_closure()?
        .iter()
        .filter_map(|package| package.output)
        .collect();

    let peer_count = sources.len();
    let mirrors = Source::list_mirrors(plan.genesis, str::to_owned);
    sources.extend(plan.source_urls.iter().map(|url| {
        let source = Source::parse(url);
        let mirror = mirrors
            .iter()
            .find(|mirror| mirror.location == source.location);
        mirror.cloned().unwrap_or(source)
    }));
    let fetcher = client.create_fetcher(sources);
    for source in slow_sources.try_iter().flatten() {
        fetcher.demote_source(&source);
    }
    // Every client keeps one downloaded blob and hashes it, as a check on the fetcher's verification.
    let sample = *outputs
        .iter()
        .choose(&mut rand::rng())
        .context("the closure is empty")?;
    let sample_directory = match &plan.directory {
        Some(directory) => directory.clone(),
        None => BlobDirectory::open(temporary_directory.path(), Durability::Unsynced)?,
    };
    let destination = plan
        .directory
        .map_or(Destination::Discard, Destination::Directory);
    let jobs: Vec<_> = outputs
        .iter()
        .map(|&blob| {
            if blob == sample {
                (blob, Destination::Directory(sample_directory.clone()))
            } else {
                (blob, destination.clone())
            }
        })
        .collect();
    let mut finished_indexes = BTreeSet::new();
    fetcher
        .fetch_many(jobs, |index| finished_indexes.extend([index]))
        .await?;
    let byte_counts: Vec<_> = fetcher
        .get_source_reports()
        .iter()
        .map(|report| report.byte_count)
        .collect();

    let sample_file = fs_err::File::open(sample_directory.get_path(sample.id))?;
    let is_sample_correct = run_blocking(move || {
        zstd::decode_all(sample_file).is_ok_and(|nar| BlobRef::from_nar(&nar) == sample)
    })
    .await;
    Ok(Installation {
        release_sequence,
        is_intact: is_sample_correct && finished_indexes.len() == outputs.len(),
        outputs: Some(outputs),
        stored_bytes: byte_counts.iter().sum(),
        peer_bytes: byte_counts[..peer_count].iter().sum(),
    })
}

/// Serves `directory` and announces it to every mirror, until `shutdown`.
pub(super) fn start_sharing(
    directory: BlobDirectory,
    address: SocketAddr,
    mirror_urls: Vec<String>,
    shutdown: CancellationToken,
) -> Result<()> {
    let listener = Listener::bind(address, None)?;
    let http = build_client(&ClientOptions::default())?;
    let port = listener.get_address().port();
    let router = BlobServer::new(directory, PEER_CACHE_BYTES, Arc::new(())).create_router();
    tokio::spawn(listener.serve(router, shutdown.clone()));
    tokio::spawn(shutdown.run_until_cancelled_owned(async move {
        loop {
            futures::future::join_all(
                mirror_urls
                    .iter()
                    .map(|url| announce_peer(&http, url, port)),
            )
            .await;
            tokio::time::sleep(ANNOUNCEMENT_LIFETIME / 3).await;
        }
    }));
    Ok(())
}
