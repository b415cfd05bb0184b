//! Ed25519 under ZIP-215 rules, where single and batch verification agree.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};

use crate::id::define_bytes;

define_bytes!(
    /// An Ed25519 public key.
    PublicKey, 32, "public key"
);
define_bytes!(
    /// An Ed25519 signature.
    Signature, 64, "signature"
);

/// A signature that does not verify.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature by key {0}")]
pub struct InvalidSignature(pub PublicKey);

impl PublicKey {
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), InvalidSignature> {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| InvalidSignature(*self))
    }

    /// Whether the key is a curve point of large order. Anyone can sign for a small-order key, so
    /// every registration checks this.
    pub fn is_strong(&self) -> bool {
        CompressedEdwardsY(self.0)
            .decompress()
            .is_some_and(|point| !point.is_small_order())
    }
}

/// An Ed25519 private key. It has no `Display`, and its `Debug` shows only the public key.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    signing_key: SigningKey,
}

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed,
            signing_key: SigningKey::from(seed),
        }
    }

    /// Returns the secret bytes, for storage in a key file.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Derives an independent key, so that one key file serves several purposes.
    pub fn derive_key(&self, purpose: &str) -> Self {
        Self::from_seed(crate::hash_in_domain("derived-key", &(self.seed, purpose)))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.signing_key).into())
    }

    /// Signs raw bytes. Hearth's own formats use [`crate::Signed`], which adds a domain.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.signing_key.sign(message).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(of {:?})", self.public_key())
    }
}

/// Signatures that are verified together, at less than half the cost of single checks. Repeated
/// keys make it cheaper still.
#[derive(Default)]
pub struct SignatureBatch(batch::Verifier);

impl SignatureBatch {
    pub fn push(&mut self, key: &PublicKey, message: &[u8], signature: &Signature) {
        let signature = ed25519_zebra::Signature::from(signature.0);
        self.0
            .queue((VerificationKeyBytes::from(key.0), signature, message));
    }

    /// Whether every signature is valid. To find an invalid one, use [`PublicKey::verify`].
    pub fn is_valid(self) -> bool {
        self.0.verify(rand::rng()).is_ok()
    }
}
