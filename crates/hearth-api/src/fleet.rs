//! The versions of a network's nodes, and the version of the rules that they allow.

use std::time::Duration;

use futures::future::join_all;
use hearth_core::{Charter, KeyIndex, OperatorId};
use hearth_io::version::{NodeVersion, VERSION_PATH};
use hearth_io::wire::fetch_bytes;
use hearth_io::{HttpClient, RequestError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::UrlOverrides;

/// `GET`, on a scheduler: a JSON list of the [`BuilderVersion`] of each machine that polls it.
pub const BUILDER_VERSIONS_PATH: &str = "/v1/builder-versions";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_VERSION_BYTES: usize = 4 << 10;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BuilderVersion {
    pub key: KeyIndex,
    pub operator: OperatorId,
    /// `None` for release 0.1.0.
    pub version: Option<NodeVersion>,
}

/// A replica, a scheduler or a mirror of the charter.
#[derive(Debug, Clone, Serialize)]
pub struct ListedNode {
    pub role: &'static str,
    pub url: String,
    /// Exactly one of this and `error` is present.
    pub version: Option<NodeVersion>,
    pub error: Option<String>,
}

impl ListedNode {
    /// A node that does not answer may restart with any binary, so it counts as 0.
    pub fn get_max_rules_version(&self) -> u32 {
        let version = self.version.as_ref();
        version.map_or(0, |version| version.max_rules_version)
    }
}

/// Requests the JSON at `url` once.
pub async fn fetch_json<T: DeserializeOwned>(
    http: &HttpClient,
    url: String,
    max_bytes: usize,
) -> Result<T, RequestError> {
    let bytes = fetch_bytes(http.get(url).timeout(REQUEST_TIMEOUT), max_bytes).await?;
    serde_json::from_slice(&bytes).map_err(|error| RequestError::Malformed(error.into()))
}

fn describe_version_error(error: &RequestError) -> String {
    if error.get_status() == Some(reqwest::StatusCode::NOT_FOUND) {
        format!("no {VERSION_PATH}: release 0.1.0, or a proxy that does not pass it")
    } else {
        error.to_string()
    }
}

/// Asks every replica, scheduler and mirror of `charter` for its version.
pub async fn fetch_listed_nodes(
    http: &HttpClient,
    charter: &Charter,
    overrides: &UrlOverrides,
) -> Vec<ListedNode> {
    let services = &charter.services;
    let replicas = charter.replicas.iter().map(|node| ("replica", &node.url));
    let schedulers = services
        .schedulers
        .iter()
        .map(|node| ("scheduler", &node.url));
    let mirrors = services.mirror_urls.iter().map(|url| ("mirror", url));
    let mut requests = Vec::new();
    for (role, url) in replicas.chain(schedulers).chain(mirrors) {
        requests.push(async move {
            let version_url = overrides.resolve_url(url) + VERSION_PATH;
            let result = fetch_json(http, version_url, MAX_VERSION_BYTES).await;
            ListedNode {
                role,
                url: url.clone(),
                error: result.as_ref().err().map(describe_version_error),
                version: result.ok(),
            }
        });
    }
    join_all(requests).await
}

/// Returns the highest version of the rules, from `active_version` to `max_version`, that all `nodes`
/// implement. Below `max_version`, it also describes each node that prevents the next one.
pub fn select_rules_version(
    nodes: &[ListedNode],
    active_version: u32,
    max_version: u32,
) -> (u32, Vec<String>) {
    let versions = nodes.iter().map(ListedNode::get_max_rules_version);
    let selected = versions.fold(max_version, u32::min).max(active_version);
    let describe_node = |node: &ListedNode| match &node.error {
        Some(error) => format!("{} {} reports no version: {error}", node.role, node.url),
        None => format!(
            "{} {} implements up to version {}",
            node.role,
            node.url,
            node.get_max_rules_version()
        ),
    };
    let blockers = nodes
        .iter()
        .filter(|node| selected < max_version && node.get_max_rules_version() <= selected);
    (selected, blockers.map(describe_node).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `None` is a node that does not answer. Node `index` has the URL `index`.
    fn select_version(versions: &[Option<u32>], max_version: u32) -> (u32, Vec<String>) {
        let create_node = |(index, version): (usize, &Option<u32>)| ListedNode {
            role: "mirror",
            url: index.to_string(),
            version: version.map(|max_rules_version| NodeVersion {
                release: String::new(),
                max_rules_version,
            }),
            error: version.is_none().then(|| "timed out".to_owned()),
        };
        let nodes = Vec::from_iter(versions.iter().enumerate().map(create_node));
        select_rules_version(&nodes, 4, max_version)
    }

    #[test]
    fn rules_start_only_when_every_node_implements_them() {
        let choices = [None, Some(3), Some(4), Some(5), Some(6), Some(7)];
        for first in choices {
            for second in choices {
                for max_version in 4..=6 {
                    let versions = [first, second];
                    let is_implemented =
                        |version: &u32| versions.iter().all(|each| *each >= Some(*version));
                    let expected = (5..=max_version).rfind(is_implemented).unwrap_or(4);
                    let (selected, blockers) = select_version(&versions, max_version);
                    assert_eq!(selected, expected, "{versions:?} {max_version}");
                    assert_eq!(blockers.is_empty(), selected == max_version);
                }
            }
        }
    }

    #[test]
    fn only_the_nodes_that_lack_the_next_rules_are_named() {
        let (_, blockers) = select_version(&[Some(5), Some(4), Some(6), None], 6);
        let expected = [
            "mirror 1 implements up to version 4",
            "mirror 3 reports no version: timed out",
        ];
        assert_eq!(blockers, expected);
    }
}
