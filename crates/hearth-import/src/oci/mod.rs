//! Writes a verified closure as an OCI image layout, with its provenance as a referrer.

mod entrypoint;
mod layer;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt};
use hearth_client::{Client, ClientError, SearchPath, Yank, list_search_paths};
use hearth_core::OutputRef;
use hearth_inspect::export_provenance;
use hearth_io::WithHint;
use hearth_verify::{ClosurePackage, VerifiedGraph};
use serde::Serialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use self::entrypoint::ImageFiles;
use self::layer::write_layer;

/// overlayfs mounts about 125 layers.
const MAX_LAYER_COUNT: usize = 100;
const MAX_CONCURRENT_FETCHES: usize = 16;
const MANIFEST_TYPE: &str = "application/vnd.oci.image.manifest.v1+json";
const STATEMENT_TYPE: &str = "application/vnd.in-toto+json";

pub struct ImageOptions {
    /// The first has the entrypoint, and their programs come first in `PATH`.
    pub roots: Vec<OutputRef>,
    pub program: Option<String>,
    pub has_entrypoint: bool,
    pub tag: String,
}

#[derive(Serialize)]
pub struct ImageReport {
    /// That of the image's manifest.
    pub digest: String,
    pub layer_count: usize,
    pub entrypoint: Option<String>,
}

struct HashingWriter {
    file: fs_err::File,
    hasher: Sha256,
    size: u64,
}

impl Write for HashingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.file.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        self.size += length as u64;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

struct Layout(PathBuf);

impl Layout {
    /// Returns the descriptor of the bytes that `write` produces.
    fn add_blob(
        &self,
        media_type: &str,
        write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
    ) -> anyhow::Result<Value> {
        let directory = self.0.join("blobs/sha256");
        fs_err::create_dir_all(&directory)?;
        let pending_path = directory.join("pending");
        let mut writer = BufWriter::new(HashingWriter {
            file: fs_err::File::create(&pending_path)?,
            hasher: Sha256::new(),
            size: 0,
        });
        write(&mut writer)?;
        let HashingWriter { hasher, size, .. } = writer
            .into_inner()
            .map_err(io::IntoInnerError::into_error)?;
        let digest = hex::encode(hasher.finalize());
        fs_err::rename(pending_path, directory.join(&digest))?;
        Ok(json!({"mediaType": media_type, "digest": format!("sha256:{digest}"), "size": size}))
    }

    fn add_json(&self, media_type: &str, mut value: Value) -> anyhow::Result<Value> {
        value.sort_all_objects();
        self.add_blob(media_type, |writer| {
            Ok(serde_json::to_writer(writer, &value)?)
        })
    }

    /// Later records change a statement, so the image's digest does not cover them.
    fn add_evidence(&self, image: &Value, statements: Vec<Value>) -> anyhow::Result<Value> {
        let layers: Vec<_> = statements
            .into_iter()
            .map(|statement| self.add_json(STATEMENT_TYPE, statement))
            .collect::<Result<_, _>>()?;
        let manifest = json!({
            "schemaVersion": 2,
            "mediaType": MANIFEST_TYPE,
            "artifactType": STATEMENT_TYPE,
            "config": self.add_json("application/vnd.oci.empty.v1+json", json!({}))?,
            "layers": layers,
            "subject": image,
        });
        let mut descriptor = self.add_json(MANIFEST_TYPE, manifest)?;
        descriptor["artifactType"] = STATEMENT_TYPE.into();
        Ok(descriptor)
    }
}

/// Returns the outputs in name order, unless an install would refuse one or build it locally.
fn list_outputs(graph: &VerifiedGraph) -> anyhow::Result<Vec<ClosurePackage>> {
    if let Some(latest_sequence) = graph.newer_sequence {
        bail!(ClientError::OutdatedRelease {
            sequence: graph.release.sequence,
            latest_sequence
        });
    }
    let mut closure = graph.to_closure().map_err(ClientError::Refused)?;
    for output in &closure {
        if let Some(advisory) = graph.find_output_yank(&output.name, &output.version, output.output)
        {
            bail!(ExportRefusal(Yank::from(advisory).to_string()));
        }
        if graph.unseen_yanks.contains_key(&output.name) {
            bail!(ClientError::UnseenYank(output.name.clone()));
        }
        if output.is_built_locally || output.waived_by.is_some() {
            bail!(ExportRefusal(format!(
                "{} does not reproduce, so no verified image can hold it",
                output.name
            )));
        }
    }
    // The order of a graph's packages is its source's choice.
    closure.sort_by(|left, right| {
        (&left.name, &left.output_name).cmp(&(&right.name, &right.output_name))
    });
    Ok(closure)
}

/// The closure is accepted, but an output is yanked, replaced or does not reproduce.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ExportRefusal(pub String);

/// Returns the search paths that `hearth run` would set. `trees` has an entry for each output of
/// `closure` that has files.
fn list_image_search_paths(
    roots: &[OutputRef],
    closure: &[ClosurePackage],
    trees: &[(PathBuf, PathBuf)],
) -> Vec<SearchPath> {
    let mut dependencies = HashMap::<_, Vec<_>>::new();
    for output in closure {
        let names = output.runtime_dependencies.iter().map(|each| &each.package);
        dependencies.entry(&output.name).or_default().extend(names);
    }
    // Breadth first, as in a view.
    let mut ranks = HashMap::new();
    let mut queue = VecDeque::from_iter(roots.iter().map(|root| &root.package));
    while let Some(name) = queue.pop_front() {
        if let Some(names) = dependencies.remove(name) {
            ranks.insert(name.as_str(), ranks.len());
            queue.extend(names);
        }
    }
    let outputs = closure.iter().filter(|output| output.output.is_some());
    let mut trees = Vec::from_iter(
        outputs
            .zip(trees)
            .map(|(output, (source, _))| (output.name.as_str(), source.clone())),
    );
    trees.sort_by_key(|(name, _)| ranks.get(name));
    list_search_paths(&trees, &trees)
}

/// Creates `directory`, with the closure of `graph`, which was queried with every record.
pub async fn export_image(
    client: &Client,
    graph: &VerifiedGraph,
    options: &ImageOptions,
    directory: &Path,
) -> anyhow::Result<ImageReport> {
    let all_outputs = list_outputs(graph)?;
    let closure = Vec::from_iter(all_outputs.iter().filter(|output| output.output.is_some()));
    let directory = std::path::absolute(directory)?;
    let parent = directory
        .parent()
        .context("the output directory has no parent")?;
    fs_err::create_dir_all(parent)?;
    let staging_directory = tempfile::tempdir_in(parent)?;
    let mut trees = Vec::from_iter(closure.iter().enumerate().map(|(index, output)| {
        (
            staging_directory.path().join(index.to_string()),
            Path::new("pkg").join(output.name.as_str()),
        )
    }));
    let fetcher = client.create_output_fetcher(&graph.charter).await;
    let blobs = closure.iter().filter_map(|output| output.output);
    futures::stream::iter(blobs.zip(&trees))
        .map(|(blob, (path, _))| fetcher.fetch_to_path(blob, path))
        .buffer_unordered(MAX_CONCURRENT_FETCHES)
        .try_collect::<()>()
        .await?;

    let mut variables = BTreeMap::new();
    for mut search_path in list_image_search_paths(&options.roots, &all_outputs, &trees) {
        if search_path.needs_union() {
            let source = staging_directory.path().join(search_path.variable);
            search_path.write_union(&source)?;
            // No package name starts with a dot.
            let path = format!("pkg/.{}", search_path.variable);
            search_path.paths.push(Path::new("/").join(&path));
            trees.push((source, path.into()));
        }
        if !search_path.paths.is_empty() {
            variables.insert(search_path.variable, search_path.paths);
        }
    }
    let files = ImageFiles(&trees);
    let first_root = options.roots.first().filter(|_| options.has_entrypoint);
    let entrypoint = first_root
        .map(|root| files.select_program(root.package.as_str(), options.program.as_deref()));
    let entrypoint = entrypoint.transpose()?.flatten();
    if let Some(program) = &entrypoint {
        files
            .check_program(program, variables.get("PATH").map_or(&[], Vec::as_slice))
            .with_context(|| format!("{program} would not start in the image"))
            .with_hint("link it against a runtime dependency, or pass --no-entrypoint and copy /pkg onto a base image")?;
    }

    let layout = Layout(staging_directory.path().join("layout"));
    let chunks = trees.chunks(trees.len().div_ceil(MAX_LAYER_COUNT).max(1));
    let layers: Vec<_> = chunks
        .map(|chunk| {
            layout.add_blob("application/vnd.oci.image.layer.v1.tar", |writer| {
                write_layer(chunk, writer)
            })
        })
        .collect::<Result<_, _>>()?;
    anyhow::ensure!(!layers.is_empty(), "the closure has no files");
    let mut environment = Vec::new();
    for (name, paths) in variables {
        environment.push(format!("{name}={}", std::env::join_paths(paths)?.display()));
    }
    let configuration = json!({
        "architecture": "amd64",
        "os": "linux",
        "config": {"Entrypoint": entrypoint.as_slice(), "Env": environment},
        "rootfs": {"type": "layers", "diff_ids": Vec::from_iter(layers.iter().map(|layer| &layer["digest"]))},
    });
    let configuration =
        layout.add_json("application/vnd.oci.image.config.v1+json", configuration)?;
    let manifest = json!({"schemaVersion": 2, "mediaType": MANIFEST_TYPE, "config": configuration, "layers": layers});
    let mut image = layout.add_json(MANIFEST_TYPE, manifest)?;

    let network = client.get_genesis().compute_network_id();
    let statements = closure.iter().filter_map(|output| {
        let name = OutputRef {
            package: output.name.clone(),
            output: output.output_name.clone(),
        };
        export_provenance(graph, &network, &name, None)
    });
    let evidence = layout.add_evidence(&image, statements.collect())?;
    image["annotations"] = json!({"org.opencontainers.image.ref.name": options.tag});
    let index = json!({"schemaVersion": 2, "mediaType": "application/vnd.oci.image.index.v1+json", "manifests": [image, evidence]});
    fs_err::write(layout.0.join("index.json"), index.to_string())?;
    fs_err::write(
        layout.0.join("oci-layout"),
        r#"{"imageLayoutVersion":"1.0.0"}"#,
    )?;
    fs_err::rename(&layout.0, &directory)?;
    Ok(ImageReport {
        digest: image["digest"].as_str().unwrap_or_default().to_owned(),
        layer_count: layers.len(),
        entrypoint,
    })
}
