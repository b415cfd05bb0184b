//! C2SP `signed-note` keys and signature lines, including `tlog-cosignature` v1.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::sync::{Mutex, PoisonError};

use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use sha2::{Digest, Sha256};

use crate::Error;

/// The largest signed note. 64 ML-DSA-44 cosignatures fit.
pub const MAX_NOTE_BYTES: usize = 256 * 1024;
/// The most signature lines in one note.
pub const MAX_NOTE_SIGNATURES: usize = 64;

/// The hash of the key, the signature and the message of the latest valid signatures. A checkpoint is
/// checked by each layer that it passes, and again whenever it gains a signer (journal/run-cost.md).
static VALID_SIGNATURES: Mutex<VecDeque<[u8; 32]>> = Mutex::new(VecDeque::new());

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum KeyType {
    /// A plain Ed25519 signature over the note text. Log replicas use it.
    Ed25519 = 1,
    /// A timestamped Ed25519 `cosignature/v1`. Replicas and outside cosigners use it.
    Cosignature = 4,
}

/// A named public key. `Display` and `FromStr` use the verifier key form, `name+id+base64`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NoteKey {
    pub name: String,
    pub key_type: KeyType,
    pub public_key: [u8; 32],
}

impl NoteKey {
    /// The key of a log replica: its name is the log's origin.
    pub fn for_log(origin: &str, public_key: [u8; 32]) -> Self {
        Self {
            name: origin.to_owned(),
            key_type: KeyType::Ed25519,
            public_key,
        }
    }

    pub fn compute_id(&self) -> [u8; 4] {
        let hash = Sha256::new_with_prefix(&self.name)
            .chain_update([b'\n', self.key_type as u8])
            .chain_update(self.public_key)
            .finalize();
        [hash[0], hash[1], hash[2], hash[3]]
    }

    /// Whether `signature` claims to be from this key.
    pub fn matches(&self, signature: &NoteSignature) -> bool {
        signature.name == self.name && signature.key_id == self.compute_id()
    }

    /// Checks `signature` over the note `text` as Go does: without the cofactor, and with a canonical `R`.
    pub fn verify(&self, text: &str, signature: &NoteSignature) -> Result<(), Error> {
        self.verify_bytes(text, &signature.bytes)
            .filter(|()| self.matches(signature))
            .ok_or_else(|| Error::InvalidSignature {
                name: self.name.clone(),
            })
    }

    fn verify_bytes(&self, text: &str, bytes: &[u8]) -> Option<()> {
        let (message, signature) = match self.key_type {
            KeyType::Ed25519 => (text.to_owned(), bytes),
            KeyType::Cosignature => {
                let (time, signature) = bytes.split_first_chunk()?;
                let unix_seconds = u64::try_from(i64::from_be_bytes(*time)).ok()?;
                (format_cosigned_message(text, unix_seconds), signature)
            }
        };
        let signature = Signature::from_slice(signature).ok()?;
        let hash = Sha256::new_with_prefix(self.public_key)
            .chain_update(signature.to_bytes())
            .chain_update(&message)
            .finalize()
            .into();
        let lock_hashes = || {
            VALID_SIGNATURES
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        if !lock_hashes().contains(&hash) {
            let key = VerifyingKey::from_bytes(&self.public_key).ok()?;
            key.verify(message.as_bytes(), &signature).ok()?;
            let mut hashes = lock_hashes();
            hashes.truncate(MAX_NOTE_SIGNATURES);
            hashes.push_front(hash);
        }
        Some(())
    }
}

fn format_cosigned_message(text: &str, unix_seconds: u64) -> String {
    format!("cosignature/v1\ntime {unix_seconds}\n{text}")
}

fn is_valid_name(name: &str) -> bool {
    !name.is_empty() && !name.contains(|c: char| c == '+' || c.is_whitespace() || c < ' ')
}

impl fmt::Display for NoteKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = BASE64_STANDARD.encode([&[self.key_type as u8][..], &self.public_key].concat());
        write!(
            formatter,
            "{}+{}+{key}",
            self.name,
            hex::encode(self.compute_id())
        )
    }
}

impl FromStr for NoteKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let refuse = |cause: &str| Error::malformed("verifier key", cause);
        let fields: Vec<&str> = text.trim().splitn(3, '+').collect();
        let [name, id, key] = fields[..] else {
            return Err(refuse("expected <name>+<key id>+<base64 key>"));
        };
        let bytes = BASE64_STANDARD
            .decode(key)
            .map_err(|_| refuse("the key is not base64"))?;
        let (key_type, public_key) = match bytes.split_first() {
            Some((1, public_key)) => (KeyType::Ed25519, public_key),
            Some((4, public_key)) => (KeyType::Cosignature, public_key),
            _ => {
                return Err(refuse(
                    "expected key type 1 (Ed25519) or 4 (Ed25519 cosignature)",
                ));
            }
        };
        let public_key = public_key.try_into().map_err(|_| {
            refuse(&format!(
                "the key has {} bytes; expected 32",
                public_key.len()
            ))
        })?;
        let key = Self {
            name: name.to_owned(),
            key_type,
            public_key,
        };
        if !is_valid_name(name) || !id.eq_ignore_ascii_case(&hex::encode(key.compute_id())) {
            return Err(refuse(&format!(
                "the name {name:?} is invalid, or the key id {id:?} does not match the name and key"
            )));
        }
        Ok(key)
    }
}

/// One signature line. `Display` and `FromStr` use the line without its newline.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NoteSignature {
    pub name: String,
    pub key_id: [u8; 4],
    /// The signature, preceded by the timestamp in a cosignature.
    pub bytes: Vec<u8>,
}

impl NoteSignature {
    /// The Unix time in seconds of a verified [`KeyType::Cosignature`].
    pub fn get_timestamp(&self) -> Option<u64> {
        self.bytes.first_chunk().copied().map(u64::from_be_bytes)
    }
}

impl fmt::Display for NoteSignature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let encoded = BASE64_STANDARD.encode([&self.key_id[..], &self.bytes].concat());
        write!(formatter, "\u{2014} {} {encoded}", self.name)
    }
}

impl FromStr for NoteSignature {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self, Error> {
        let parse = || {
            let (name, encoded) = line.strip_prefix("\u{2014} ")?.split_once(' ')?;
            let decoded = BASE64_STANDARD.decode(encoded).ok()?;
            let (key_id, bytes) = decoded.split_first_chunk()?;
            (is_valid_name(name) && !bytes.is_empty()).then(|| Self {
                name: name.to_owned(),
                key_id: *key_id,
                bytes: bytes.to_vec(),
            })
        };
        parse().ok_or(Error::malformed(
            "signature line",
            "expected an em dash, a name and base64",
        ))
    }
}

/// A named private key.
pub struct NoteSigner {
    name: String,
    signing_key: SigningKey,
}

impl NoteSigner {
    /// `seed` is the 32-byte Ed25519 private key. A log replica's `name` is the origin.
    pub fn new(name: &str, seed: [u8; 32]) -> Self {
        Self {
            name: name.to_owned(),
            signing_key: SigningKey::from(seed),
        }
    }

    pub fn get_key(&self, key_type: KeyType) -> NoteKey {
        let public_key = self.signing_key.verifying_key().to_bytes();
        NoteKey {
            name: self.name.clone(),
            key_type,
            public_key,
        }
    }

    /// Signs the note `text` as a [`KeyType::Ed25519`] key.
    pub fn sign(&self, text: &str) -> NoteSignature {
        self.create_signature(KeyType::Ed25519, &[], text)
    }

    /// Signs the checkpoint `text` as a [`KeyType::Cosignature`] key.
    pub fn cosign(&self, text: &str, unix_seconds: u64) -> NoteSignature {
        let message = format_cosigned_message(text, unix_seconds);
        self.create_signature(KeyType::Cosignature, &unix_seconds.to_be_bytes(), &message)
    }

    fn create_signature(&self, key_type: KeyType, prefix: &[u8], message: &str) -> NoteSignature {
        let signature = self.signing_key.sign(message.as_bytes()).to_bytes();
        NoteSignature {
            name: self.name.clone(),
            key_id: self.get_key(key_type).compute_id(),
            bytes: [prefix, &signature].concat(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_remembered_signature_is_valid_only_for_its_key_and_text() {
        let signers = [1, 2].map(|byte| NoteSigner::new("log", [byte; 32]));
        let [key, other_key] = signers
            .each_ref()
            .map(|signer| signer.get_key(KeyType::Ed25519));
        let bytes = signers[0].sign("text\n").bytes;
        for _ in 0..2 {
            assert!(key.verify_bytes("text\n", &bytes).is_some());
            assert!(key.verify_bytes("other\n", &bytes).is_none());
            assert!(key.verify_bytes("text\n", &[0; 64]).is_none());
            assert!(other_key.verify_bytes("text\n", &bytes).is_none());
        }
    }

    #[test]
    fn a_noncanonical_signature_is_invalid() {
        // The identity point, as y = 1 and as y = 2^255 - 18. With s = 0 it signs under itself as the key.
        let mut canonical = [0; 32];
        let mut noncanonical = [0xff; 32];
        canonical[0] = 1;
        noncanonical[0] = 0xee;
        noncanonical[31] = 0x7f;
        let key = NoteKey::for_log("example.org/log", canonical);
        let verify = |point| key.verify_bytes("text\n", &[point, [0; 32]].concat());
        assert_eq!([canonical, noncanonical].map(verify), [Some(()), None]);
    }
}
