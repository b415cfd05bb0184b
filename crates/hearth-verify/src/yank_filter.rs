//! Restricts the yanks in a confirmation to those that concern the client and that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Advisory, PackageName, hash_in_domain};

use crate::ConfirmationRequest;

/// The maximum length of [`YankFilter::fingerprints`].
pub const MAX_FILTER_PACKAGE_COUNT: usize = 1 << 18;
/// Precedes a filter in a request's body. No [`ConfirmationRequest`] starts with it, since byte 16 is
/// the tag of an `Option` there. So a replica that knows no filter answers 400.
const FILTER_PREFIX: &[u8; 17] = b"hearth-yank-scope";

/// A collision only makes a replica list another package's yanks too.
pub(crate) fn compute_package_fingerprint(name: &PackageName) -> u32 {
    u32::from_le_bytes(hash_in_domain("package-fingerprint", name).as_chunks().0[0])
}

pub(crate) fn compute_yank_digest<'a>(leaf_indexes: impl Iterator<Item = &'a u64>) -> [u8; 32] {
    hash_in_domain("yank-indexes", &Vec::from_iter(leaf_indexes))
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct YankFilter {
    /// The fingerprints of the selected packages. `None` selects the whole channel.
    pub fingerprints: Option<BTreeSet<u32>>,
    /// The size of the checkpoint under which the client knows `known_count` selected yanks.
    pub known_size: u64,
    pub known_count: u32,
    /// A hash of the leaf indexes of those yanks. A replica that has exactly the same omits them.
    pub known_digest: [u8; 32],
    /// A replica that would list more yanks refuses the request.
    pub max_listed_count: u32,
}

impl YankFilter {
    pub fn encode_request(&self, request: &ConfirmationRequest) -> Vec<u8> {
        borsh::to_vec(&(FILTER_PREFIX, self, request)).expect("no collection has 2^32 elements")
    }

    /// The [`crate::Confirmation::request_hash`] of a response, which signs `omits_known` with it.
    pub fn compute_request_hash(
        &self,
        request: &ConfirmationRequest,
        omits_known: bool,
    ) -> [u8; 32] {
        hash_in_domain(
            "filtered-confirmation-request",
            &(omits_known, self, request),
        )
    }
}

/// Decodes the body of a request with or without a filter.
pub fn decode_confirmation_request(
    body: &[u8],
) -> io::Result<(Option<YankFilter>, ConfirmationRequest)> {
    match body.strip_prefix(FILTER_PREFIX) {
        Some(body) => borsh::from_slice(body).map(|(filter, request)| (Some(filter), request)),
        None => Ok((None, borsh::from_slice(body)?)),
    }
}

/// A channel's current yanks, by the fingerprint of their package and their leaf index.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct YankIndex(BTreeMap<(u32, u64), Arc<Advisory>>);

/// The yanks that a confirmation lists.
pub struct YankSelection {
    pub yanks: BTreeMap<u64, PackageName>,
    /// Whether the yanks below [`YankFilter::known_size`] equal the client's, and are left out.
    pub omits_known: bool,
}

impl YankIndex {
    pub fn insert_yank(&mut self, leaf_index: u64, yank: Advisory) {
        let key = (compute_package_fingerprint(&yank.package), leaf_index);
        self.0.insert(key, Arc::new(yank));
    }

    pub fn remove_yank(&mut self, leaf_index: u64, package: &PackageName) {
        self.0
            .remove(&(compute_package_fingerprint(package), leaf_index));
    }

    /// Returns each yank with its leaf index. Those of one package are in log order.
    pub fn list_yanks(&self) -> impl Iterator<Item = (u64, &Arc<Advisory>)> {
        self.0.iter().map(|((_, index), yank)| (*index, yank))
    }

    /// Returns `None` if the selection would exceed [`YankFilter::max_listed_count`].
    pub fn select_yanks(&self, filter: &YankFilter) -> Option<YankSelection> {
        let ranges = match &filter.fingerprints {
            Some(fingerprints) => Vec::from_iter(fingerprints.iter().map(|each| (*each, *each))),
            None => vec![(0, u32::MAX)],
        };
        let max_count = filter.known_count as usize + filter.max_listed_count as usize;
        let mut yanks: BTreeMap<_, _> = ranges
            .into_iter()
            .flat_map(|(first, last)| self.0.range((first, 0)..=(last, u64::MAX)))
            .take(max_count + 1)
            .map(|((_, index), yank)| (*index, &yank.package))
            .collect();
        if yanks.len() > max_count {
            return None;
        }
        let known_indexes = yanks.range(..filter.known_size).map(|(index, _)| index);
        let omits_known = compute_yank_digest(known_indexes) == filter.known_digest;
        if omits_known {
            yanks = yanks.split_off(&filter.known_size);
        }
        (yanks.len() <= filter.max_listed_count as usize).then(|| YankSelection {
            yanks: yanks
                .into_iter()
                .map(|(index, name)| (index, name.clone()))
                .collect(),
            omits_known,
        })
    }
}
