//! The canonical encoding (borsh with strict ordering) and domain-separated hashing.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of every stored value and log leaf.
const ENCODING_VERSION: u8 = 1;

/// The version of one entry type, hash domain or signature domain. Only the newest version of
/// each is written.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
pub enum Format {
    V1 = 1,
    V2 = 2,
    /// Only recipes, releases and action ids have this version.
    V3 = 3,
}

impl serde::Serialize for Format {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(*self as u8)
    }
}

impl Format {
    /// The format of every new recipe, release and action.
    pub const LATEST: Self = Self::V3;

    /// Returns the format of the records and the closures of an action of this format.
    #[must_use]
    pub fn to_result_format(self) -> Self {
        self.min(Self::V2)
    }

    /// Starts a value whose version 1 form starts with the length of a name.
    fn get_prefix(self) -> [u8; 4] {
        [self as u8, 0, 0, 0x80]
    }

    pub(crate) fn write_prefix(self, writer: &mut impl Write) -> io::Result<()> {
        match self {
            Self::V1 => Ok(()),
            Self::V2 | Self::V3 => writer.write_all(&self.get_prefix()),
        }
    }

    /// Returns the format of the next value, and a reader of that value's fields.
    pub(crate) fn read_prefix(reader: &mut impl Read) -> io::Result<(Self, impl Read)> {
        let mut first_bytes = io::Cursor::new(<[u8; 4]>::deserialize_reader(reader)?);
        let format = [Self::V2, Self::V3]
            .into_iter()
            .find(|format| format.get_prefix() == *first_bytes.get_ref());
        if format.is_some() {
            first_bytes.set_position(first_bytes.get_ref().len() as u64);
        }
        Ok((format.unwrap_or(Self::V1), first_bytes.chain(reader)))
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
    hash_in_format(domain, Format::V1, value)
}

pub(crate) fn hash_in_v2_domain<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    hash_in_format(domain, Format::V2, value)
}

pub(crate) fn hash_in_format<T: BorshSerialize + ?Sized>(
    domain: &str,
    format: Format,
    value: &T,
) -> [u8; 32] {
    blake3::hash(&encode_in_domain(domain, format, value)).into()
}

fn append_encoding<T: BorshSerialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    value
        .serialize(bytes)
        .expect("the value holds no NaN and no collection of 2^32 elements");
}
