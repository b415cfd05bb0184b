//! The `url_overrides` table of a node's configuration.

use std::collections::BTreeMap;

use hearth_core::Charter;
use hearth_io::HttpUrl;
use serde::{Deserialize, Serialize};

/// Maps a URL in the charter to the URL that this node dials instead.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct UrlOverrides(pub BTreeMap<String, String>);

impl UrlOverrides {
    pub fn resolve_url(&self, charter_url: &str) -> String {
        self.0
            .get(charter_url)
            .map_or(charter_url, String::as_str)
            .to_owned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the overrides that apply to a node of `charter`.
    pub fn remove_matches(&mut self, charter: &Charter) {
        for url in list_node_urls(charter) {
            self.0.remove(url);
        }
    }
}

impl TryFrom<BTreeMap<String, String>> for UrlOverrides {
    type Error = String;

    fn try_from(table: BTreeMap<String, String>) -> Result<Self, String> {
        let mut overrides = BTreeMap::new();
        for (key, value) in table {
            // An old charter may list a URL that `parse_node_url` refuses.
            let url = key.parse::<HttpUrl>().map_err(|error| error.to_string())?;
            let key = key.trim().trim_end_matches('/').to_owned();
            if overrides.insert(key, parse_node_url(&value)?).is_some() {
                return Err(format!("duplicate key {url}"));
            }
        }
        Ok(Self(overrides))
    }
}

/// Returns `text` without a final slash. A node's URL is public, and routes are appended to it.
pub fn parse_node_url(text: &str) -> Result<String, String> {
    let url = text.parse::<HttpUrl>().map_err(|error| error.to_string())?;
    if url.has_credentials() {
        Err(format!(
            "invalid node URL {url}: expected no credentials, which belong in a netrc file"
        ))
    } else if text.contains(['?', '#']) {
        Err(format!(
            "invalid node URL {url}: expected no query and no fragment"
        ))
    } else {
        Ok(text.trim().trim_end_matches('/').to_owned())
    }
}

/// Lists the URLs of the replicas, the schedulers and the mirrors.
pub fn list_node_urls(charter: &Charter) -> impl Iterator<Item = &String> {
    let schedulers = charter.services.schedulers.iter();
    charter
        .replicas
        .iter()
        .map(|replica| &replica.url)
        .chain(schedulers.map(|scheduler| &scheduler.url))
        .chain(&charter.services.mirror_urls)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_slashes_are_ignored_and_other_near_misses_are_refused() {
        let parse_table = toml::from_str::<UrlOverrides>;
        let overrides = parse_table("'http://a:1/' = ' http://b/c/ '").unwrap();
        assert_eq!(overrides.resolve_url("http://a:1"), "http://b/c");
        for (text, expected) in [
            ("'a:1' = 'http://b'", "expected http://"),
            ("'http://a' = 'b:1'", "expected http://"),
            ("'http://a' = 'http://user:secret@b'", "netrc"),
            ("'http://a' = 'http://b?secret'", "no query"),
            (
                "'http://a' = 'http://b'\n'http://a/' = 'http://c'",
                "duplicate",
            ),
        ] {
            let error = parse_table(text).unwrap_err();
            assert!(error.message().contains(expected), "{error}");
            assert!(!error.message().contains("secret"), "{error}");
        }
    }
}
