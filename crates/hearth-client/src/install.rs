//! Installs and upgrades: which release each requested package comes from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{ChannelName, PackageName};
use hearth_fetch::run_blocking;
use hearth_verify::Query;

use crate::store::StoreWriter;
use crate::transaction::{Operation, Transaction};
use crate::{Client, ClientError, InstallReport, Manifest, ProfileName};

/// Receives the progress of an operation. `()` ignores it.
pub trait Reporter: Send + Sync {
    /// Another process is changing the store, and this one waits for it.
    fn report_lock_wait(&self) {}
    /// Both sizes are of uncompressed archives.
    fn report_download(&self, _verified_bytes: u64, _total_bytes: u64) {}
}

impl Reporter for () {}

#[derive(Debug, Clone, Default)]
pub struct InstallOptions {
    pub packages: BTreeSet<PackageName>,
    pub profile: ProfileName,
    /// `None` means the channel of the settings or, in an upgrade, that of each package.
    pub channel: Option<ChannelName>,
    /// `None` means the latest release, which is never older than one that the client has seen.
    pub release_sequence: Option<u64>,
}

impl InstallOptions {
    pub fn new(packages: impl IntoIterator<Item = PackageName>) -> Self {
        Self {
            packages: packages.into_iter().collect(),
            ..Self::default()
        }
    }
}

impl Client {
    /// Adds `options.packages` to a profile, or moves them to the selected release. Other packages
    /// of the profile keep their closures. Either all of them are installed or none is.
    pub async fn install(
        &self,
        options: &InstallOptions,
        reporter: Arc<dyn Reporter>,
    ) -> Result<InstallReport, ClientError> {
        self.change_profile(options, Operation::Install, reporter)
            .await
    }

    /// Like [`Self::install`] for packages that are installed. An empty set means all of them. Those
    /// that cannot be upgraded keep their closures, and the report lists them as skipped.
    pub async fn upgrade(
        &self,
        options: &InstallOptions,
        reporter: Arc<dyn Reporter>,
    ) -> Result<InstallReport, ClientError> {
        self.change_profile(options, Operation::Upgrade, reporter)
            .await
    }

    async fn change_profile(
        &self,
        options: &InstallOptions,
        operation: Operation,
        reporter: Arc<dyn Reporter>,
    ) -> Result<InstallReport, ClientError> {
        let profile = self
            .lock_profile(&options.profile, reporter.clone())
            .await?;
        let mut transaction = Transaction::new(self, &profile, operation, &*reporter);
        for query in self.plan_queries(options, operation, &profile.current.manifest)? {
            if let Err(error) = transaction.add_query(query).await {
                return Err(release_disk_space(profile.writer.clone(), error).await);
            }
        }
        transaction.commit().await
    }

    /// Returns one query for each release that a requested package is to come from.
    fn plan_queries(
        &self,
        options: &InstallOptions,
        operation: Operation,
        manifest: &Manifest,
    ) -> Result<Vec<Query>, ClientError> {
        let is_upgrade = operation == Operation::Upgrade;
        let keeps_pins =
            is_upgrade || (options.channel.is_none() && options.release_sequence.is_none());
        let mut names = options.packages.clone();
        if is_upgrade && names.is_empty() {
            names.extend(manifest.roots.keys().cloned());
        }
        let mut names_by_release: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for name in names {
            let select_release = |default| {
                (
                    options.channel.as_ref().unwrap_or(default),
                    options.release_sequence,
                )
            };
            let release = match manifest.roots.get(&name) {
                Some(root) if root.is_pinned && keeps_pins => {
                    (&root.channel, Some(root.release_sequence))
                }
                _ if !is_upgrade => select_release(&self.settings.channel),
                Some(root) => select_release(&root.channel),
                None => {
                    return Err(ClientError::NotInstalled {
                        package: name,
                        profile: options.profile.clone(),
                    });
                }
            };
            names_by_release.entry(release).or_default().push(name);
        }
        let queries = names_by_release
            .into_iter()
            .map(|((channel, release_sequence), names)| Query {
                release_sequence,
                ..Query::new(channel.clone(), names)
            });
        Ok(queries.collect())
    }
}

/// Deletes the staged trees if `error` is a local one, such as a full disk. After any other error
/// they stay, and the next install continues from them.
async fn release_disk_space(writer: Arc<StoreWriter>, error: ClientError) -> ClientError {
    if error.get_io_error().is_some() {
        // The original error is the one to report.
        let _ = run_blocking(move || writer.clear_staging()).await;
    }
    error
}
