//! The packages that the install benchmark publishes, with outputs that are known in advance.
//!
//! A closure directory holds `manifest.json`, a list in topological order of `{"url",
//! "references": [indexes]}`, and each zstd-compressed NAR at `cache/<url>`. The last is the root.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hearth_blob::{Tree, hash_path};
use hearth_core::{BlobRef, DependencyKind, PackageName, Recipe};
use hearth_transfer::Content;
use rayon::prelude::*;
use serde::Deserialize;

use crate::recipes::create_recipe;

/// The package whose runtime closure is the closure directory.
pub(super) const CLOSURE_ROOT: &str = "closure";
/// A small package that needs only the first package of the closure.
pub(super) const SMALL_PACKAGE: &str = "small";
/// A small package over a build graph of [`GRAPH_ACTION_COUNT`] actions.
pub(super) const GRAPH_ROOT: &str = "graph";
/// Needs the closure and [`DISPUTED_PACKAGE`].
pub(super) const WAIVED_ROOT: &str = "waived";
pub(crate) const DISPUTED_PACKAGE: &str = "disputed";
/// One file of a configurable size.
pub(super) const LARGE_PACKAGE: &str = "large";
pub(super) const GRAPH_ACTION_COUNT: usize = 5000;
const SMALL_FILE_COUNT: usize = 6;
const SMALL_FILE_BYTES: u64 = 16_000;

#[derive(Deserialize)]
struct ManifestEntry {
    url: String,
    references: Vec<usize>,
}

#[derive(Clone)]
pub(crate) enum Output {
    CompressedNar(PathBuf),
    Ready(Content),
}

#[derive(Clone)]
pub(crate) struct Package {
    pub(crate) recipe: Recipe,
    pub(crate) blob: BlobRef,
    pub(super) output: Output,
}

impl Package {
    pub(crate) fn new(
        name: &str,
        dependencies: BTreeMap<PackageName, DependencyKind>,
        blob: BlobRef,
        output: Output,
    ) -> Result<Self> {
        let recipe = Recipe {
            dependencies: dependencies
                .into_iter()
                .map(|(name, kind)| (name.into(), kind))
                .collect(),
            skips_serial: name == DISPUTED_PACKAGE,
            ..create_recipe(name, blob.size)?
        };
        Ok(Self {
            recipe,
            blob,
            output,
        })
    }

    pub(super) fn is_disputed(&self) -> bool {
        self.recipe.name.as_str() == DISPUTED_PACKAGE
    }

    fn create_small(name: &str, dependencies: &[&Package], kind: DependencyKind) -> Result<Self> {
        let mut random = blake3::Hasher::new().update(name.as_bytes()).finalize_xof();
        let files = (0..SMALL_FILE_COUNT).map(|index| {
            let mut contents = vec![0; SMALL_FILE_BYTES as usize];
            random.fill(&mut contents);
            (format!("f{index}"), Tree::from_contents(contents))
        });
        let nar = Tree::from_entries(files).to_nar();
        let dependencies = dependencies
            .iter()
            .map(|each| (each.recipe.name.clone(), kind))
            .collect();
        Self::new(
            name,
            dependencies,
            BlobRef::from_nar(&nar),
            Output::Ready(Content::Nar(nar.into())),
        )
    }
}

impl Output {
    pub(super) fn read_content(&self) -> Result<Content> {
        Ok(match self {
            Self::CompressedNar(path) => Content::Nar(read_nar(path)?.into()),
            Self::Ready(content) => content.clone(),
        })
    }
}

fn read_nar(path: &Path) -> Result<Vec<u8>> {
    zstd::decode_all(fs_err::File::open(path)?)
        .with_context(|| format!("cannot decompress {}", path.display()))
}

/// Returns the packages of `directory` in topological order.
pub(super) fn load_closure(directory: &Path) -> Result<Vec<Package>> {
    let path = directory.join("manifest.json");
    let entries: Vec<ManifestEntry> = serde_json::from_slice(&fs_err::read(&path)?)
        .with_context(|| format!("invalid {}", path.display()))?;
    ensure!(!entries.is_empty(), "{} lists no package", path.display());
    let format_name = |index: usize| {
        if index + 1 == entries.len() {
            CLOSURE_ROOT.to_owned()
        } else {
            format!("package-{index}")
        }
    };
    let load_package = |(index, entry): (usize, &ManifestEntry)| {
        let mut dependencies = BTreeMap::new();
        for &reference in &entry.references {
            ensure!(
                reference < index,
                "entry {index} of {} refers to the later entry {reference}",
                path.display()
            );
            dependencies.insert(format_name(reference).parse()?, DependencyKind::Runtime);
        }
        let nar_path = directory.join("cache").join(&entry.url);
        let blob = BlobRef::from_nar(&read_nar(&nar_path)?);
        Package::new(
            &format_name(index),
            dependencies,
            blob,
            Output::CompressedNar(nar_path),
        )
    };
    entries.par_iter().enumerate().map(load_package).collect()
}

/// Returns the packages of the other scenarios, in topological order after `closure`.
pub(super) fn create_extra_packages(
    closure: &[Package],
    graph_action_count: usize,
) -> Result<Vec<Package>> {
    let disputed = Package::create_small(DISPUTED_PACKAGE, &[], DependencyKind::Runtime)?;
    let waived = Package::create_small(
        WAIVED_ROOT,
        &[&closure[closure.len() - 1], &disputed],
        DependencyKind::Runtime,
    )?;
    let small = Package::create_small(SMALL_PACKAGE, &[&closure[0]], DependencyKind::Runtime)?;
    // Node `i` needs nodes `2i + 1` to `2i + 3`, so node 0 needs all, at about the median fan-in.
    let format_name = |index: usize| {
        if index == 0 {
            GRAPH_ROOT.to_owned()
        } else {
            format!("tool-{index}")
        }
    };
    let mut packages = vec![disputed, waived, small];
    for index in (0..graph_action_count).rev() {
        let children = (2 * index + 1..=2 * index + 3).filter(|child| *child < graph_action_count);
        let dependencies = children
            .map(|child| Ok((format_name(child).parse()?, DependencyKind::Build)))
            .collect::<Result<_>>()?;
        let nar = Tree::from_contents(format_name(index)).to_nar();
        let blob = BlobRef::from_nar(&nar);
        let content = Content::Nar(nar.into());
        packages.push(Package::new(
            &format_name(index),
            dependencies,
            blob,
            Output::Ready(content),
        )?);
    }
    Ok(packages)
}

/// Writes a file of `size` bytes that compresses to half, and returns its package.
pub(super) fn create_large_package(path: &Path, size: u64) -> Result<Package> {
    let mut random = blake3::Hasher::new().finalize_xof().take(size);
    let mut file = fs_err::File::create(path)?;
    let mut chunk = vec![0; 1 << 20];
    while let length @ 1.. = random.read(&mut chunk)? {
        chunk.iter_mut().for_each(|byte| *byte &= 0x0f);
        file.write_all(&chunk[..length])?;
    }
    Package::new(
        LARGE_PACKAGE,
        BTreeMap::new(),
        hash_path(path)?,
        Output::Ready(Content::Path(path.to_owned())),
    )
}
