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
    /// The same for those that only earlier charters list. They may hold the only copies of a blob.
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
        Self {
            list_sequence: (history.iter().rev())
                .take_while(|charter| charter.services.mirror_urls == *urls)
                .last()
                .map_or(charter.sequence, |charter| charter.sequence),
            former_urls: (history
                .iter()
                .rev()
                .flat_map(|charter| &charter.services.mirror_urls))
            .filter(|url| !is_own(url) && seen_urls.insert(url))
            .take(MAX_FORMER_MIRROR_COUNT)
            .map(|url| overrides.resolve_url(url))
            .collect(),
            own_index: urls.iter().position(is_own),
            peer_urls: (urls.iter().filter(|url| !is_own(url)))
                .map(|url| overrides.resolve_url(url))
                .collect(),
            charter,
        }
    }

    /// Returns the position of this mirror in the placement order of `id`, if the charter lists it.
    pub(crate) fn find_rank(&self, id: BlobId) -> Option<usize> {
        let own_index = self.own_index?;
        (rank_mirrors(id, &self.charter.services.mirror_urls).iter())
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
        let get_url = |index: usize| {
            let follows_own = self.own_index.is_some_and(|own_index| own_index < index);
            self.peer_urls[index - usize::from(follows_own)].clone()
        };
        (rank_mirrors(id, &self.charter.services.mirror_urls).into_iter())
            .take(COPY_COUNT)
            .filter(|&index| Some(index) != self.own_index)
            .map(get_url)
            .collect()
    }

    /// Whether this mirror is one of those that hold `id` once the log refers to it.
    pub(crate) fn is_holder(&self, id: BlobId) -> bool {
        let urls = &self.charter.services.mirror_urls;
        urls.len() <= COPY_COUNT
            || (self.own_index)
                .is_none_or(|index| rank_mirrors(id, urls)[..COPY_COUNT].contains(&index))
    }
}
