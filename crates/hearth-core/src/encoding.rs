//! The canonical encoding (borsh with strict ordering) and domain-separated hashing.

use borsh::{BorshDeserialize, BorshSerialize};

/// The version in every encoded value, hash domain and signature domain of this crate.
pub const FORMAT_VERSION: u8 = 1;

/// Bytes that are not the canonical encoding of a value.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("unsupported format version {0}: this program reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("malformed encoding: {0}")]
    Malformed(std::io::Error),
}

/// Encodes `value` as one version byte followed by its borsh encoding.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(FORMAT_VERSION);
    append_encoding(&mut bytes, value);
    bytes
}

/// Inverts [`encode`]. A value has exactly one accepted encoding.
pub fn decode<T: BorshDeserialize>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    match u8::deserialize(&mut bytes).map_err(DecodeError::Malformed)? {
        FORMAT_VERSION => borsh::from_slice(bytes).map_err(DecodeError::Malformed),
        version => Err(DecodeError::UnsupportedVersion(version)),
    }
}

/// Reads a borsh sequence of at most `max_length` elements. A decoder needs this wherever an
/// element takes far more memory than its encoding.
pub fn read_bounded_sequence<T, R: std::io::Read>(
    reader: &mut R,
    max_length: usize,
    mut read_element: impl FnMut(&mut R) -> std::io::Result<T>,
) -> std::io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > max_length {
        return Err(std::io::Error::other(format!(
            "a sequence has {length} elements, which exceeds the limit of {max_length}"
        )));
    }
    (0..length).map(|_| read_element(reader)).collect()
}

/// Returns `hearth/<domain>`, a zero byte, the version byte and the borsh encoding of `value`.
pub(crate) fn encode_in_domain<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(b"hearth/");
    bytes.extend_from_slice(domain.as_bytes());
    bytes.extend_from_slice(&[0, FORMAT_VERSION]);
    append_encoding(&mut bytes, value);
    bytes
}

/// Hashes `value` under `domain`. No input can equal a NAR, which starts with the byte 13.
pub fn hash_in_domain<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    blake3::hash(&encode_in_domain(domain, value)).into()
}

fn append_encoding<T: BorshSerialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    value
        .serialize(bytes)
        .expect("the value holds no NaN and no collection of 2^32 elements");
}
