//! Keeps each recipe within [`MAX_PACKAGE_BYTES`], since a larger one makes the whole collection invalid.

use std::collections::BTreeSet;

use anyhow::ensure;
use hearth_core::MAX_PACKAGE_BYTES;

use crate::index::{Index, Source};
use crate::recipe::PINNED_SUFFIX;
use crate::template::count_script_bytes;

/// A bound on the encoded size of the metadata, the layers' scripts and the other small fields.
const FIXED_RECIPE_BYTES: usize = 8192;
/// A bound on the encoded size of a dependency besides its text: two lengths, `out` and its kind.
const INPUT_OVERHEAD_BYTES: usize = 13;
/// A bound on what the name of a pinned binary adds to that of the binary.
const PINNED_SUFFIX_BYTES: usize = 24;
/// A bound on what the name of a frozen copy adds to that of an input.
const FROZEN_SUFFIX_BYTES: usize = 20;

/// Returns a bound on the size of the recipe of `source` without the inputs of its own layers.
fn estimate_own_bytes(index: &Index, source: &Source, base: &BTreeSet<usize>) -> usize {
    let get_name_length = |binary: &usize| index.binaries[*binary].name.len();
    let base_bytes = base
        .iter()
        .map(|binary| INPUT_OVERHEAD_BYTES + get_name_length(binary) + PINNED_SUFFIX_BYTES);
    let output_bytes = source
        .binaries
        .iter()
        .map(|binary| 13 + 3 * get_name_length(binary));
    let (_, file_suffixes) = source.split_file_names();
    let file_bytes = file_suffixes.iter().map(|suffix| 89 + suffix.len());
    let variable_bytes: usize = base_bytes.chain(output_bytes).chain(file_bytes).sum();
    FIXED_RECIPE_BYTES + count_script_bytes() + variable_bytes
}

/// Includes the longer name that `input` gets if its recipe is retained, unless it has a digest.
fn measure_input(input: &str) -> usize {
    let stem = input.strip_suffix(PINNED_SUFFIX);
    let has_digest = stem.is_some_and(|stem| stem.contains('_'));
    INPUT_OVERHEAD_BYTES + input.len() + if has_digest { 0 } else { FROZEN_SUFFIX_BYTES }
}

/// Fails if the recipe of `source` may be too large even with its inputs in groups.
pub(crate) fn check_size(
    index: &Index,
    source: &Source,
    base: &BTreeSet<usize>,
) -> anyhow::Result<()> {
    let byte_count = estimate_own_bytes(index, source, base);
    ensure!(
        byte_count <= MAX_PACKAGE_BYTES,
        "its recipe with {} binaries and {} files needs up to {byte_count} bytes, and the limit is {MAX_PACKAGE_BYTES}",
        source.binaries.len(),
        source.files.len()
    );
    Ok(())
}

/// Whether the recipe of `source` can list all of `inputs` itself.
pub(crate) fn can_list_inputs<'a>(
    index: &Index,
    source: &Source,
    base: &BTreeSet<usize>,
    inputs: impl Iterator<Item = &'a String>,
) -> bool {
    let input_bytes: usize = inputs.map(|input| measure_input(input)).sum();
    estimate_own_bytes(index, source, base) + input_bytes <= MAX_PACKAGE_BYTES
}

/// Divides `inputs` into groups that each fit in a recipe without a script.
pub(crate) fn group_inputs(inputs: &[String]) -> impl Iterator<Item = &[String]> {
    let max_input_bytes = inputs.iter().map(|input| measure_input(input)).max();
    inputs.chunks((MAX_PACKAGE_BYTES - FIXED_RECIPE_BYTES) / max_input_bytes.unwrap_or(1))
}
