//! The bytes that scripted builders produce.

use std::collections::BTreeMap;

use hearth_blob::Tree;
use hearth_core::{ActionId, BlobRef, OutputName, Recipe, SyntheticJob, hash_in_domain};
use hearth_executor::synthetic::{SyntheticInput, create_outputs};

use crate::behaviour::OutputVariant;
use crate::workload::Package;

const FORGED_OUTPUT_BYTES: u64 = 64;

/// Returns the NAR of one file with `size` pseudorandom bytes that the arguments determine. It has
/// no [`SyntheticInput::interface`].
pub(crate) fn create_random_nar(action: &ActionId, size: u64, nonce: u64) -> Vec<u8> {
    let mut contents = vec![0; size as usize];
    let key = hash_in_domain("random-output", &(action, nonce));
    blake3::Hasher::new_keyed(&key)
        .finalize_xof()
        .fill(&mut contents);
    Tree::from_entries([("random", Tree::from_contents(contents))]).to_nar()
}

/// A forgery does not depend on the package, so colluders can sign it from the action id alone.
pub(crate) fn create_forged_nar(action: &ActionId) -> Vec<u8> {
    create_random_nar(
        action,
        FORGED_OUTPUT_BYTES,
        OutputVariant::Forged.to_nonce(),
    )
}

pub(crate) fn compute_forged_blob(action: &ActionId) -> BlobRef {
    BlobRef::from_nar(&create_forged_nar(action))
}

/// Returns the NARs of a synthetic job with the true properties of `package`, which `recipe` hides.
pub(crate) fn create_package_nars(
    package: &Package,
    recipe: &Recipe,
    inputs: &[SyntheticInput],
    variant: OutputVariant,
) -> BTreeMap<OutputName, Vec<u8>> {
    let job = SyntheticJob {
        output_bytes: package.output_bytes,
        nondeterminism_cause: package.nondeterminism_cause,
        ..SyntheticJob::default()
    };
    create_outputs(recipe, &job, inputs, variant.to_nonce())
}
