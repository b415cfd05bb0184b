//! The URL type for everything that a user configures.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use url::{Position, Url};

/// Stands for a secret in a message.
pub(crate) const PLACEHOLDER: &str = "***";

/// An `http://` or `https://` URL, which may have credentials and a query.
///
/// `Display` and `Debug` show neither, because a query may be a bucket's signature. `Serialize`
/// omits the credentials and keeps the query, which may select the resource.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct HttpUrl(Url);

/// Its message has no credentials and no query.
#[derive(Debug, Clone, PartialEq, Eq, Hash, thiserror::Error)]
#[error("invalid URL {redacted_text:?}: {cause}")]
pub struct UrlError {
    redacted_text: String,
    cause: String,
}

impl UrlError {
    pub(crate) fn new(text: &str, cause: impl fmt::Display) -> Self {
        Self {
            redacted_text: redact_text(text),
            cause: cause.to_string(),
        }
    }
}

/// Replaces whatever may be the credentials or the query of the unparsed URL `text`.
fn redact_text(text: &str) -> String {
    // An unescaped password may contain any delimiter.
    let text = match text.rsplit_once('@') {
        Some((_, rest)) => format!("{PLACEHOLDER}@{rest}"),
        None => text.to_owned(),
    };
    // That `@` may have been in the query.
    match text.split_once(['?', '&']) {
        Some((start, _)) => format!("{start}?{PLACEHOLDER}"),
        None => text,
    }
}

/// Whether `text` may be `http://user:12/34@host`, which `url` has as a host, a port and a path.
fn may_have_unescaped_password(text: &str, url: &Url) -> bool {
    let rest = text.split_once("://").map_or(text, |(_, rest)| rest);
    let (authority, path) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
    // npm's scopes and Go's proxies start a component with `@`.
    url.domain().is_some_and(|domain| domain != "localhost")
        && authority.contains(':')
        && !authority.contains('@')
        && path.replace("/@", "").contains('@')
}

impl HttpUrl {
    /// Returns the URL of `path` below this one. `path` is percent-encoded, and may start with a
    /// slash and end in a query, which then precedes the query of `self`.
    #[must_use]
    pub fn join(&self, path: &str) -> Self {
        let (path, query) = match path.split_once('?') {
            Some((path, query)) => (path, Some(query)),
            None => (path, None),
        };
        let mut url = self.0.clone();
        let directory = self.0.path().trim_end_matches('/');
        url.set_path(&format!("{directory}/{}", path.trim_start_matches('/')));
        let queries = Vec::from_iter(query.into_iter().chain(self.0.query()));
        url.set_query((!queries.is_empty()).then(|| queries.join("&")).as_deref());
        Self(url)
    }

    /// Returns the percent-encoded path, which starts with a slash.
    pub fn get_path(&self) -> &str {
        self.0.path()
    }

    /// Replaces the path, and keeps the credentials and the query.
    #[must_use]
    pub fn with_path(&self, path: &str) -> Self {
        let mut url = self.0.clone();
        url.set_path(path);
        Self(url)
    }

    /// Returns the canonical form of a base URL.
    #[must_use]
    pub fn without_final_slash(&self) -> Self {
        self.with_path(self.get_path().trim_end_matches('/'))
    }

    pub(crate) fn get_origin(&self) -> url::Origin {
        self.0.origin()
    }

    pub fn get_host(&self) -> &str {
        &self.0[Position::BeforeHost..Position::AfterHost]
    }

    pub fn has_credentials(&self) -> bool {
        !self.0.username().is_empty() || self.0.password().is_some()
    }

    pub fn has_query(&self) -> bool {
        self.0.query().is_some()
    }

    /// Returns the URL with its query and without its credentials, for a shared file.
    pub fn to_public_string(&self) -> String {
        let rest = &self.0[Position::BeforeHost..];
        format!("{}://{rest}", self.0.scheme())
    }

    /// Returns the whole URL, for a request or for a file that only its owner can read.
    pub fn expose_secrets(&self) -> &str {
        self.0.as_str()
    }
}

impl FromStr for HttpUrl {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let text = text.trim();
        let is_http = |(scheme, _): (&str, &str)| {
            scheme.eq_ignore_ascii_case("http") || scheme.eq_ignore_ascii_case("https")
        };
        if !text.split_once("://").is_some_and(is_http) {
            return Err(UrlError::new(text, "expected http:// or https://"));
        }
        match Url::parse(text) {
            Ok(url) if may_have_unescaped_password(text, &url) => Err(UrlError::new(
                text,
                "percent-encode any /, ? or # in the password, or write an @ after the port as %40",
            )),
            Ok(url) => Ok(Self(url)),
            Err(error) if text.contains('@') => Err(UrlError::new(
                text,
                format!("{error}; percent-encode any /, ? or # in the password"),
            )),
            Err(error) => Err(UrlError::new(text, error)),
        }
    }
}

impl TryFrom<String> for HttpUrl {
    type Error = UrlError;

    fn try_from(text: String) -> Result<Self, UrlError> {
        text.parse()
    }
}

impl Serialize for HttpUrl {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_public_string())
    }
}

impl fmt::Display for HttpUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let authority = &self.0[Position::BeforeHost..Position::AfterPort];
        write!(formatter, "{}://{authority}", self.0.scheme())?;
        if self.get_path() != "/" {
            formatter.write_str(self.get_path())?;
        }
        if self.has_query() {
            write!(formatter, "?{PLACEHOLDER}")?;
        }
        Ok(())
    }
}

impl fmt::Debug for HttpUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Removes the credentials and the query from `url`.
pub(crate) fn redact_url(url: &mut Url) {
    // Both fail only for a URL that cannot have credentials.
    let _ = url.set_username("");
    let _ = url.set_password(None);
    url.set_query(url.query().map(|_| PLACEHOLDER));
}

/// Replaces the credentials and the query of each URL in `message`, which quotes text that was not parsed.
pub fn redact_credentials(message: &str) -> String {
    let redact_word = |word: &str| {
        let Some((scheme, rest)) = word.split_once("://") else {
            return word.to_owned();
        };
        let url =
            rest.trim_end_matches(|last: char| last.is_whitespace() || "\"'`,".contains(last));
        format!("{scheme}://{}{}", redact_text(url), &rest[url.len()..])
    };
    message
        .split_inclusive(char::is_whitespace)
        .map(redact_word)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_url(text: &str) -> HttpUrl {
        text.parse().unwrap()
    }

    #[test]
    fn credentials_are_neither_printed_nor_serialized() {
        let url = parse_url(" HTTPS://reader:secret@Example.org/a?signature=1 ");
        assert_eq!(url.to_string(), "https://example.org/a?***");
        assert_eq!(format!("{url:?}"), "https://example.org/a?***");
        assert_eq!(
            toml::Value::try_from(&url).unwrap().as_str(),
            Some("https://example.org/a?signature=1")
        );
        assert_eq!(
            url.expose_secrets(),
            "https://reader:secret@example.org/a?signature=1"
        );
    }

    #[test]
    fn parse_errors_omit_secrets() {
        for text in [
            "reader:secret@example.org:7600",
            "ftp://reader:secret@example.org",
            "http://reader:secret/1@example.org",
            "http://reader:secret?1@example.org",
            "http://reader:12/secret@example.org",
            "http://reader:/secret@example.org",
            "http://example.org:port/?signature=secret",
            "http://host:port/?mail=a@example.org&signature=secret",
        ] {
            let message = text.parse::<HttpUrl>().unwrap_err().to_string();
            assert!(message.contains("example.org"), "{message}");
            assert!(!message.contains("secret"), "{message}");
        }
        assert_eq!(
            redact_credentials("string \"http://a:b/c@host/d\", expected x@y"),
            "string \"http://***@host/d\", expected x@y"
        );
        assert_eq!(
            redact_credentials("string \"http://host?signature=a\", or not?"),
            "string \"http://host?***\", or not?"
        );
    }

    #[test]
    fn at_sign_in_a_path_is_no_password() {
        for text in [
            "https://example.org/tool@1.0.tgz",
            "http://127.0.0.1:8080/tool@1.0.tgz",
            "http://example.org:8080/@scope/tool",
        ] {
            assert_eq!(parse_url(text).to_string(), text);
        }
    }

    #[test]
    fn join_keeps_the_prefix_the_query_and_the_credentials() {
        for (base, path, expected) in [
            ("http://host", "/v1/a", "http://host/v1/a"),
            ("http://host/b//", "a", "http://host/b/a"),
            ("http://u:p@host/b/?k=1", "/a", "http://u:p@host/b/a?k=1"),
            ("http://host?k=1", "/a?x,y", "http://host/a?x,y&k=1"),
        ] {
            assert_eq!(parse_url(base).join(path).expose_secrets(), expected);
        }
    }
}
