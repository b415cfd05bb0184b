//! Where evidence and blobs are read from.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{HttpUrl, UrlError, parse_path};

/// The root of a mirror, a cache, a peer or a copy of one. It prints and serializes as [`HttpUrl`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub enum SourceLocation {
    /// A base URL without a final slash.
    Http(HttpUrl),
    Directory(PathBuf),
    /// A charter can list a URL that does not parse. Each request to it fails.
    Invalid(UrlError),
}

impl SourceLocation {
    /// As `from_str`, for a location that is not a user's to correct.
    pub fn parse(text: &str) -> Self {
        text.parse().unwrap_or_else(Self::Invalid)
    }

    pub fn get_url(&self) -> Option<&HttpUrl> {
        match self {
            Self::Http(url) => Some(url),
            _ => None,
        }
    }

    /// Returns whether [`Self::expose_secrets`] shows more than `Display`.
    pub fn has_secrets(&self) -> bool {
        self.get_url()
            .is_some_and(|url| url.has_credentials() || url.has_query())
    }

    /// Returns the text that parses to `self`, for a file that only its owner can read.
    pub fn expose_secrets(&self) -> String {
        match self {
            Self::Http(url) if self.has_secrets() => url.expose_secrets().to_owned(),
            _ => self.to_string(),
        }
    }
}

/// Reads an `http://` or `https://` URL, a `file://` URL or a path.
impl FromStr for SourceLocation {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let text = text.trim();
        let first_component = text.split('/').next().unwrap_or_default();
        match text.split_once("://") {
            Some((scheme, path)) if scheme.eq_ignore_ascii_case("file") => {
                Ok(Self::Directory(path.into()))
            }
            Some(_) => Ok(Self::Http(text.parse::<HttpUrl>()?.without_final_slash())),
            None if text.is_empty()
                || first_component.contains([':', '@'])
                || (text.contains('?') && !text.starts_with(['.', '/', '~'])) =>
            {
                Err(UrlError::new(
                    text,
                    "expected http:// or https:// before a host, or ./ before a directory",
                ))
            }
            None => parse_path(text)
                .map(Self::Directory)
                .map_err(|cause| UrlError::new(text, cause)),
        }
    }
}

impl TryFrom<String> for SourceLocation {
    type Error = UrlError;

    fn try_from(text: String) -> Result<Self, UrlError> {
        text.parse()
    }
}

impl Serialize for SourceLocation {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl fmt::Display for SourceLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Http(url) => url.fmt(formatter),
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Invalid(error) => error.fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_without_a_scheme_is_not_a_directory() {
        for text in [
            "host:7600",
            "[::1]:7600/a",
            "http:/host",
            "s3://bucket",
            "token@host/a",
            "host/a?signature=1",
            " ",
        ] {
            assert!(text.parse::<SourceLocation>().is_err(), "{text}");
        }
        for text in ["./host:7600", "mirror", "/srv/a:b"] {
            assert_eq!(text.parse(), Ok(SourceLocation::Directory(text.into())));
        }
    }

    #[test]
    fn spellings_of_one_url_are_equal() {
        let location = SourceLocation::parse("HTTP://Host:80/a/");
        assert_eq!(location, SourceLocation::parse("http://host/a"));
        assert_eq!(location.expose_secrets(), "http://host/a");
    }
}
