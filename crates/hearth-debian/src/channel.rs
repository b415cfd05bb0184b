//! The `.deb` files of a channel that a client's policy accepts.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_client::{Client, Yank};
use hearth_core::{BlobRef, ChannelName, Job, OutputName, OutputRef, Package, build_trie};
use hearth_evidence::{SearchRequest, search_packages};
use hearth_io::SourceLocation;
use hearth_transfer::Fetcher;
use hearth_verify::{Query, VerifiedGraph};

use crate::index::{Stanza, split_stanzas};
use crate::recipe::BOOTSTRAP_NAME;

/// Bounds the size of each evidence bundle.
const MAX_QUERY_PACKAGE_COUNT: usize = 256;
const MAX_CONCURRENT_FETCHES: usize = 32;
/// The limit of the file `Packages` in an output.
const MAX_STANZA_FILE_BYTES: u64 = 16 << 20;

/// Every binary of one release.
pub struct ChannelIndex {
    /// The release, without any package.
    pub head: VerifiedGraph,
    /// Each output's stanza, or else why it may not be installed.
    pub(crate) binaries: Vec<(OutputRef, Result<String, String>)>,
}

impl ChannelIndex {
    /// Without `release_sequence`, it takes the latest release.
    pub async fn fetch(
        client: &Client,
        channel: ChannelName,
        release_sequence: Option<u64>,
    ) -> anyhow::Result<Self> {
        let head = client
            .fetch_graph(Query {
                release_sequence,
                ..Query::new(channel, [])
            })
            .await?;
        let mut packages = fetch_all_packages(client, &head).await?;
        packages.retain(|each| matches!(&each.recipe.job, Job::Command(job) if job.root.as_str() == BOOTSTRAP_NAME));
        let (fetcher, mut binaries) = (
            client.create_output_fetcher(&head.charter).await,
            Vec::new(),
        );
        for packages in packages.chunks(MAX_QUERY_PACKAGE_COUNT) {
            let roots = packages
                .iter()
                .flat_map(|package| list_outputs(package))
                .collect();
            let graph = client.fetch_graph(create_query(&head, roots)).await?;
            let fetches = packages
                .iter()
                .map(|package| fetch_binaries(&fetcher, &graph, package));
            binaries.extend(
                futures::stream::iter(fetches)
                    .buffered(MAX_CONCURRENT_FETCHES)
                    .try_concat()
                    .await?,
            );
        }
        Ok(Self { head, binaries })
    }
}

fn create_query(head: &VerifiedGraph, roots: BTreeSet<OutputRef>) -> Query {
    Query {
        roots,
        release_sequence: Some(head.release.sequence),
        ..Query::new(head.release.channel.clone(), [])
    }
}

fn list_outputs(package: &Package) -> impl Iterator<Item = OutputRef> {
    (package.recipe.list_output_names()).map(|name| OutputRef {
        package: package.recipe.name.clone(),
        output: name.clone(),
    })
}

async fn fetch_all_packages(
    client: &Client,
    head: &VerifiedGraph,
) -> anyhow::Result<Vec<Arc<Package>>> {
    let (sources, mut failure) = (client.list_evidence_sources()?, None);
    for source in sources.chunks(1) {
        match fetch_listed_packages(client, head, source).await {
            Ok(packages) => return Ok(packages),
            Err(error) => failure = Some(error),
        }
    }
    Err(failure
        .context("the client has no source")?
        .context("no source lists the whole release"))
}

/// A listing is not signed, but only the complete one gives the release's trie root.
async fn fetch_listed_packages(
    client: &Client,
    head: &VerifiedGraph,
    sources: &[SourceLocation],
) -> anyhow::Result<Vec<Arc<Package>>> {
    let Query {
        channel,
        release_sequence,
        platform,
        ..
    } = create_query(head, BTreeSet::new());
    let request = SearchRequest {
        channel,
        release_sequence,
        platform: platform.clone(),
        text: String::new(),
    };
    let mut packages = Vec::new();
    for summaries in search_packages(client.get_http(), sources, request)
        .await?
        .chunks(MAX_QUERY_PACKAGE_COUNT)
    {
        let roots = summaries
            .iter()
            .map(|each| each.name.clone().into())
            .collect();
        let graph = client.fetch_graph(create_query(head, roots)).await?;
        packages.extend(graph.list_roots().map(|report| report.package.clone()));
    }
    let (root, _) = build_trie(packages.iter().map(|package| package.to_trie_leaf()))?;
    ensure!(
        root == head.release.root,
        "the listing omits packages, or the channel has another platform than {platform}"
    );
    Ok(packages)
}

/// Returns the blob of `output`, a root of `graph`, or why it may not be installed.
pub(crate) fn find_installable_blob(
    graph: &VerifiedGraph,
    output: &OutputRef,
) -> anyhow::Result<BlobRef> {
    if let Some(refusal) = graph.find_root_refusal(output) {
        bail!("{refusal}");
    }
    let package = graph
        .get_package(&output.package)
        .expect("a verified graph holds its roots");
    if let Some(advisory) = graph.find_yank(&output.package, &package.recipe.version) {
        bail!(Yank::from(advisory));
    }
    let status = &graph
        .get_output(output)
        .expect("a verified graph holds its roots")
        .status;
    status.get_blob().with_context(|| match status {
        hearth_verify::Status::BuiltLocally => {
            format!("{output} is disputed: it does not build reproducibly")
        }
        _ => format!("{output} has no files"),
    })
}

/// Takes the stanzas from `out`. One disputed binary makes that disputed too, and each of the others
/// then has to be fetched for its own copy.
async fn fetch_binaries(
    fetcher: &Fetcher,
    graph: &VerifiedGraph,
    package: &Package,
) -> anyhow::Result<Vec<(OutputRef, Result<String, String>)>> {
    let all_stanzas = match find_installable_blob(graph, &package.recipe.name.clone().into()) {
        Ok(blob) => fetch_stanzas(fetcher, blob, "").await?,
        Err(_) => String::new(),
    };
    let mut binaries = Vec::new();
    for output in list_outputs(package).filter(|each| !each.output.is_default()) {
        let stanza = match (
            find_installable_blob(graph, &output),
            find_stanza(&all_stanzas, &output.output),
        ) {
            (Err(error), _) => Err(error.to_string()),
            (Ok(_), Some(stanza)) => Ok(stanza),
            (Ok(blob), None) => {
                let stanzas = fetch_stanzas(fetcher, blob, output.output.as_str()).await?;
                find_stanza(&stanzas, &output.output)
                    .ok_or_else(|| format!("{output} has no valid stanza"))
            }
        };
        binaries.push((output, stanza));
    }
    Ok(binaries)
}

fn find_stanza(stanzas: &str, name: &OutputName) -> Option<String> {
    let first_line = format!("Package: {name}\n");
    split_stanzas(stanzas)
        .find(|text| text.starts_with(&first_line) && Stanza::parse(text).is_ok())
        .map(|text| text.trim_end().to_owned())
}

async fn fetch_stanzas(
    fetcher: &Fetcher,
    blob: BlobRef,
    directory: &str,
) -> anyhow::Result<String> {
    let staging = tempfile::tempdir()?;
    let tree = staging.path().join("output");
    fetcher.fetch_to_path(blob, &tree).await?;
    let bytes = hearth_io::fs::read_limited(
        &find_file(&tree.join(directory), "Packages")?,
        MAX_STANZA_FILE_BYTES,
    )?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the regular file of `directory` whose name ends with `suffix`. It follows no symlink,
/// because one would lead out of the verified output.
pub(crate) fn find_file(directory: &Path, suffix: &str) -> anyhow::Result<PathBuf> {
    if fs_err::symlink_metadata(directory.components().as_path())?.is_dir() {
        for entry in fs_err::read_dir(directory)? {
            let entry = entry?;
            if entry.file_type()?.is_file() && entry.file_name().to_string_lossy().ends_with(suffix)
            {
                return Ok(entry.path());
            }
        }
    }
    bail!("the output has no file *{suffix}")
}
