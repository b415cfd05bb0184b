//! The packages that a crowd installs, in closures that overlap unevenly.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use hearth_blob::Tree;
use hearth_core::{BlobRef, ChannelName, DependencyKind, OutputName, PackageName, Recipe};
use hearth_devnet::Role;
use hearth_executor::synthetic::{SyntheticInput, compute_interface};
use hearth_transfer::Content;
use rand::rngs::StdRng;
use rand::seq::index::sample_weighted;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

use super::live::LiveNetwork;
use crate::behaviour::OutputVariant;
use crate::install::closure::{DISPUTED_PACKAGE, Output, Package};
use crate::network::CHANNEL;
use crate::outputs::create_package_nars;
use crate::recipes::create_recipe;
use crate::run::BASE_CHANNEL;
use crate::static_mirror::TRUST_FILE_NAME;
use crate::workload::{
    self, BASE_REVISION, ClientName, Event, EventKind, Phase, Workload, write_json,
};

pub(super) const MANIFEST_FILE_NAME: &str = "crowd.json";
/// The collection has this many libraries for each one in a closure.
const LIBRARIES_PER_CLOSURE_ENTRY: usize = 4;
/// NAR sizes at full scale, as in the install benchmark's closure.
const MEDIAN_BYTES: f64 = 100_000.0;
const SIZE_SIGMA: f64 = 2.25;
const MAX_BYTES: f64 = 210e6;
/// Leaves three random bits in each byte, so outputs compress about as real packages do.
const CONTENT_MASK: u8 = 0x07;

#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
pub(crate) struct CollectionShape {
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
    pub(super) operator_count: u16,
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
}

/// A root package with the outputs that its install must fetch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Profile {
    pub(super) root: PackageName,
    pub(crate) outputs: BTreeSet<BlobRef>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(super) shape: CollectionShape,
    pub(super) channel: ChannelName,
    /// The profile of rank `k`, from 1, is installed in proportion to `1 / k`.
    pub(crate) profiles: Vec<Profile>,
}

impl Manifest {
    /// For `packages` on [`CHANNEL`], with the outputs that they state.
    pub(super) fn from_packages(shape: &CollectionShape, packages: &[Package]) -> Result<Self> {
        let outputs = packages
            .iter()
            .map(|package| (&package.recipe.name, package.blob));
        create_manifest(shape, CHANNEL, packages, &outputs.collect())
    }
}

/// Publishes the collection on a real network, and keeps one mirror's files in `directory`.
pub(super) async fn prepare_directory(directory: &Path, shape: &CollectionShape) -> Result<()> {
    fs_err::create_dir_all(directory)?;
    let scratch = tempfile::tempdir_in(directory)?;
    let network = LiveNetwork::start(scratch.path(), shape, 1).await?;
    let devnet = network.get_devnet();
    fs_err::copy(devnet.get_trust_path(), directory.join(TRUST_FILE_NAME))?;
    let mirror_directory = devnet.nodes[devnet.list_indexes(Role::Mirror)[0]].get_data_directory();
    let manifest = network.manifest.clone();
    drop(network);
    for name in ["blobs", hearth_evidence::EVIDENCE_DIRECTORY] {
        fs_err::rename(mirror_directory.join(name), directory.join(name))?;
    }
    write_json(&directory.join(MANIFEST_FILE_NAME), &manifest)
}

/// Adds the collection to the workload in `workload_directory`. Its `run` builds the collection
/// during setup, and then keeps it installable on [`BASE_CHANNEL`].
pub(super) fn extend_workload(
    directory: &Path,
    shape: &CollectionShape,
    workload_directory: &Path,
) -> Result<()> {
    let packages = generate_packages(shape)?;
    let mut workload = Workload::load(workload_directory)?;
    let mut inputs_by_name = HashMap::new();
    let mut outputs = HashMap::new();
    for package in &packages {
        let Recipe {
            name, dependencies, ..
        } = &package.recipe;
        let output_bytes = package.blob.size;
        let true_package = workload::Package {
            deps: dependencies.keys().map(ToString::to_string).collect(),
            ..workload::Package::new(name.to_string(), 0.0, output_bytes)
        };
        let recipe = Recipe {
            dependencies: dependencies.clone(),
            ..create_recipe(name.as_str(), output_bytes)?
        };
        let inputs: Vec<_> = dependencies
            .keys()
            .map(|input| inputs_by_name[&input.package])
            .collect();
        let nars = create_package_nars(&true_package, &recipe, &inputs, OutputVariant::Canonical);
        let output = BlobRef::from_nar(&nars[OutputName::get_default()]);
        let input = SyntheticInput {
            interface: Some(compute_interface(&recipe, &inputs)),
            content: Some(output.id),
        };
        inputs_by_name.insert(name, input);
        workload.packages.push(true_package);
        outputs.insert(name, output);
    }
    // A run publishes `BASE_CHANNEL` only if an install event needs it.
    let root = format_root_name(0);
    let profiles = vec![workload::Profile {
        name: root.clone(),
        roots: vec![root.clone()],
        expected_result: None,
    }];
    let install = EventKind::Install {
        client: ClientName::Text(root.clone()),
        revision: BASE_REVISION.to_owned(),
        profile: root,
        has_base_cached: false,
    };
    workload.events.extend(
        [EventKind::DefineProfiles { profiles }, install].map(|kind| Event {
            phase: Phase::AfterRebuild,
            at_ms: 0.0,
            kind,
        }),
    );
    let workload = Workload::new(
        workload.packages,
        workload.fleet,
        workload.events,
        workload.metadata,
    )?;
    workload.save(workload_directory, &workload.metadata)?;
    fs_err::create_dir_all(directory)?;
    let manifest = create_manifest(shape, BASE_CHANNEL, &packages, &outputs)?;
    write_json(&directory.join(MANIFEST_FILE_NAME), &manifest)
}

/// Each of `packages` that has dependencies is the root of a profile.
fn create_manifest(
    shape: &CollectionShape,
    channel: &str,
    packages: &[Package],
    outputs: &HashMap<&PackageName, BlobRef>,
) -> Result<Manifest> {
    let profiles = packages
        .iter()
        .map(|package| &package.recipe)
        .filter(|recipe| !recipe.dependencies.is_empty())
        .map(|root| Profile {
            root: root.name.clone(),
            outputs: root
                .dependencies
                .keys()
                .map(|input| &input.package)
                .chain([&root.name])
                .map(|name| outputs[name])
                .collect(),
        });
    Ok(Manifest {
        shape: shape.clone(),
        channel: channel.parse()?,
        profiles: profiles.collect(),
    })
}

/// Gives the library that most closures have a new version and output, which changes their roots' actions.
pub(super) fn change_first_library(packages: &mut [Package]) -> Result<()> {
    let name = packages[0].recipe.name.clone();
    packages[0] = create_file_package(name.as_str(), BTreeMap::new(), b"changed".to_vec())?;
    packages[0].recipe.version += ".1";
    Ok(())
}

fn create_file_package(
    name: &str,
    dependencies: BTreeMap<PackageName, DependencyKind>,
    contents: Vec<u8>,
) -> Result<Package> {
    let nar = Tree::from_entries([(name, Tree::from_contents(contents))]).to_nar();
    let blob = BlobRef::from_nar(&nar);
    Package::new(
        name,
        dependencies,
        blob,
        Output::Ready(Content::Nar(nar.into())),
    )
}

fn format_root_name(profile_index: u16) -> String {
    format!("profile-{profile_index}")
}

/// The library of rank `k` joins a closure with weight `1 / k`.
pub(super) fn generate_packages(shape: &CollectionShape) -> Result<Vec<Package>> {
    let mut random = StdRng::seed_from_u64(shape.seed);
    let sizes = LogNormal::new(MEDIAN_BYTES.ln(), SIZE_SIGMA)?;
    let create_package = |name: &str, dependencies, random: &mut StdRng| {
        let mut contents =
            vec![0u8; (random.sample(sizes).min(MAX_BYTES) * shape.size_factor) as usize];
        random.fill(&mut contents[..]);
        contents.iter_mut().for_each(|byte| *byte &= CONTENT_MASK);
        create_file_package(name, dependencies, contents)
    };
    let dependency_count = usize::from(shape.closure_length) - 1;
    let library_count = LIBRARIES_PER_CLOSURE_ENTRY * usize::from(shape.closure_length);
    let mut packages = (0..library_count)
        .map(|index| create_package(&format!("lib-{index}"), BTreeMap::new(), &mut random))
        .collect::<Result<Vec<_>>>()?;
    for index in 0..shape.profile_count {
        let get_weight = |index: usize| 1.0 / (index + 1) as f64;
        let members = sample_weighted(&mut random, library_count, get_weight, dependency_count)?;
        let dependencies = members
            .iter()
            .map(|index| (packages[index].recipe.name.clone(), DependencyKind::Runtime))
            .collect();
        packages.push(create_package(
            &format_root_name(index),
            dependencies,
            &mut random,
        )?);
    }
    packages.push(create_package(
        DISPUTED_PACKAGE,
        BTreeMap::new(),
        &mut random,
    )?);
    Ok(packages)
}
