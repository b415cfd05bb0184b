//! The canonical encoding (borsh with strict ordering) and domain-separated hashing.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of every stored value and log leaf.
const ENCODING_VERSION: u8 = 1;
/// Starts a version 2 value whose version 1 form starts with the length of a name.
const V2_PREFIX: [u8; 4] = [2, 0, 0, 0x80];

/// The version of one entry type, hash domain or signature domain. Version 1 is only read.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
pub enum Format {
    V1 = 1,
    V2 = 2,
}

impl serde::Serialize for Format {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(*self as u8)
    }
}

impl Format {
    pub(crate) fn write_prefix(self, writer: &mut impl Write) -> io::Result<()> {
        match self {
            Self::V1 => Ok(()),
            Self::V2 => writer.write_all(&V2_PREFIX),
        }
    }

    /// Returns the format of the next value, and a reader of that value's fields.
    pub(crate) fn read_prefix(reader: &mut impl Read) -> io::Result<(Self, impl Read)> {
        let mut first_bytes = io::Cursor::new(<[u8; 4]>::deserialize_reader(reader)?);
        let mut format = Self::V1;
        if *first_bytes.get_ref() == V2_PREFIX {
            first_bytes.set_position(V2_PREFIX.len() as u64);
            format = Self::V2;
        }
        Ok((format, first_bytes.chain(reader)))
    }
}

/// Bytes that are not the canonical encoding of a value.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("unsupported format version {0}: this program reads version {ENCODING_VERSION}")]
    UnsupportedVersion(u8),
    #[error("malformed encoding: {0}")]
    Malformed(std::io::Error),
}

/// Encodes `value` as one version byte followed by its borsh encoding.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(ENCODING_VERSION);
    append_encoding(&mut bytes, value);
    bytes
}

/// Inverts [`encode`]. A value has exactly one accepted encoding.
pub fn decode<T: BorshDeserialize>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    match u8::deserialize(&mut bytes).map_err(DecodeError::Malformed)? {
        ENCODING_VERSION => borsh::from_slice(bytes).map_err(DecodeError::Malformed),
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
pub(crate) fn encode_in_domain<T: BorshSerialize + ?Sized>(
    domain: &str,
    format: Format,
    value: &T,
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(b"hearth/");
    bytes.extend_from_slice(domain.as_bytes());
    bytes.extend_from_slice(&[0, format as u8]);
    append_encoding(&mut bytes, value);
    bytes
}

/// Hashes `value` under version 1 of `domain`. No input can equal a NAR, which starts with the byte 13.
pub fn hash_in_domain<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    blake3::hash(&encode_in_domain(domain, Format::V1, value)).into()
}

pub(crate) fn hash_in_v2_domain<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    blake3::hash(&encode_in_domain(domain, Format::V2, value)).into()
}

fn append_encoding<T: BorshSerialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    value
        .serialize(bytes)
        .expect("the value holds no NaN and no collection of 2^32 elements");
}
