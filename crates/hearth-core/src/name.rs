//! Validated names. A name is safe as one path component, URL segment, header value or terminal
//! word.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};

/// The maximum length of a name in bytes.
pub const MAX_NAME_LENGTH: usize = 128;

/// Text that is not a valid name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid {kind} {text:?}: expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits or `.`, `_`, \
     `+`, `-`, starting with a letter or a digit"
)]
pub struct InvalidName {
    kind: &'static str,
    text: String,
}

fn is_valid_name(text: &str) -> bool {
    text.len() <= MAX_NAME_LENGTH
        && text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"._+-".contains(&byte))
}

/// Defines a name without a borsh encoding.
macro_rules! define_text_name {
    ($(#[$attribute:meta])* $name:ident, $kind:literal) => {
        $(#[$attribute])*
        #[derive(
            Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash,
            serde::Serialize, serde::Deserialize,
        )]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl std::str::FromStr for $name {
            type Err = InvalidName;

            fn from_str(text: &str) -> Result<Self, InvalidName> {
                if is_valid_name(text) {
                    Ok(Self(text.into()))
                } else {
                    Err(InvalidName { kind: $kind, text: text.chars().take(200).collect() })
                }
            }
        }

        impl TryFrom<String> for $name {
            type Error = InvalidName;

            fn try_from(text: String) -> Result<Self, InvalidName> {
                text.parse()
            }
        }

        impl std::borrow::Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&self.0)
            }
        }
    };
}

macro_rules! define_name {
    ($(#[$attribute:meta])* $name:ident, $kind:literal) => {
        define_text_name!($(#[$attribute])* $name, $kind);

        impl BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                self.as_str().serialize(writer)
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                String::deserialize_reader(reader)?.parse().map_err(std::io::Error::other)
            }
        }
    };
}

define_name!(
    /// The name of a package within a release.
    PackageName, "package name"
);
define_name!(
    /// The name of a recipe's source, which is mounted at `/src/<name>`.
    SourceName, "source name"
);
define_name!(
    /// The name of a sequence of releases, such as `stable`.
    ChannelName, "channel name"
);
define_name!(
    /// The name of an operator in the roster.
    OperatorName, "operator name"
);
define_name!(
    /// An architecture and an operating system, such as `x86_64-linux`.
    Platform, "platform"
);

impl Platform {
    /// Returns the platform that this program was compiled for.
    pub fn get_host() -> Self {
        Self(format!("{}-{}", std::env::consts::ARCH, std::env::consts::OS).into())
    }
}

define_text_name!(
    /// The name of one part of what a build produces, such as `out` or `doc`.
    OutputName, "output name"
);

impl OutputName {
    /// Returns `out`, which every recipe has. It holds the files that no other output claims.
    pub fn get_default() -> &'static Self {
        static OUT: LazyLock<OutputName> = LazyLock::new(|| OutputName("out".into()));
        &OUT
    }

    pub fn is_default(&self) -> bool {
        self == Self::get_default()
    }
}

/// One length byte and the text. `out`, which nearly every dependency and record names, is length 0.
impl BorshSerialize for OutputName {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let text = if self.is_default() { "" } else { self.as_str() };
        writer.write_all(&[text.len() as u8])?;
        writer.write_all(text.as_bytes())
    }
}

impl BorshDeserialize for OutputName {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
        if bytes.is_empty() {
            return Ok(Self::get_default().clone());
        }
        reader.read_exact(&mut bytes)?;
        match String::from_utf8_lossy(&bytes).parse::<Self>() {
            Ok(name) if name.is_default() => Err(std::io::Error::other(
                "the output name `out` must be encoded with length 0",
            )),
            result => result.map_err(std::io::Error::other),
        }
    }
}
