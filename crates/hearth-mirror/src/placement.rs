//! Which blobs this mirror holds under the current charter, and who its peers are.

use std::collections::HashSet;

use hearth_api::UrlOverrides;
use hearth_core::{BlobId, Charter};
use hearth_transfer::{COPY_COUNT, rank_mirrors};

/// Only the most recently removed mirrors are asked.
const MAX_FORMER_MIRROR_COUNT: usize = 64;
/// Eviction leaves this many copies of a command's output, so that one damaged file loses nothing.
pub(crate) const MIN_COPY_COUNT: usize = 2;

pub(crate) struct Placement {
    pub(crate) charter: Charter,
    /// This mirror's index in the charter.
    pub(crate) own_index: Option<usize>,
    /// The URLs at which the other mirrors are dialed.
    pub(crate) peer_urls: Vec<String>,
    /// The first index in the charter of each of `peer_urls`.
    peer_indexes: Vec<usize>,
    /// As `peer_urls`, for those that only earlier charters list. They may hold the only copies of a blob.
    pub(crate) former_urls: Vec<String>,
    /// The sequence of the charter that last changed the list of mirrors.
    pub(crate) list_sequence: u32,
}

impl Placement {
    /// `history` has the charters up to `charter`, the oldest first.
    pub(crate) fn new(
        charter: Charter,
        history: &[&Charter],
        own_url: Option<&str>,
        overrides: &UrlOverrides,
    ) -> Self {
        let own_url = own_url.map(|url| url.trim().trim_end_matches('/'));
        let urls = &charter.services.mirror_urls;
        let is_own = |url: &String| Some(url.as_str()) == own_url;
        let mut seen_urls = HashSet::<_>::from_iter(urls);
        // 4ae497b admitted repeated URLs.
        let is_peer =
            |&index: &usize| !is_own(&urls[index]) && !urls[..index].contains(&urls[index]);
        let peer_indexes = Vec::from_iter((0..urls.len()).filter(is_peer));
        Self {
            list_sequence: history
                .iter()
                .rev()
                .take_while(|charter| charter.services.mirror_urls == *urls)
                .last()
                .map_or(charter.sequence, |charter| charter.sequence),
            former_urls: history
                .iter()
                .rev()
                .flat_map(|charter| &charter.services.mirror_urls)
                .filter(|url| !is_own(url) && seen_urls.insert(url))
                .take(MAX_FORMER_MIRROR_COUNT)
                .map(|url| overrides.resolve_url(url))
                .collect(),
            own_index: urls.iter().position(is_own),
            peer_urls: peer_indexes
                .iter()
                .map(|&index| overrides.resolve_url(&urls[index]))
                .collect(),
            peer_indexes,
            charter,
        }
    }

    pub(crate) fn find_peer_index(&self, url: &str) -> Option<usize> {
        self.peer_urls.iter().position(|peer_url| peer_url == url)
    }

    /// Returns the position of this mirror in the placement order of `id`, if the charter lists it.
    pub(crate) fn find_rank(&self, id: BlobId) -> Option<usize> {
        let own_index = self.own_index?;
        rank_mirrors(id, &self.charter.services.mirror_urls)
            .iter()
            .position(|&index| index == own_index)
    }

    pub(crate) fn is_primary(&self, id: BlobId) -> bool {
        self.find_rank(id) == Some(0)
    }

    /// As [`Self::is_holder`], but false for a mirror that the charter does not list.
    pub(crate) fn is_listed_holder(&self, id: BlobId) -> bool {
        self.own_index.is_some() && self.is_holder(id)
    }

    /// Returns the URLs at which the other holders of `id` are dialed.
    pub(crate) fn list_holder_urls(&self, id: BlobId) -> Vec<String> {
        let find_url = |index| {
            let position = self.peer_indexes.binary_search(&index).ok()?;
            Some(self.peer_urls[position].clone())
        };
        rank_mirrors(id, &self.charter.services.mirror_urls)
            .into_iter()
            .take(COPY_COUNT)
            .filter_map(find_url)
            .collect()
    }

    /// Whether this mirror is one of those that hold `id` once the log refers to it.
    pub(crate) fn is_holder(&self, id: BlobId) -> bool {
        let urls = &self.charter.services.mirror_urls;
        urls.len() <= COPY_COUNT
            || self.own_index.is_none_or(|index| {
                rank_mirrors(id, urls)
                    .iter()
                    .take(COPY_COUNT)
                    .any(|&each| each == index)
            })
    }
}

#[cfg(test)]
mod tests {
    use hearth_evidence::fixture::TestLog;

    use super::*;

    /// 4ae497b admitted charters with repeated URLs.
    #[test]
    fn a_repeated_url_counts_as_one_mirror() {
        let genesis = TestLog::with_genesis(3, |_| ()).genesis;
        for (repeated, distinct) in [("abca", "abc"), ("aabb", "ab"), ("abbcdea", "abcde")] {
            for own_url in ["a", "b", "c"] {
                let [actual, expected] = [repeated, distinct].map(|names| {
                    let mut charter = genesis.clone();
                    charter.services.mirror_urls = names.chars().map(String::from).collect();
                    Placement::new(charter, &[], Some(own_url), &UrlOverrides::default())
                });
                for id in (0..50).map(|byte| BlobId([byte; 32])) {
                    assert_eq!(actual.list_holder_urls(id), expected.list_holder_urls(id));
                    assert_eq!(actual.is_holder(id), expected.is_holder(id));
                    assert_eq!(actual.find_rank(id), expected.find_rank(id));
                }
                assert_eq!(actual.peer_urls, expected.peer_urls);
            }
        }
    }
}
