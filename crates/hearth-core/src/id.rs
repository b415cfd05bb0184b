//! BLAKE3 identifiers, and the hexadecimal text form of every fixed-size byte string.

/// A value that is not the expected number of hexadecimal digits.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {kind} {text:?}: expected {digit_count} hexadecimal digits")]
pub struct ParseHexError {
    pub(crate) kind: &'static str,
    pub(crate) text: String,
    pub(crate) digit_count: usize,
}

/// Defines a byte-array newtype that is raw in borsh and hexadecimal in text and serde.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal, $kind:literal) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize, serde::Deserialize,
        )]
        #[serde(try_from = "String")]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $length];
                let text = base16ct::lower::encode_str(&self.0, &mut digits);
                formatter.pad(text.map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self:.16})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                // This decoder has no branch on the digits, which a CPU could not predict.
                match base16ct::mixed::decode(text.trim(), &mut bytes).map(<[u8]>::len) {
                    Ok($length) => Ok(Self(bytes)),
                    _ => Err($crate::ParseHexError {
                        kind: $kind,
                        text: text.to_owned(),
                        digit_count: 2 * $length,
                    }),
                }
            }
        }

        impl TryFrom<String> for $name {
            type Error = $crate::ParseHexError;

            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse()
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }
    };
}
pub(crate) use define_bytes;

define_bytes!(
    /// The plain BLAKE3 hash of an uncompressed NAR archive.
    BlobId, 32, "blob id"
);
define_bytes!(
    /// The id of a recipe, a package or a trie node.
    ObjectId, 32, "object id"
);
define_bytes!(
    /// The id of an output together with its whole runtime closure.
    ClosureId, 32, "closure id"
);
define_bytes!(
    /// The id of a recipe together with the recipes of its whole build graph.
    DerivationId, 32, "derivation id"
);
define_bytes!(
    /// The id of a recipe whose dependencies are resolved to content.
    ActionId, 32, "action id"
);
define_bytes!(
    /// The hash of a network's genesis charter. Every signature covers it.
    NetworkId, 32, "network id"
);
define_bytes!(
    /// The randomness of one draw.
    Seed, 32, "seed"
);

/// A blob and the length of its uncompressed NAR. Downloads take the size from here, never from
/// the source.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct BlobRef {
    pub id: BlobId,
    pub size: u64,
}

impl BlobRef {
    /// Identifies a NAR archive that is held in memory.
    pub fn from_nar(nar: &[u8]) -> Self {
        Self {
            id: BlobId(blake3::hash(nar).into()),
            size: nar.len() as u64,
        }
    }
}
