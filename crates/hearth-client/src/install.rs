//! Installs and upgrades: which release each requested package comes from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{ChannelName, OutputRef, PackageName};
use hearth_verify::Query;

use crate::transaction::{Operation, Transaction};
use crate::{Client, ClientError, InstallReport, LocalBuildPlan, Manifest, ProfileName};

/// Receives the progress of an operation. `()` ignores it.
pub trait Reporter: Send + Sync {
    /// Another process is changing the store, and this one waits for it.
    fn report_lock_wait(&self) {}
    fn report_warning(&self, _message: &str) {}
    /// Both sizes are of uncompressed archives.
    fn report_download(&self, _verified_bytes: u64, _total_bytes: u64) {}
    /// Precedes the local builds, and the question about them.
    fn report_local_plan(&self, _plan: &LocalBuildPlan) {}
    /// Asks whether to run the reported plan, unless the options or the policy consent. It may block.
    fn confirm_local_builds(&self) -> bool {
        false
    }
    fn report_local_builds(
        &self,
        _finished_count: usize,
        _total_count: usize,
        _running: &[&PackageName],
    ) {
    }
}

impl Reporter for () {}

#[derive(Debug, Clone, Default)]
pub struct InstallOptions {
    /// The installed outputs of the same packages move with them.
    pub packages: BTreeSet<OutputRef>,
    pub profile: ProfileName,
    /// `None` means the channel of the settings or, in an upgrade, that of each package.
    pub channel: Option<ChannelName>,
    /// `None` means the latest release, which is never older than one that the client has seen.
    pub release_sequence: Option<u64>,
    /// Consents to building the outputs that do not reproduce.
    pub builds_locally: bool,
    pub allows_yanked: bool,
}

impl InstallOptions {
    pub fn new(packages: impl IntoIterator<Item = impl Into<OutputRef>>) -> Self {
        Self {
            packages: packages.into_iter().map(Into::into).collect(),
            ..Self::default()
        }
    }

    fn keeps_pins(&self, operation: Operation) -> bool {
        operation == Operation::Upgrade || self.channel.is_none() && self.release_sequence.is_none()
    }
}

impl Client {
    /// Adds `options.packages` to a profile, or moves them to the selected release. Other packages
    /// of the profile keep their closures, except that a local build can replace a waived variant
    /// that no pinned package uses. Either all of `options.packages` are installed or none is.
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
        let mut transaction = Transaction::new(self, &profile, operation, options, &*reporter);
        let queries = self.plan_queries(options, operation, &profile.current.manifest)?;
        transaction.keeps_pins = options.keeps_pins(operation);
        transaction.requested_roots = queries.iter().flat_map(|each| each.roots.clone()).collect();
        transaction.add_queries(&queries).await?;
        let result = transaction.commit().await;
        // Sources that gave no evidence would only add their timeouts again.
        let allows_restore = |error: &ClientError| match error {
            ClientError::Evidence(_) => error.get_unresolved_package().is_some(),
            _ => error.is_skippable(),
        };
        if operation == Operation::Upgrade
            && result.as_ref().err().is_none_or(allows_restore)
            && let Err(error) = self.restore_trees(&profile, &*reporter).await
        {
            tracing::warn!("cannot restore the outputs that the profile lacks: {error}");
        }
        result
    }

    /// Returns one query for each release that a requested package is to come from.
    fn plan_queries(
        &self,
        options: &InstallOptions,
        operation: Operation,
        manifest: &Manifest,
    ) -> Result<Vec<Query>, ClientError> {
        let is_upgrade = operation == Operation::Upgrade;
        let keeps_pins = options.keeps_pins(operation);
        let packages = BTreeSet::from_iter(options.packages.iter().map(|name| &name.package));
        let mut names: BTreeSet<_> = manifest
            .roots
            .keys()
            .filter(|name| packages.contains(&name.package) || is_upgrade && packages.is_empty())
            .collect();
        let is_installed =
            |name: &OutputRef| manifest.list_roots_of(&name.package).next().is_some();
        names.extend(
            options
                .packages
                .iter()
                .filter(|name| !is_upgrade || !is_installed(name)),
        );
        let mut names_by_release: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for name in names {
            let select_release = |default| {
                (
                    options.channel.as_ref().unwrap_or(default),
                    options.release_sequence,
                )
            };
            let release = match manifest
                .list_roots_of(&name.package)
                .next()
                .map(|(_, root)| root)
            {
                Some(root) if root.is_pinned && keeps_pins => {
                    (&root.channel, Some(root.release_sequence))
                }
                _ if !is_upgrade => select_release(&self.settings.channel),
                Some(root) => select_release(&root.channel),
                None => {
                    return Err(ClientError::NotInstalled {
                        package: name.clone(),
                        profile: options.profile.clone(),
                    });
                }
            };
            names_by_release
                .entry(release)
                .or_default()
                .insert(name.clone());
        }
        let queries = names_by_release
            .into_iter()
            .map(|((channel, release_sequence), roots)| Query {
                roots,
                release_sequence,
                ..Query::new(channel.clone(), [])
            });
        Ok(queries.collect())
    }
}
