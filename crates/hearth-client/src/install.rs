//! Installs and upgrades: plan from verified evidence, fetch into staging, and then link.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use hearth_core::{BlobRef, ChannelName, Charter, ClosureId, PackageName};
use hearth_evidence::{Preview, Recency};
use hearth_fetch::run_blocking;
use hearth_verify::{ClosurePackage, Query, Status, VerifiedGraph};

use crate::download::Downloader;
use crate::report::describe_change;
use crate::store::StoreWriter;
use crate::unchanged::select_recency;
use crate::{
    Client, ClientError, InstallReport, InstalledPackage, InstalledRoot, Manifest, Profile,
    ProfileName, ReleaseReport, Store,
};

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
        self.change_profile(options, reporter, Recency::PreferConfirmed, |_| {
            let channel = options.channel.as_ref().unwrap_or(&self.settings.channel);
            Ok(options
                .packages
                .iter()
                .map(|name| (channel.clone(), name.clone()))
                .collect())
        })
        .await
    }

    /// Like [`Self::install`] for packages that are installed. An empty set means all of them.
    pub async fn upgrade(
        &self,
        options: &InstallOptions,
        reporter: Arc<dyn Reporter>,
    ) -> Result<InstallReport, ClientError> {
        self.change_profile(options, reporter, Recency::RequireConfirmed, |manifest| {
            if let Some(package) = options
                .packages
                .iter()
                .find(|name| !manifest.roots.contains_key(*name))
            {
                return Err(ClientError::NotInstalled {
                    package: package.clone(),
                    profile: options.profile.clone(),
                });
            }
            let roots = manifest.roots.iter().filter(|(name, _)| {
                options.packages.is_empty() || options.packages.contains(*name)
            });
            Ok(roots
                .map(|(name, root)| {
                    (
                        options.channel.as_ref().unwrap_or(&root.channel).clone(),
                        name.clone(),
                    )
                })
                .collect())
        })
        .await
    }

    async fn change_profile(
        &self,
        options: &InstallOptions,
        reporter: Arc<dyn Reporter>,
        unchanged_recency: Recency,
        select_roots: impl FnOnce(&Manifest) -> Result<Vec<(ChannelName, PackageName)>, ClientError>,
    ) -> Result<InstallReport, ClientError> {
        let (store, profile) = (
            Store::new(&self.directories.data),
            Profile::new(&self.directories, &options.profile),
        );
        let (writer, current) = run_blocking({
            let (profile, reporter) = (profile.clone(), reporter.clone());
            move || {
                let writer = Arc::new(store.lock(|| reporter.report_lock_wait())?);
                profile
                    .read_current()
                    .map(|current| (writer, Arc::new(current)))
            }
        })
        .await?;
        let mut roots = select_roots(&current.manifest)?;
        roots.sort();
        let mut manifest = Cow::Borrowed(&current.manifest);
        let mut report = InstallReport {
            profile: options.profile.clone(),
            ..InstallReport::default()
        };
        let (mut downloader, mut staged_blobs) =
            (Downloader::new(self, writer.clone()), BTreeSet::new());
        for roots in roots.chunk_by(|left, right| left.0 == right.0) {
            let names = roots.iter().map(|(_, name)| name.clone());
            let query = Query {
                release_sequence: options.release_sequence,
                ..Query::new(roots[0].0.clone(), names)
            };
            if let Some((head, closure)) = self
                .confirm_installed(&query, &current, unchanged_recency)
                .await?
            {
                report
                    .releases
                    .push(ReleaseReport::new(&head, self.get_policy()));
                report.closure.extend(closure);
                continue;
            }
            let get_recency =
                |graph: &VerifiedGraph| select_recency(graph, &current.manifest, unchanged_recency);
            let (graph, closure, blobs) = match self
                .stage_query(query, get_recency, &mut downloader, &*reporter)
                .await
            {
                Ok(result) => result,
                Err(error) => return Err(release_disk_space(writer, error).await),
            };
            staged_blobs.extend(blobs);
            self.add_closure(&graph, closure, manifest.to_mut(), &mut report);
        }
        report.sources = downloader.get_source_reports();
        report.fetched_blob_count = staged_blobs.len();
        report.fetched_bytes = staged_blobs.iter().map(|blob| blob.size).sum();
        report.packages = roots
            .iter()
            .filter_map(|(_, name)| describe_change(name, &current.manifest, &manifest))
            .collect();
        let Cow::Owned(mut manifest) = manifest else {
            report.generation = current.number;
            return Ok(report);
        };
        manifest.remove_unreachable();
        let has_unused_trees = !downloader.has_only(&staged_blobs);
        run_blocking(move || {
            let ids: Vec<_> = staged_blobs.iter().map(|blob| blob.id).collect();
            let sync_start = Instant::now();
            writer.sync_staged(&ids, report.fetched_bytes)?;
            report.sync_ms = sync_start.elapsed().as_secs_f64() * 1e3;
            writer.commit_staged(&ids)?;
            if has_unused_trees && !ids.is_empty() {
                writer.clear_staging()?;
            }
            report.generation = profile.commit_manifest(&writer, &current, manifest)?;
            Ok::<_, ClientError>(report)
        })
        .await
    }

    /// Verifies `query` while it stages the closure. Returns the outputs that it staged for it.
    async fn stage_query(
        &self,
        query: Query,
        get_recency: impl Fn(&VerifiedGraph) -> Recency,
        downloader: &mut Downloader<'_>,
        reporter: &dyn Reporter,
    ) -> Result<(VerifiedGraph, Vec<ClosurePackage>, Vec<BlobRef>), ClientError> {
        let (sender, mut previews) = tokio::sync::mpsc::channel(1);
        // Only the first preview starts downloads.
        let on_preview =
            move |preview, charter: &Charter| drop(sender.try_send((preview, charter.clone())));
        let verify = async {
            let graph = self
                .fetch_graph_with_preview(query, get_recency, on_preview)
                .await?;
            Ok::<_, ClientError>((graph.to_closure()?, graph))
        };
        let prefetch = async {
            let Some((
                Preview {
                    closure,
                    slow_sources,
                },
                charter,
            )) = previews.recv().await
            else {
                return Ok(None);
            };
            downloader.slow_sources = slow_sources;
            let result = downloader.stage_closure(&closure, &charter, reporter).await;
            Ok(Some((closure, charter, result)))
        };
        let ((closure, graph), prefetched) = tokio::try_join!(verify, prefetch)?;
        let blobs = match prefetched {
            Some((preview, charter, result)) if preview == closure && charter == graph.charter => {
                result?
            }
            _ => {
                downloader
                    .stage_closure(&closure, &graph.charter, reporter)
                    .await?
            }
        };
        Ok((graph, closure, blobs))
    }

    fn add_closure(
        &self,
        graph: &VerifiedGraph,
        closure: Vec<ClosurePackage>,
        manifest: &mut Manifest,
        report: &mut InstallReport,
    ) {
        let closure_ids: HashMap<_, ClosureId> = closure
            .iter()
            .map(|each| (&each.name, each.closure_id))
            .collect();
        for package in &closure {
            let installed = InstalledPackage {
                name: package.name.clone(),
                version: package.version.clone(),
                action: package.action,
                output: package.output,
                runtime_dependencies: package
                    .runtime_dependencies
                    .iter()
                    .map(|name| closure_ids[name])
                    .collect(),
                waived_by: package.waived_by.clone(),
            };
            manifest.packages.insert(package.closure_id, installed);
        }
        let waivers: Vec<_> = (graph.packages.iter())
            .filter_map(|package| match &package.status {
                Status::Waived { operator, .. } => {
                    Some((package.recipe.name.clone(), operator.clone()))
                }
                _ => None,
            })
            .collect();
        for name in &graph.roots {
            let root = InstalledRoot {
                channel: graph.release.channel.clone(),
                release_sequence: graph.release.sequence,
                expires_at: graph.release.expires_at,
                closure_id: closure_ids[name],
                policy_id: self.compute_policy_id(),
                waived_packages: if waivers.is_empty() {
                    BTreeSet::new()
                } else {
                    list_waived_below(graph, name)
                },
            };
            manifest.roots.insert(name.clone(), root);
        }
        report
            .releases
            .push(ReleaseReport::new(graph, self.get_policy()));
        report.waived_packages.extend(waivers);
        report.closure.extend(closure);
    }
}

/// Returns the waived packages of the build graph of `root`.
fn list_waived_below(graph: &VerifiedGraph, root: &PackageName) -> BTreeSet<PackageName> {
    let (mut required_names, mut waived_names) = (BTreeSet::from([root]), BTreeSet::new());
    for package in graph.packages.iter().rev() {
        if required_names.contains(&package.recipe.name) {
            required_names.extend(package.recipe.dependencies.keys());
            if matches!(package.status, Status::Waived { .. }) {
                waived_names.insert(package.recipe.name.clone());
            }
        }
    }
    waived_names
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
