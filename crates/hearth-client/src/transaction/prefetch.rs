//! Downloads a closure while its evidence is verified.

use std::sync::OnceLock;

use hearth_core::{BlobRef, Charter};
use hearth_evidence::Preview;
use hearth_io::CancellationToken;
use hearth_verify::{ClosurePackage, Query, VerifiedGraph};

use super::Transaction;
use crate::ClientError;
use crate::local_build::is_variant;
use crate::unchanged::select_recency;

/// The download of a closure that started before its signatures were checked.
pub(super) struct Prefetch {
    pub(super) closure: Vec<ClosurePackage>,
    pub(super) result: Result<Vec<BlobRef>, ClientError>,
}

impl Transaction<'_> {
    /// Verifies `query` while it stages the closure that the first source claims. That download ends
    /// if the verified graph has another closure, or may be refused.
    pub(super) async fn fetch_graph(
        &mut self,
        query: Query,
    ) -> Result<(VerifiedGraph, Option<Prefetch>), ClientError> {
        let (sender, mut previews) = tokio::sync::mpsc::channel::<(Preview, Charter)>(1);
        let on_preview =
            move |preview, charter: &Charter| drop(sender.try_send((preview, charter.clone())));
        let manifest = &self.profile.current.manifest;
        let recency = self.get_unchanged_recency();
        let get_recency = |graph: &VerifiedGraph| select_recency(graph, manifest, recency);
        self.downloader.release = Some((query.channel.clone(), query.release_sequence));
        self.downloader.start_peer_search();
        let cancellation = self.downloader.cancellation.clone();
        let previewed = OnceLock::new();
        let verified = OnceLock::<VerifiedGraph>::new();
        let cancel_if_unused = || {
            if let (Some((closure, charter)), Some(graph)) = (previewed.get(), verified.get())
                && (graph.to_closure().as_ref() != Ok(closure)
                    || graph.charter != *charter
                    || graph.release.sequence < self.locked_sequence
                    || self.client.replaces_accepted_packages(&graph.release)
                    || may_be_refused(graph))
            {
                cancellation.cancel();
            }
        };
        let verify = async {
            let result = self
                .client
                .fetch_graph_with_preview(query, get_recency, on_preview)
                .await;
            let graph = result.inspect_err(|_| cancellation.cancel())?;
            verified.get_or_init(|| graph);
            cancel_if_unused();
            Ok::<_, ClientError>(())
        };
        let prefetch = async {
            let (preview, charter) = previews.recv().await?;
            self.downloader.slow_sources = preview.slow_sources;
            // The variants are not selected yet, and the user decides about such a download together
            // with the local builds.
            if preview.closure.iter().any(is_variant) {
                return None;
            }
            let (closure, charter) = previewed.get_or_init(|| (preview.closure, charter));
            cancel_if_unused();
            Some(
                self.downloader
                    .stage_closure(closure, charter, self.reporter)
                    .await,
            )
        };
        let (verification, download) = tokio::join!(verify, prefetch);
        self.downloader.cancellation = CancellationToken::new();
        verification?;
        let prefetch = previewed
            .into_inner()
            .zip(download)
            .filter(|_| !cancellation.is_cancelled())
            .map(|((closure, _), result)| Prefetch { closure, result });
        Ok((
            verified.into_inner().expect("the verification succeeded"),
            prefetch,
        ))
    }
}

fn may_be_refused(graph: &VerifiedGraph) -> bool {
    graph.newer_sequence.is_some() || !graph.unseen_yanks.is_empty() || !graph.advisories.is_empty()
}
