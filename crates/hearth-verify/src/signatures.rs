//! Collects the signatures of a bundle and checks them in parallel batches.

use hearth_core::{InvalidSignature, PublicKey, Signature, SignatureBatch};
use rayon::prelude::*;

/// Below this size a batch costs noticeably more per signature.
const MIN_BATCH_LENGTH: usize = 256;
/// Bounds the memory of one batch, and the search for an invalid signature in it.
const MAX_BATCH_LENGTH: usize = 4096;

#[derive(Default)]
pub(crate) struct SignatureQueue {
    messages: Vec<Vec<u8>>,
    /// Each with the index of its message.
    signatures: Vec<(PublicKey, usize, Signature)>,
}

impl SignatureQueue {
    pub(crate) fn push(
        &mut self,
        message: Vec<u8>,
        signatures: impl IntoIterator<Item = (PublicKey, Signature)>,
    ) {
        let index = self.messages.len();
        self.messages.push(message);
        self.signatures.extend(
            signatures
                .into_iter()
                .map(|(key, signature)| (key, index, signature)),
        );
    }

    pub(crate) fn verify(mut self) -> Result<(), InvalidSignature> {
        // A batch decompresses and multiplies each distinct key once, so equal keys go together.
        self.signatures.sort_unstable_by_key(|&(key, _, _)| key);
        let verify_batch = |signatures: &[(PublicKey, usize, Signature)]| {
            let mut batch = SignatureBatch::default();
            for (key, index, signature) in signatures {
                batch.push(key, &self.messages[*index], signature);
            }
            if batch.is_valid() {
                return Ok(());
            }
            // Under ZIP-215 a batch fails only if a single check does.
            signatures.iter().try_for_each(|(key, index, signature)| {
                key.verify(&self.messages[*index], signature)
            })
        };
        if self.signatures.len() <= MIN_BATCH_LENGTH {
            return verify_batch(&self.signatures);
        }
        let batch_length = self
            .signatures
            .len()
            .div_ceil(rayon::current_num_threads())
            .clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
        self.signatures
            .par_chunks(batch_length)
            .try_for_each(verify_batch)
    }
}
