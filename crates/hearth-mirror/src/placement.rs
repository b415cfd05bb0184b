//! Which blobs this mirror holds under the current charter, and who its peers are.

use hearth_api::UrlOverrides;
use hearth_core::{BlobId, Charter};
use hearth_transfer::{COPY_COUNT, rank_mirrors};

pub(crate) struct Placement {
    pub(crate) charter: Charter,
    /// This mirror's index in the charter.
    pub(crate) own_index: Option<usize>,
    /// The URLs at which the other mirrors are dialed.
    pub(crate) peer_urls: Vec<String>,
}

impl Placement {
    pub(crate) fn new(charter: Charter, own_url: Option<&str>, overrides: &UrlOverrides) -> Self {
        let own_url = own_url.map(|url| url.trim().trim_end_matches('/'));
        let urls = &charter.services.mirror_urls;
        let is_own = |url: &String| Some(url.as_str()) == own_url;
        Self {
            own_index: urls.iter().position(is_own),
            peer_urls: (urls.iter().filter(|url| !is_own(url)))
                .map(|url| overrides.resolve_url(url))
                .collect(),
            charter,
        }
    }

    /// Whether this mirror is one of those that hold `id` once the log refers to it.
    pub(crate) fn is_holder(&self, id: BlobId) -> bool {
        let urls = &self.charter.services.mirror_urls;
        urls.len() <= COPY_COUNT
            || (self.own_index)
                .is_none_or(|index| rank_mirrors(id, urls)[..COPY_COUNT].contains(&index))
    }
}
