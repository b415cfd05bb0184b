//! What a request tells a volunteer's cache besides its blobs. Caches of earlier releases ignore it.

use hearth_core::BlobRef;
use hearth_io::RequestBuilder;
use reqwest::header::{CACHE_CONTROL, HeaderMap};

use super::ReaderRole;
use crate::cache_order::PLACEMENT_HEADER;
use crate::congestion::{FILL_PRIORITY, PRIORITY_HEADER};
use crate::delta::BASE_SIZE_HEADER;
use crate::{BASE_HEADER, PlacementKey};

/// The directive of RFC 9111.
const ONLY_IF_CACHED: &str = "only-if-cached";

/// Returns the delta base that a request offers, and the placement that it shares with the target.
pub fn parse_delta_base(headers: &HeaderMap) -> Option<(BlobRef, PlacementKey)> {
    let get_text = |name: &str| headers.get(name)?.to_str().ok();
    let base = BlobRef {
        id: get_text(BASE_HEADER)?.parse().ok()?,
        size: get_text(BASE_SIZE_HEADER)?.parse().ok()?,
    };
    Some((
        base,
        PlacementKey::parse_header(get_text(PLACEMENT_HEADER)?, 0)?,
    ))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CacheRequestKind {
    /// A cache's request goes first, because many builders wait for it.
    pub role: ReaderRole,
    /// Without it, the cache declines a blob that it has not stored, even during its fill.
    pub may_fill: bool,
}

impl CacheRequestKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let has_header =
            |name: &str, expected: &str| headers.get(name).is_some_and(|value| value == expected);
        Self {
            role: if has_header(PRIORITY_HEADER, FILL_PRIORITY) {
                ReaderRole::Cache
            } else {
                ReaderRole::Builder
            },
            may_fill: !has_header(CACHE_CONTROL.as_str(), ONLY_IF_CACHED),
        }
    }

    pub(crate) fn add_headers(self, mut request: RequestBuilder) -> RequestBuilder {
        if self.role == ReaderRole::Cache {
            request = request.header(PRIORITY_HEADER, FILL_PRIORITY);
        }
        if !self.may_fill {
            request = request.header(CACHE_CONTROL, ONLY_IF_CACHED);
        }
        request
    }
}
