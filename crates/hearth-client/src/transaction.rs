//! One change of a profile: plan from verified evidence, fetch into staging, and then link.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use hearth_core::{BlobRef, Charter, PackageName};
use hearth_evidence::{Preview, Recency};
use hearth_fetch::run_blocking;
use hearth_verify::{ClosurePackage, Query, Status, VerifiedGraph};

use crate::download::Downloader;
use crate::report::describe_change;
use crate::store::StoreWriter;
use crate::unchanged::select_recency;
use crate::{
    Client, ClientError, Generation, InstallReport, Manifest, Profile, ProfileName, ReleaseReport,
    Reporter, SkippedPackages, View,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    /// Fails if one root fails.
    Install,
    /// Skips each root that fails, which keeps its closure.
    Upgrade,
}

/// Holds the store's lock. Nothing that it does is visible before [`Self::commit`].
pub(crate) struct Transaction<'a> {
    client: &'a Client,
    operation: Operation,
    reporter: &'a dyn Reporter,
    profile: &'a LockedProfile,
    manifest: Cow<'a, Manifest>,
    downloader: Downloader<'a>,
    staged_blobs: BTreeSet<BlobRef>,
    /// The requested roots that were not skipped.
    roots: BTreeSet<PackageName>,
    report: InstallReport,
}

pub(crate) struct LockedProfile {
    profile: Profile,
    pub(crate) writer: Arc<StoreWriter>,
    pub(crate) current: Arc<Generation>,
}

/// The download of a closure that started before its signatures were checked.
struct Prefetch {
    closure: Vec<ClosurePackage>,
    charter: Charter,
    result: Result<Vec<BlobRef>, ClientError>,
}

impl Client {
    pub(crate) async fn lock_profile(
        &self,
        name: &ProfileName,
        reporter: Arc<dyn Reporter>,
    ) -> Result<LockedProfile, ClientError> {
        let profile = Profile::new(&self.directories, name);
        run_blocking(move || {
            Ok(LockedProfile {
                writer: Arc::new(profile.get_store().lock(|| reporter.report_lock_wait())?),
                current: Arc::new(profile.read_current()?),
                profile,
            })
        })
        .await
    }
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(
        client: &'a Client,
        profile: &'a LockedProfile,
        operation: Operation,
        reporter: &'a dyn Reporter,
    ) -> Self {
        Self {
            client,
            operation,
            reporter,
            profile,
            manifest: Cow::Borrowed(&profile.current.manifest),
            downloader: Downloader::new(client, profile.writer.clone()),
            staged_blobs: BTreeSet::new(),
            roots: BTreeSet::new(),
            report: InstallReport {
                profile: profile.profile.get_name().clone(),
                ..InstallReport::default()
            },
        }
    }

    /// Moves the packages of `query` to its release.
    pub(crate) async fn add_query(&mut self, mut query: Query) -> Result<(), ClientError> {
        while !query.packages.is_empty() {
            let Err(error) = self.stage_query(&query).await else {
                break;
            };
            let packages = match error.get_unresolved_package() {
                Some(name) if query.packages.contains(name) => [name.clone()].into(),
                _ => query.packages.clone(),
            };
            self.skip_roots(&mut query.packages, packages, error)?;
        }
        Ok(())
    }

    /// Takes `packages` out of `roots`, or returns `error` if it ends the whole operation.
    fn skip_roots(
        &mut self,
        roots: &mut BTreeSet<PackageName>,
        packages: BTreeSet<PackageName>,
        error: ClientError,
    ) -> Result<(), ClientError> {
        if self.operation != Operation::Upgrade || !error.is_skippable() || packages.is_empty() {
            return Err(error);
        }
        roots.retain(|name| !packages.contains(name));
        self.report
            .skipped
            .push(SkippedPackages { packages, error });
        Ok(())
    }

    async fn stage_query(&mut self, query: &Query) -> Result<(), ClientError> {
        let (client, current) = (self.client, &self.profile.current);
        let unchanged = client.confirm_installed(query, current, self.get_unchanged_recency());
        if let Some((head, closure)) = unchanged.await? {
            self.record_release(&head, query.packages.clone(), closure);
            return Ok(());
        }
        let (graph, mut prefetch) = self.fetch_graph(query.clone()).await?;
        let mut roots = graph.roots.clone();
        for name in &graph.roots {
            if let Some(refusal) = graph.find_root_refusal(name) {
                self.skip_roots(&mut roots, [name.clone()].into(), Box::new(refusal).into())?;
            }
        }
        loop {
            let closure = graph.to_closure_of(&roots)?;
            let result = match prefetch.take() {
                Some(each) if each.closure == closure && each.charter == graph.charter => {
                    each.result
                }
                _ => {
                    (self
                        .downloader
                        .stage_closure(&closure, &graph.charter, self.reporter))
                    .await
                }
            };
            match result {
                Ok(blobs) => {
                    self.staged_blobs.extend(blobs);
                    self.add_roots(&graph, roots, closure);
                    return Ok(());
                }
                Err(error) => {
                    let ClientError::Download { package, .. } = &error else {
                        return Err(error);
                    };
                    let packages = &list_dependents(&closure, package) & &roots;
                    self.skip_roots(&mut roots, packages, error)?;
                }
            }
        }
    }

    fn get_unchanged_recency(&self) -> Recency {
        match self.operation {
            Operation::Install => Recency::PreferConfirmed,
            Operation::Upgrade => Recency::RequireConfirmed,
        }
    }

    /// Verifies `query` while it stages the closure that the first source claims.
    async fn fetch_graph(
        &mut self,
        query: Query,
    ) -> Result<(VerifiedGraph, Option<Prefetch>), ClientError> {
        let (sender, mut previews) = tokio::sync::mpsc::channel::<(Preview, Charter)>(1);
        let on_preview =
            move |preview, charter: &Charter| drop(sender.try_send((preview, charter.clone())));
        let (manifest, recency) = (&self.profile.current.manifest, self.get_unchanged_recency());
        let get_recency = |graph: &VerifiedGraph| select_recency(graph, manifest, recency);
        let verify = self
            .client
            .fetch_graph_with_preview(query, get_recency, on_preview);
        let prefetch = async {
            let Some((preview, charter)) = previews.recv().await else {
                return Ok(None);
            };
            self.downloader.slow_sources = preview.slow_sources;
            let download = self
                .downloader
                .stage_closure(&preview.closure, &charter, self.reporter);
            Ok(Some(Prefetch {
                result: download.await,
                closure: preview.closure,
                charter,
            }))
        };
        tokio::try_join!(verify, prefetch)
    }

    fn add_roots(
        &mut self,
        graph: &VerifiedGraph,
        roots: BTreeSet<PackageName>,
        closure: Vec<ClosurePackage>,
    ) {
        let manifest = self.manifest.to_mut();
        manifest.add_roots(graph, &roots, &closure, &self.client.compute_policy_id());
        let waived_names = BTreeSet::from_iter(
            roots
                .iter()
                .flat_map(|name| &manifest.roots[name].waived_packages),
        );
        for package in &graph.packages {
            if let Status::Waived { operator, .. } = &package.status
                && waived_names.contains(&package.recipe.name)
            {
                self.report
                    .waived_packages
                    .push((package.recipe.name.clone(), operator.clone()));
            }
        }
        self.record_release(graph, roots, closure);
    }

    fn record_release(
        &mut self,
        graph: &VerifiedGraph,
        roots: BTreeSet<PackageName>,
        closure: Vec<ClosurePackage>,
    ) {
        self.report
            .releases
            .push(ReleaseReport::new(graph, self.client.get_policy()));
        self.report.closure.extend(closure);
        self.roots.extend(roots);
    }

    /// Moves the staged trees into the store, and switches the profile if its content changed.
    pub(crate) async fn commit(self) -> Result<InstallReport, ClientError> {
        let (mut report, current) = (self.report, self.profile.current.clone());
        if self.roots.is_empty() && report.skipped.len() == 1 {
            return Err(report.skipped.remove(0).error);
        }
        report.sources = self.downloader.get_source_reports();
        report.fetched_blob_count = self.staged_blobs.len();
        report.fetched_bytes = self.staged_blobs.iter().map(|blob| blob.size).sum();
        report.packages = (self.roots.iter())
            .filter_map(|name| describe_change(name, &current.manifest, &self.manifest))
            .collect();
        let (profile, writer) = (self.profile.profile.clone(), self.profile.writer.clone());
        let Cow::Owned(mut manifest) = self.manifest else {
            report.generation = current.number;
            run_blocking(move || profile.update_links(&current)).await?;
            return Ok(report);
        };
        manifest.remove_unreachable();
        report.conflicts = View::new(&manifest, None).conflicts;
        if !report.conflicts.is_empty() {
            let known = View::new(&current.manifest, None).conflicts;
            let known_names = BTreeSet::from_iter(known.into_iter().map(|each| each.package));
            report
                .conflicts
                .retain(|each| !known_names.contains(&each.package));
        }
        let has_unused_trees = !self.downloader.has_only(&self.staged_blobs);
        let ids: Vec<_> = self.staged_blobs.iter().map(|blob| blob.id).collect();
        run_blocking(move || {
            let sync_start = Instant::now();
            writer.sync_staged(&ids, report.fetched_bytes)?;
            report.sync_ms = sync_start.elapsed().as_secs_f64() * 1e3;
            writer.commit_staged(&ids)?;
            // The next upgrade continues from what was staged for a skipped root.
            if has_unused_trees && !ids.is_empty() && report.skipped.is_empty() {
                writer.clear_staging()?;
            }
            report.generation = profile.commit_manifest(&writer, &current, manifest)?;
            Ok(report)
        })
        .await
    }
}

/// Returns `name` and each package of `closure` that needs it at run time.
fn list_dependents(closure: &[ClosurePackage], name: &PackageName) -> BTreeSet<PackageName> {
    let mut names = BTreeSet::from([name.clone()]);
    for package in closure {
        if (package.runtime_dependencies.iter()).any(|each| names.contains(each)) {
            names.insert(package.name.clone());
        }
    }
    names
}
