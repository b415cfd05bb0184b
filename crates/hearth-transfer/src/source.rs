//! Where blobs come from, and which mirrors should hold each one.

use hearth_core::{BlobId, Charter};
use hearth_io::SourceLocation;

/// How many mirrors hold each blob.
pub const COPY_COUNT: usize = 3;

/// Decides when a source is asked. Within a role, the fastest and least busy comes first.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SourceRole {
    /// A peer or a local cache: asked first, to spare the mirrors.
    Nearby,
    /// An operator's own cache. It is asked first, and no other source is asked while it fetches the
    /// blob, so that the operator's link carries one copy.
    Cache,
    /// Expected to hold every blob.
    General,
    /// A mirror of the charter. It ranks as `General` for the blobs placed on it.
    Mirror { charter_url: String },
    /// Asked only after the others: a log replica, which holds sources.
    Fallback,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Source {
    pub location: SourceLocation,
    pub role: SourceRole,
}

impl Source {
    pub fn new(location: &str, role: SourceRole) -> Self {
        let location = SourceLocation::parse(location);
        Self { location, role }
    }

    /// Creates a [`SourceRole::General`] source from a URL or a path.
    pub fn parse(location: &str) -> Self {
        Self::new(location, SourceRole::General)
    }

    /// Lists the mirrors of `charter`. `resolve_url` maps a charter URL to the one to dial.
    pub fn list_mirrors(charter: &Charter, resolve_url: impl Fn(&str) -> String) -> Vec<Self> {
        let create_source = |url: &String| {
            let charter_url = url.clone();
            Self::new(&resolve_url(url), SourceRole::Mirror { charter_url })
        };
        charter
            .services
            .mirror_urls
            .iter()
            .map(create_source)
            .collect()
    }

    /// Lists the mirrors of `charter`, and its log replicas as fallbacks.
    pub fn list_nodes(charter: &Charter, resolve_url: impl Fn(&str) -> String) -> Vec<Self> {
        let replicas = charter
            .replicas
            .iter()
            .map(|replica| Self::new(&resolve_url(&replica.url), SourceRole::Fallback));
        let mirrors = Self::list_mirrors(charter, &resolve_url);
        mirrors.into_iter().chain(replicas).collect()
    }
}

/// Returns the indexes of `charter_urls` in rendezvous order for `id`. The first [`COPY_COUNT`]
/// hold the blob, and adding or removing a mirror moves only that mirror's share. A repeated URL, which
/// 4ae497b admitted, has only its first index.
pub fn rank_mirrors(id: BlobId, charter_urls: &[impl AsRef<str>]) -> Vec<usize> {
    let mut indexes: Vec<usize> = (0..charter_urls.len()).collect();
    indexes.sort_by_cached_key(|&index| {
        *blake3::keyed_hash(&id.0, charter_urls[index].as_ref().as_bytes()).as_bytes()
    });
    indexes.dedup_by_key(|index| charter_urls[*index].as_ref());
    indexes
}
