//! Envelopes with one signature or with k of n signatures.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::encode_in_domain;
use crate::{Format, InvalidSignature, NetworkId, PublicKey, SecretKey, Signature};

/// A value that can be signed.
pub trait Signable: BorshSerialize {
    /// Separates this type's signatures from those of every other type.
    const DOMAIN: &'static str;

    /// Returns the version of [`Self::DOMAIN`] that this value is signed in.
    fn get_format(&self) -> Format {
        Format::V1
    }

    /// Returns the bytes that a signature covers.
    fn to_message(&self, network: &NetworkId) -> Vec<u8> {
        encode_in_domain(Self::DOMAIN, self.get_format(), &(network, self))
    }
}

/// A value with one signature. Decoding does not verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signer: PublicKey,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(network: &NetworkId, key: &SecretKey, body: T) -> Self {
        let signature = key.sign(&body.to_message(network));
        Self {
            body,
            signer: key.public_key(),
            signature,
        }
    }

    /// Checks the signature. The caller decides whether `signer` is authorized.
    pub fn verify(&self, network: &NetworkId) -> Result<(), InvalidSignature> {
        self.signer
            .verify(&self.body.to_message(network), &self.signature)
    }
}

/// A set of keys of which `threshold` must sign.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quorum {
    pub threshold: u32,
    pub keys: BTreeSet<PublicKey>,
}

/// Signatures that do not satisfy a [`Quorum`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("key {0} is not authorized to sign this change")]
    UnknownSigner(PublicKey),
    #[error("found {signature_count} signatures, but {threshold} are required")]
    TooFewSignatures {
        signature_count: usize,
        threshold: u32,
    },
    #[error(transparent)]
    InvalidSignature(#[from] InvalidSignature),
}

/// A value with signatures by several keys, which can be collected offline.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MultiSigned<T> {
    pub body: T,
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl<T: Signable> MultiSigned<T> {
    pub fn new<'a>(
        network: &NetworkId,
        keys: impl IntoIterator<Item = &'a SecretKey>,
        body: T,
    ) -> Self {
        let mut signed = Self {
            body,
            signatures: BTreeMap::new(),
        };
        keys.into_iter()
            .for_each(|key| signed.add_signature(network, key));
        signed
    }

    pub fn add_signature(&mut self, network: &NetworkId, key: &SecretKey) {
        self.signatures
            .insert(key.public_key(), key.sign(&self.body.to_message(network)));
    }

    /// Checks that every signature is valid and by a key of `quorum`, and that there are enough.
    pub fn verify(&self, network: &NetworkId, quorum: &Quorum) -> Result<(), QuorumError> {
        if let Some(key) = self
            .signatures
            .keys()
            .find(|key| !quorum.keys.contains(key))
        {
            return Err(QuorumError::UnknownSigner(*key));
        }
        let signature_count = self.signatures.len();
        if signature_count < quorum.threshold as usize {
            let threshold = quorum.threshold;
            return Err(QuorumError::TooFewSignatures {
                signature_count,
                threshold,
            });
        }
        self.verify_signatures(network)
    }

    /// Checks that every signature is valid, whoever made it.
    pub fn verify_signatures(&self, network: &NetworkId) -> Result<(), QuorumError> {
        let message = self.body.to_message(network);
        for (key, signature) in &self.signatures {
            key.verify(&message, signature)?;
        }
        Ok(())
    }
}
