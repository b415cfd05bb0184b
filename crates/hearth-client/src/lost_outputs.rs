//! Ends the wait for an output that no rebuild restores. Mirrors keep expecting it, and only the
//! planner knows of the loss. Its report is not verified, so every source is still asked.

use std::collections::HashMap;
use std::time::Duration;

use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_core::{ActionId, BlobRef, ChannelName, Charter, PackageName};
use hearth_transfer::{FetchError, Fetcher};

use crate::{Client, ClientError};

/// The planner is asked after each such interval without progress.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Watches one download.
pub(crate) struct LossMonitor<'a> {
    pub(crate) client: &'a Client,
    pub(crate) charter: &'a Charter,
    /// The channel and the sequence of the release, if they are known.
    pub(crate) release: Option<(ChannelName, Option<u64>)>,
    pub(crate) outputs: Vec<(ActionId, BlobRef)>,
}

/// The planner's reason for each output that it reported as lost.
#[derive(Default)]
pub(crate) struct LossReasons(HashMap<BlobRef, String>);

impl LossMonitor<'_> {
    /// Runs `download`, which uses `fetcher`.
    pub(crate) async fn watch_download<T>(
        &self,
        fetcher: &Fetcher,
        download: impl Future<Output = T>,
    ) -> (T, LossReasons) {
        let mut reasons = LossReasons::default();
        let poll_planner = async {
            loop {
                let verified_bytes = fetcher.get_verified_bytes();
                tokio::time::sleep(POLL_INTERVAL).await;
                if fetcher.get_verified_bytes() == verified_bytes {
                    reasons
                        .0
                        .extend(self.fetch_reasons().await.unwrap_or_default());
                    reasons.0.keys().for_each(|blob| fetcher.mark_lost(*blob));
                }
            }
        };
        let result = tokio::select! {
            result = download => result,
            never = poll_planner => never,
        };
        (result, reasons)
    }

    async fn fetch_reasons(&self) -> Option<Vec<(BlobRef, String)>> {
        let (channel, sequence) = self
            .release
            .as_ref()
            .filter(|_| self.client.settings.use_mirrors)?;
        let query = ReleaseQuery {
            sequence: *sequence,
            ..ReleaseQuery::default()
        };
        let planner =
            StatusClient::new(self.client.http.clone(), &self.client.genesis, self.charter);
        let lost_packages = planner.fetch_planner_status(channel, &query).await?.lost;
        let find_reason = |(action, blob): &(ActionId, BlobRef)| {
            let package = lost_packages
                .iter()
                .find(|each| each.action == Some(*action))?;
            Some((*blob, package.detail.clone()?))
        };
        Some(self.outputs.iter().filter_map(find_reason).collect())
    }
}

impl LossReasons {
    /// Returns the error for the failed download of a blob that `package` needs.
    pub(crate) fn create_error(&self, package: PackageName, source: FetchError) -> ClientError {
        let blob = source.get_blob();
        match self.0.get(&blob).filter(|_| source.is_pending()).cloned() {
            Some(reason) => ClientError::LostOutput {
                package,
                blob,
                reason,
            },
            None => ClientError::Download { package, source },
        }
    }
}
