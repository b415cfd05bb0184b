//! Recognizes an install that has nothing to do, without the evidence for its packages.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_core::{Release, hash_in_domain};
use hearth_evidence::Recency;
use hearth_transfer::run_blocking;
use hearth_verify::{ClosurePackage, Query, ReplacementTrailer, VerifiedGraph};

use crate::{Client, ClientError, Generation, InstalledRoot, Manifest, Store};

/// Returns `unchanged_recency` if `graph` leaves a package of `manifest` as it is, because that
/// answer claims that no newer release exists. Any other graph needs a brief request to the log,
/// because a source can omit a yank or a release under a current checkpoint.
pub(crate) fn select_recency(
    graph: &VerifiedGraph,
    manifest: &Manifest,
    unchanged_recency: Recency,
) -> Recency {
    let is_any_unchanged = graph.roots.iter().any(|name| {
        let closure_id = graph.get_output(name).and_then(|output| output.closure_id);
        manifest
            .roots
            .get(name)
            .is_some_and(|root| Some(root.closure_id) == closure_id || root.replacement.is_some())
    });
    if is_any_unchanged {
        unchanged_recency
    } else {
        Recency::PreferConfirmed
    }
}

impl Client {
    /// Returns the release and the closure if `current` satisfies `query` already, which takes the
    /// evidence for the release but none for its packages.
    pub(crate) async fn confirm_installed(
        &self,
        query: &Query,
        current: &Arc<Generation>,
        unchanged_recency: Recency,
    ) -> Result<Option<(VerifiedGraph, Vec<ClosurePackage>)>, ClientError> {
        let known_sequence = self
            .read_state()?
            .verified
            .release_sequences
            .get(&query.channel)
            .copied();
        let sequence = query.release_sequence.or(known_sequence);
        let policy_id = self.compute_policy_id();
        let is_current = |root: &InstalledRoot| {
            root.channel == query.channel
                && Some(root.release_sequence) == sequence
                && root.is_valid_under(&policy_id)
                // Its rebuild may have been accepted since, or its check yanked.
                && root.replacement.is_none()
        };
        let is_installed = |name| current.manifest.roots.get(name).is_some_and(is_current);
        if !query.roots.iter().all(is_installed) || current.manifest.has_orphaned_sibling() {
            return Ok(None);
        }
        let roots = query.roots.clone();
        let store = Store::new(&self.directories.data);
        let current = current.clone();
        let list_stored_closure = run_blocking(move || {
            let is_stored = current
                .manifest
                .list_trees()
                .all(|(id, _)| store.contains(id));
            is_stored.then(|| current.manifest.to_closure(&roots))
        });
        let head_query = Query {
            roots: BTreeSet::new(),
            ..query.clone()
        };
        let get_recency = |head: &VerifiedGraph| {
            if Some(head.release.sequence) == sequence {
                unchanged_recency
            } else {
                Recency::Current
            }
        };
        let fetch_head = self.fetch_graph_with_preview(head_query, get_recency, |_, _| {});
        let (head, closure) = tokio::join!(fetch_head, list_stored_closure);
        let head = Some(head?).filter(|head| {
            Some(head.release.sequence) == sequence
                && !self.replaces_accepted_packages(&head.release)
        });
        Ok(head.zip(closure))
    }

    /// Whether a package that `release` accepts may be installed with other libraries.
    pub(crate) fn replaces_accepted_packages(&self, release: &Release) -> bool {
        let trailer = ReplacementTrailer::from_release(release);
        self.get_policy().allows_replacements
            && matches!(trailer, Some(ReplacementTrailer::Check { .. }))
    }

    /// Identifies the network and the policy under which this client accepts a package.
    pub(crate) fn compute_policy_id(&self) -> String {
        let hash = hash_in_domain(
            "installed-under",
            &(
                self.genesis.compute_network_id(),
                self.get_policy().compute_hash(),
            ),
        );
        hex::encode(hash)
    }
}
