//! Prepares a crowd's directory: a mirror's files for closures that overlap unevenly.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_blob::Tree;
use hearth_core::{BlobRef, DependencyKind, PackageName};
use hearth_devnet::Role;
use hearth_fetch::Content;
use hearth_mirror::Config;
use rand::rngs::StdRng;
use rand::seq::index::sample_weighted;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

use crate::install::closure::{DISPUTED_PACKAGE, Output, Package};
use crate::install::network::Witnesses;
use crate::static_mirror::TRUST_FILE_NAME;
use crate::workload::write_json;

pub(super) const MANIFEST_FILE_NAME: &str = "crowd.json";
const REBUILD_INTERVAL: Duration = Duration::from_secs(30);
const MIRROR_PORT: u16 = 7600;
/// The collection has this many libraries for each one in a closure.
const LIBRARIES_PER_CLOSURE_ENTRY: usize = 4;
/// NAR sizes at full scale, as in the install benchmark's closure.
const MEDIAN_BYTES: f64 = 100_000.0;
const SIZE_SIGMA: f64 = 2.25;
const MAX_BYTES: f64 = 210e6;
/// Leaves three random bits in each byte, so outputs compress about as real packages do.
const CONTENT_MASK: u8 = 0x07;

#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
pub(super) struct CollectionShape {
    /// The blobs in each closure.
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u16).range(2..=4000))]
    closure_length: u16,
    /// The number of distinct closures.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    profile_count: u16,
    /// Multiplies every blob's size.
    #[arg(long, default_value_t = 0.01)]
    size_factor: f64,
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(5..))]
    operator_count: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A root package with the outputs that its install must fetch.
#[derive(Serialize, Deserialize)]
pub(super) struct Profile {
    pub(super) root: PackageName,
    pub(super) outputs: BTreeSet<BlobRef>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) shape: CollectionShape,
    /// The profile of rank `k`, from 1, is installed in proportion to `1 / k`.
    pub(super) profiles: Vec<Profile>,
}

/// Publishes the collection on a real network, and keeps one mirror's files in `directory`.
pub(super) async fn prepare_directory(directory: &Path, shape: &CollectionShape) -> Result<()> {
    fs_err::create_dir_all(directory)?;
    let scratch = tempfile::tempdir_in(directory)?;
    let (Witnesses { devnet, .. }, manifest) =
        publish_collection(directory, scratch.path(), shape, false).await?;
    let mirror_directory = devnet.nodes[devnet.list_indexes(Role::Mirror)[0]].get_data_directory();
    drop(devnet);
    for name in ["blobs", hearth_evidence::EVIDENCE_DIRECTORY] {
        fs_err::rename(mirror_directory.join(name), directory.join(name))?;
    }
    write_json(&directory.join(MANIFEST_FILE_NAME), &manifest)
}

/// Publishes the collection, and then changes and accepts all of it every [`REBUILD_INTERVAL`].
/// Mirrors on other machines follow along, with the `mirror.toml` that this writes.
pub(super) async fn run_rebuilds(
    directory: &Path,
    shape: &CollectionShape,
    host: &str,
    duration: Duration,
) -> Result<()> {
    fs_err::create_dir_all(directory)?;
    let scratch = tempfile::tempdir_in(directory)?;
    let (witnesses, manifest) = publish_collection(directory, scratch.path(), shape, true).await?;
    let mut config = Config::new(
        ([0, 0, 0, 0], MIRROR_PORT).into(),
        "mirror".into(),
        TRUST_FILE_NAME.into(),
    );
    for url in witnesses
        .devnet
        .nodes
        .iter()
        .filter_map(|node| node.url.as_ref())
    {
        config
            .url_overrides
            .0
            .insert(url.clone(), url.replace("127.0.0.1", host));
    }
    fs_err::write(directory.join("mirror.toml"), toml::to_string(&config)?)?;
    write_json(&directory.join(MANIFEST_FILE_NAME), &manifest)?;
    let (mut ticks, started_at) = (tokio::time::interval(REBUILD_INTERVAL), Instant::now());
    for revision in (1..).take_while(|_| started_at.elapsed() < duration) {
        let round_started_at = ticks.tick().await;
        let (packages, _) = generate_packages(shape, revision)?;
        witnesses.publish_packages(&packages).await?;
        witnesses.wait_for_mirrors(&packages).await?;
        tracing::info!(revision, action_count = packages.len(), elapsed = ?round_started_at.elapsed(), "rebuilt");
    }
    Ok(())
}

async fn publish_collection(
    directory: &Path,
    network_directory: &Path,
    shape: &CollectionShape,
    is_public: bool,
) -> Result<(Witnesses, Manifest)> {
    let (packages, profiles) = generate_packages(shape, 0)?;
    let witnesses =
        Witnesses::start(network_directory, shape.operator_count.into(), 1, is_public).await?;
    witnesses.publish_packages(&packages).await?;
    witnesses.wait_for_mirrors(&packages).await?;
    fs_err::copy(
        witnesses.devnet.get_trust_path(),
        directory.join(TRUST_FILE_NAME),
    )?;
    Ok((
        witnesses,
        Manifest {
            shape: shape.clone(),
            profiles,
        },
    ))
}

/// The library of rank `k` joins a closure with weight `1 / k`.
fn generate_packages(
    shape: &CollectionShape,
    revision: u64,
) -> Result<(Vec<Package>, Vec<Profile>)> {
    let mut random = StdRng::seed_from_u64(shape.seed.wrapping_add(revision));
    let sizes = LogNormal::new(MEDIAN_BYTES.ln(), SIZE_SIGMA)?;
    let create_package = |name: &str, dependencies, random: &mut StdRng| {
        let mut contents =
            vec![0u8; (random.sample(sizes).min(MAX_BYTES) * shape.size_factor) as usize];
        random.fill(&mut contents[..]);
        contents.iter_mut().for_each(|byte| *byte &= CONTENT_MASK);
        let nar = Tree::from_entries([(name, Tree::from_contents(contents))]).to_nar();
        Package::new(
            name,
            dependencies,
            BlobRef::from_nar(&nar),
            Output::Ready(Content::Nar(nar.into())),
        )
    };
    let dependency_count = usize::from(shape.closure_length) - 1;
    let library_count = LIBRARIES_PER_CLOSURE_ENTRY * usize::from(shape.closure_length);
    let mut packages = (0..library_count)
        .map(|index| create_package(&format!("lib-{index}"), BTreeMap::new(), &mut random))
        .collect::<Result<Vec<_>>>()?;
    let mut profiles = Vec::new();
    for index in 0..shape.profile_count {
        let get_weight = |index: usize| 1.0 / (index + 1) as f64;
        let members = sample_weighted(&mut random, library_count, get_weight, dependency_count)?;
        let members = || members.iter().map(|index| &packages[index]);
        let dependencies =
            members().map(|each| (each.recipe.name.clone(), DependencyKind::Runtime));
        let root = create_package(
            &format!("profile-{index}"),
            dependencies.collect(),
            &mut random,
        )?;
        let outputs = members().chain([&root]).map(|each| each.blob).collect();
        profiles.push(Profile {
            root: root.recipe.name.clone(),
            outputs,
        });
        packages.push(root);
    }
    packages.push(create_package(
        DISPUTED_PACKAGE,
        BTreeMap::new(),
        &mut random,
    )?);
    for package in &mut packages {
        package.recipe.version = revision.to_string();
    }
    Ok((packages, profiles))
}
