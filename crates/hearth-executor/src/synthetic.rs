//! The outputs of synthetic jobs.
//!
//! `out` holds one file, `data`. Its first 32 bytes are its interface, which derives from the recipe
//! and the dependencies' interfaces, and never varies between runs. The rest also derives from the
//! whole content of the embedded dependencies, so only they pass on a difference. A recipe with the
//! output `doc` also gets one file there.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, Instant};

use hearth_blob::{Tree, hash_path};
use hearth_core::{
    BlobId, Level, NondeterminismCause, NondeterminismKind, OutputName, PackageName, Recipe,
    RecipeFormat, SyntheticJob, hash_in_domain,
};
use hearth_io::CancellationToken;
use hearth_sandbox::{HostError, Input, find_in_tree};

/// The largest `output_bytes`. A synthetic output is held in memory.
pub const MAX_OUTPUT_BYTES: u64 = 2 << 30;
/// The variant that a deterministic run gives.
pub const CANONICAL_VARIANT: u64 = 0;
const INTERFACE_BYTES: usize = 32;
/// Variants differ in at most this many bytes, as a timestamp in a real output would.
const VARIANT_BYTES: usize = 8;
/// A rebuild changes this share of each block, as it does in real packages. The rest of `data`
/// depends only on the package's name.
pub const CHANGED_PERCENT: usize = 12;
const BLOCK_BYTES: usize = 64 << 10;

/// What a job reads from one output of a direct dependency.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SyntheticInput {
    /// `None` if the output has no file `data`.
    pub interface: Option<[u8; INTERFACE_BYTES]>,
    /// The hash of the output's archive, if the dependency is embedded.
    pub content: Option<BlobId>,
}

impl SyntheticInput {
    pub fn read(tree: &Path, is_embedded: bool) -> anyhow::Result<Self> {
        let data =
            find_in_tree(tree, Path::new("data"))?.filter(|(_, metadata)| metadata.is_file());
        let read_interface = |(path, _)| {
            let mut interface = [0; INTERFACE_BYTES];
            let mut head = fs_err::File::open(path)?.take(INTERFACE_BYTES as u64);
            io::copy(&mut head, &mut &mut interface[..]).map(|_| interface)
        };
        Ok(Self {
            interface: data.map(read_interface).transpose()?,
            content: is_embedded
                .then(|| hash_path(tree))
                .transpose()?
                .map(|blob| blob.id),
        })
    }
}

pub fn is_embedded(job: &SyntheticJob, dependency: &PackageName) -> bool {
    job.embedded_dependencies
        .as_ref()
        .is_none_or(|names| names.contains(dependency))
}

/// The order of `inputs` does not matter.
pub fn compute_interface(recipe: &Recipe, inputs: &[SyntheticInput]) -> [u8; INTERFACE_BYTES] {
    let mut interfaces: Vec<_> = inputs.iter().filter_map(|input| input.interface).collect();
    interfaces.sort_unstable();
    // As with a real job, the trust domain does not reach the output.
    let recipe = Recipe {
        format: RecipeFormat::V2,
        ..recipe.clone()
    };
    hash_in_domain("synthetic-interface", &(recipe.compute_id(), interfaces))
}

/// Returns the NAR of each output that is not empty. `data` has `output_bytes`, and at least 40.
pub fn create_outputs(
    recipe: &Recipe,
    job: &SyntheticJob,
    inputs: &[SyntheticInput],
    variant: u64,
) -> BTreeMap<OutputName, Vec<u8>> {
    let interface = compute_interface(recipe, inputs);
    let mut contents: Vec<_> = inputs.iter().filter_map(|input| input.content).collect();
    contents.sort_unstable();
    let open_stream = |key| blake3::Hasher::new_keyed(&key).finalize_xof();
    let mut data = vec![0; (job.output_bytes as usize).max(INTERFACE_BYTES + VARIANT_BYTES)];
    let (head, body) = data.split_at_mut(INTERFACE_BYTES);
    head.copy_from_slice(&interface);
    open_stream(hash_in_domain("synthetic-base", &recipe.name)).fill(body);
    let mut changes = open_stream(hash_in_domain("synthetic-changes", &(interface, contents)));
    for block in body.chunks_mut(BLOCK_BYTES) {
        let length = (block.len() * CHANGED_PERCENT / 100)
            .max(VARIANT_BYTES)
            .min(block.len());
        changes.fill(&mut block[..length]);
    }

    let documentation = recipe.outputs.keys().find(|name| name.as_str() == "doc");
    let mut text = interface;
    let varying_bytes = match (job.nondeterminism_cause, documentation) {
        (NondeterminismCause::Documentation, Some(_)) => &mut text[..],
        _ => body,
    };
    let offset = (varying_bytes.len() - VARIANT_BYTES) / 2;
    for (byte, mask) in varying_bytes[offset..]
        .iter_mut()
        .zip(variant.to_le_bytes())
    {
        *byte ^= mask;
    }
    let create_nar = |path: &str, bytes: Vec<u8>| {
        path.rsplit('/')
            .fold(Tree::from_contents(bytes), |tree, name| {
                Tree::from_entries([(name, tree)])
            })
            .to_nar()
    };
    let mut outputs =
        BTreeMap::from([(OutputName::get_default().clone(), create_nar("data", data))]);
    outputs.extend(
        documentation.map(|name| (name.clone(), create_nar("share/doc/index", text.into()))),
    );
    outputs
}

/// Spends the job's CPU time, and returns the NAR of each output.
pub(crate) fn run_job(
    recipe: &Recipe,
    job: &SyntheticJob,
    level: Level,
    inputs: &[Input],
    cancel: &CancellationToken,
) -> anyhow::Result<BTreeMap<OutputName, Vec<u8>>> {
    let started_at = Instant::now();
    let mut read_inputs = Vec::new();
    for input in inputs.iter().filter(|input| input.distance == 0) {
        for tree in &input.trees {
            read_inputs.push(SyntheticInput::read(
                tree,
                is_embedded(job, &input.name.parse()?),
            )?);
        }
    }
    while started_at.elapsed() < Duration::from_millis(job.cpu_ms) {
        anyhow::ensure!(!cancel.is_cancelled(), HostError::Cancelled);
        std::hint::black_box(blake3::hash(&[0; 16 << 10]));
    }
    Ok(create_outputs(
        recipe,
        job,
        &read_inputs,
        choose_variant(job, level),
    ))
}

/// Picks the variant of one run.
pub fn choose_variant(job: &SyntheticJob, level: Level) -> u64 {
    use NondeterminismCause::{Processor, Scheduling};
    let is_pinned =
        level == Level::Serial && matches!(job.nondeterminism_cause, Scheduling | Processor);
    match job.nondeterminism_kind {
        _ if is_pinned || rand::random_range(0..1_000_000) >= job.nondeterminism_ppm => {
            CANONICAL_VARIANT
        }
        NondeterminismKind::None => CANONICAL_VARIANT,
        NondeterminismKind::TwoValued => 1,
        NondeterminismKind::Unique => rand::random_range(2..=u64::MAX),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hearth_core::Job;

    use super::*;

    #[test]
    fn variant_changes_eight_bytes_and_rebuild_twelve_percent() {
        let job = SyntheticJob {
            output_bytes: 100_000,
            ..SyntheticJob::default()
        };
        let create_nar = |name: &str, version, variant| {
            let recipe = Recipe::new(name.parse().unwrap(), version, Job::Synthetic(job.clone()));
            create_outputs(&recipe, &job, &[], variant)
                .pop_first()
                .unwrap()
                .1
        };
        let canonical = create_nar("a", "1", CANONICAL_VARIANT);
        let count_differences =
            |other: Vec<u8>| canonical.iter().zip(other).filter(|(a, b)| *a != b).count();
        assert_eq!(
            count_differences(create_nar("a", "1", u64::MAX)),
            VARIANT_BYTES
        );
        assert!((11_800..12_100).contains(&count_differences(create_nar("a", "2", 0))));
        assert!(count_differences(create_nar("b", "1", 0)) > 99_000);
    }

    #[test]
    fn kind_cause_and_level_set_the_number_of_variants() {
        use NondeterminismCause::{Irreducible, Scheduling};
        use NondeterminismKind::{TwoValued, Unique};
        for (nondeterminism_kind, nondeterminism_ppm, nondeterminism_cause, level, expected) in [
            (
                NondeterminismKind::None,
                1_000_000,
                Irreducible,
                Level::Base,
                1,
            ),
            (Unique, 0, Irreducible, Level::Base, 1),
            (TwoValued, 500_000, Scheduling, Level::Base, 2),
            (Unique, 1_000_000, Irreducible, Level::Serial, 200),
            (Unique, 1_000_000, Scheduling, Level::Serial, 1),
        ] {
            let job = SyntheticJob {
                nondeterminism_kind,
                nondeterminism_ppm,
                nondeterminism_cause,
                ..SyntheticJob::default()
            };
            let variants: BTreeSet<_> = (0..200).map(|_| choose_variant(&job, level)).collect();
            assert_eq!(variants.len(), expected);
        }
    }
}
