//! One change of a profile: plan from verified evidence, fetch into staging, and then link.

mod prefetch;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use hearth_core::{BlobRef, OutputRef, PackageName};
use hearth_evidence::Recency;
use hearth_transfer::run_blocking;
use hearth_verify::{ClosurePackage, Embedder, OutputReport, Query, Status, VerifiedGraph};

use self::prefetch::Prefetch;
use crate::download::Downloader;
use crate::local_build::{LocalBuilder, ProfileChange, is_variant};
use crate::replacement::ClosureSource;
use crate::report::describe_change;
use crate::store::StoreWriter;
use crate::yanks::list_yanks;
use crate::{
    BaseConstraint, Client, ClientError, Generation, InstallOptions, InstallReport,
    InstalledReplacement, Manifest, Profile, ProfileName, ReleaseReport, Reporter, SkippedPackages,
    View, Yank,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    /// Fails if one root fails.
    Install,
    /// Skips each root that fails, which keeps its closure.
    Upgrade,
    /// Like `Install`, but the latest release must be confirmed as in `Upgrade`.
    Sync,
}

/// Holds the store's lock. Nothing that it does is visible before [`Self::commit`].
pub(crate) struct Transaction<'a> {
    client: &'a Client,
    operation: Operation,
    allows_yanked: bool,
    /// The release of the project's lock file, or 0. No older one is installed.
    pub(crate) locked_sequence: u64,
    /// What the project's lock file says about the replacement of each package.
    pub(crate) locked_bases: BTreeMap<PackageName, BaseConstraint>,
    /// The replacements of the lock file that an update replaces.
    pub(crate) locked_replacements: BTreeMap<OutputRef, InstalledReplacement>,
    /// The roots of all queries.
    pub(crate) requested_roots: BTreeSet<OutputRef>,
    /// The skipped roots whose variants an earlier pass of [`Self::add_queries`] replaced.
    skipped_roots: BTreeSet<OutputRef>,
    /// Whether a pinned root must keep its closure.
    pub(crate) keeps_pins: bool,
    reporter: &'a dyn Reporter,
    profile: &'a LockedProfile,
    manifest: Cow<'a, Manifest>,
    downloader: Downloader<'a>,
    local_builder: LocalBuilder<'a>,
    staged_blobs: BTreeSet<BlobRef>,
    /// The requested roots that were not skipped.
    roots: BTreeSet<OutputRef>,
    embedders: BTreeSet<Embedder>,
    report: InstallReport,
}

pub(crate) struct LockedProfile {
    pub(crate) profile: Profile,
    pub(crate) writer: Arc<StoreWriter>,
    pub(crate) current: Arc<Generation>,
}

impl Client {
    pub(crate) fn read_yanks(&self) -> Result<Vec<Yank>, ClientError> {
        list_yanks(&self.directories, self.read_state()?.verified)
    }

    /// Returns the yanks of `manifest`. The evidence for `releases` had only the advisories of its own
    /// packages, so the withdrawals are fetched first, unless the log was silent.
    async fn fetch_installed_yanks(
        &self,
        manifest: &Manifest,
        releases: &[ReleaseReport],
    ) -> Result<Vec<Yank>, ClientError> {
        let yanks = manifest.select_yanks(&self.read_yanks()?);
        if yanks.is_empty() || !releases.iter().any(|each| each.freshness.is_conclusive()) {
            return Ok(yanks);
        }
        for channel in BTreeSet::from_iter(yanks.into_iter().map(|yank| yank.channel)) {
            if let Err(error) = self.fetch_graph(Query::new(channel, [])).await {
                tracing::info!(%error, "cannot fetch the withdrawals of yanks");
            }
        }
        Ok(manifest.select_yanks(&self.read_yanks()?))
    }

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
        options: &InstallOptions,
        reporter: &'a dyn Reporter,
    ) -> Self {
        let has_consent = options.builds_locally || client.get_policy().builds_locally;
        Self {
            client,
            operation,
            reporter,
            profile,
            manifest: Cow::Borrowed(&profile.current.manifest),
            downloader: Downloader::new(client, profile.writer.clone(), &profile.current.manifest),
            allows_yanked: options.allows_yanked,
            locked_sequence: 0,
            locked_bases: BTreeMap::new(),
            locked_replacements: BTreeMap::new(),
            requested_roots: BTreeSet::new(),
            skipped_roots: BTreeSet::new(),
            keeps_pins: false,
            local_builder: LocalBuilder::new(client, profile.writer.clone(), reporter, has_consent),
            staged_blobs: BTreeSet::new(),
            roots: BTreeSet::new(),
            embedders: BTreeSet::new(),
            report: InstallReport {
                profile: profile.profile.get_name().clone(),
                ..InstallReport::default()
            },
        }
    }

    /// Starts from `manifest`, whose trees are in the store, instead of the current generation.
    pub(crate) fn replace_manifest(&mut self, manifest: Manifest) {
        self.roots = manifest.roots.keys().cloned().collect();
        self.report.closure = manifest.to_closure(&self.roots);
        self.manifest = Cow::Owned(manifest);
    }

    pub(crate) fn get_manifest_mut(&mut self) -> &mut Manifest {
        self.manifest.to_mut()
    }

    /// Applies `queries` to the current generation. If one replaces a variant in the closure of a
    /// root that is skipped, it starts again and keeps that variant.
    pub(crate) async fn add_queries(&mut self, queries: &[Query]) -> Result<(), ClientError> {
        let current = &self.profile.current.manifest;
        loop {
            for (index, query) in queries.iter().enumerate() {
                self.downloader.has_later_query = index + 1 < queries.len();
                self.add_query(query.clone()).await?;
            }
            let known_count = self.skipped_roots.len();
            let changed_roots = self
                .report
                .skipped
                .iter()
                .flat_map(|each| &each.packages)
                .flat_map(|package| current.list_roots_of(package))
                .filter_map(|(name, _)| describe_change(name, current, &self.manifest))
                .filter(|change| change.is_changed);
            self.skipped_roots
                .extend(changed_roots.map(|change| change.name));
            if self.skipped_roots.len() == known_count {
                return Ok(());
            }
            self.manifest = Cow::Borrowed(current);
            self.staged_blobs.clear();
            self.roots.clear();
            self.report = InstallReport {
                profile: self.report.profile.clone(),
                ..InstallReport::default()
            };
        }
    }

    /// Moves the roots of `query` to its release.
    pub(crate) async fn add_query(&mut self, mut query: Query) -> Result<(), ClientError> {
        query.installed_variants =
            select_installed(self.operation, self.profile, &self.manifest).list_waived_variants();
        while !query.roots.is_empty() {
            let Err(error) = self.stage_query(&query).await else {
                break;
            };
            // A full disk needs the space. After other errors, a retry uses the staged trees.
            if error.get_io_error().is_some() {
                let writer = self.profile.writer.clone();
                let _ = run_blocking(move || writer.clear_staging()).await;
            }
            let mut packages = BTreeSet::from_iter(query.list_package_names().cloned());
            if let Some(name) = error
                .get_unresolved_package()
                .and_then(|name| packages.take(name))
            {
                packages = [name].into();
            }
            self.skip_roots(&mut query.roots, packages, error)?;
        }
        Ok(())
    }

    /// Takes `packages` out of `roots`, or returns `error` if it ends the whole operation.
    fn skip_roots(
        &mut self,
        roots: &mut BTreeSet<OutputRef>,
        mut packages: BTreeSet<PackageName>,
        error: ClientError,
    ) -> Result<(), ClientError> {
        let root_names = BTreeSet::from_iter(roots.iter().map(|root| &root.package));
        packages.retain(|name| root_names.contains(name));
        if self.operation != Operation::Upgrade || !error.is_skippable() || packages.is_empty() {
            return Err(error);
        }
        roots.retain(|name| !packages.contains(&name.package));
        self.report
            .skipped
            .push(SkippedPackages { packages, error });
        Ok(())
    }

    async fn stage_query(&mut self, query: &Query) -> Result<(), ClientError> {
        let client = self.client;
        let current = &self.profile.current;
        let unchanged = client.confirm_installed(query, current, self.get_unchanged_recency());
        // A sync does not start from the current generation.
        if self.operation != Operation::Sync
            && let Some((head, closure)) = unchanged.await?
        {
            self.record_release(&head);
            self.record_roots(query.roots.clone(), closure);
            return Ok(());
        }
        let (graph, mut prefetch) = self.fetch_graph(query.clone()).await?;
        self.check_release(&graph)?;
        let get_constraint = |package: &PackageName| self.get_base_constraint(query, package);
        let plan = client
            .plan_replacements(query, &graph, get_constraint)
            .await;
        let mut roots = graph.roots.clone();
        for (packages, error) in plan.failures {
            self.skip_roots(&mut roots, packages, error)?;
        }
        roots.retain(|root| plan.groups.iter().all(|group| !group.roots.contains(root)));
        let mut sources = vec![(ClosureSource::Release(&graph), roots)];
        sources.extend(
            plan.groups
                .iter()
                .map(|group| (ClosureSource::Replacement(group), group.roots.clone())),
        );
        for (source, roots) in &mut sources {
            self.check_roots(*source, roots)?;
            self.check_reversions(query, *source, roots).await?;
        }
        for (source, roots) in sources {
            self.stage_roots(query, source, roots, prefetch.take())
                .await?;
        }
        self.embedders.extend(plan.embedders);
        self.report.replacement_warnings.extend(plan.warnings);
        Ok(())
    }

    fn get_base_constraint(&self, query: &Query, package: &PackageName) -> BaseConstraint {
        let installed = self.profile.current.manifest.list_roots_of(package).next();
        let installed = installed
            .map(|(_, root)| root)
            .filter(|root| root.channel == query.channel);
        let replacement = installed.and_then(|root| root.replacement.as_ref());
        match (self.locked_bases.get(package), installed) {
            (
                Some(&BaseConstraint::Exact {
                    sequence,
                    check_index,
                    ..
                }),
                _,
            ) => BaseConstraint::Exact {
                sequence,
                check_index,
                installed_check: replacement.map(|replacement| replacement.check_action),
                allows_yanked: self.allows_yanked,
            },
            (Some(constraint), _) => *constraint,
            (None, Some(root)) if root.is_pinned && self.keeps_pins => {
                replacement.map_or(BaseConstraint::Plain, BaseConstraint::from)
            }
            (None, Some(root)) if query.release_sequence.is_none() => BaseConstraint::Newest {
                min_sequence: root.get_build_sequence(),
                is_replaced: replacement.is_some(),
            },
            (None, _) => BaseConstraint::ANY,
        }
    }

    /// Skips each of `roots` that a pin, the policy or a yank refuses.
    fn check_roots(
        &mut self,
        source: ClosureSource<'_>,
        roots: &mut BTreeSet<OutputRef>,
    ) -> Result<(), ClientError> {
        for root in roots.clone() {
            if roots.contains(&root)
                && let Err(error) = self
                    .check_pin(source, &root)
                    .and_then(|()| self.check_root(source, &root))
            {
                self.skip_roots(roots, [root.package].into(), error)?;
            }
        }
        Ok(())
    }

    /// Skips each of `roots` that would lose a fix, unless the user has selected the release, another
    /// channel, or a policy without replacements.
    async fn check_reversions(
        &mut self,
        query: &Query,
        source: ClosureSource<'_>,
        roots: &mut BTreeSet<OutputRef>,
    ) -> Result<(), ClientError> {
        if query.release_sequence.is_some() || !self.client.get_policy().allows_replacements {
            return Ok(());
        }
        for name in roots.clone() {
            let installed = self.profile.current.manifest.roots.get(&name);
            let installed = installed.filter(|root| root.channel == query.channel);
            let fixes = installed.into_iter().flat_map(|root| root.list_fixes());
            let fixes = Vec::from_iter(fixes.chain(self.locked_replacements.get(&name)));
            if roots.contains(&name)
                && let Err(error) = self
                    .client
                    .check_reversion(source, &name, &query.channel, fixes)
                    .await
            {
                self.skip_roots(roots, [name.package].into(), error)?;
            }
        }
        Ok(())
    }

    async fn stage_roots(
        &mut self,
        query: &Query,
        source: ClosureSource<'_>,
        mut roots: BTreeSet<OutputRef>,
        mut prefetch: Option<Prefetch>,
    ) -> Result<(), ClientError> {
        loop {
            let mut closure = source.to_closure_of(&roots)?;
            match self
                .stage_closure(query, source, &roots, &mut closure, prefetch.take())
                .await
            {
                Ok(blobs) => {
                    self.staged_blobs.extend(blobs);
                    self.add_roots(source, roots, closure);
                    return Ok(());
                }
                Err(error) => {
                    let remaining = Query {
                        roots: roots.clone(),
                        ..query.clone()
                    };
                    if let Some(query) = self
                        .exclude_variant(remaining, source, &closure, &error)
                        .await
                    {
                        return Box::pin(self.add_query(query)).await;
                    }
                    let packages = list_failed_roots(&roots, &closure, &error);
                    self.skip_roots(&mut roots, packages, error)?;
                }
            }
        }
    }

    /// If `error` is the failed download of a waived variant in `closure`, and a waiver applies to
    /// another variant of that package, returns `query` without the first.
    async fn exclude_variant(
        &self,
        mut query: Query,
        source: ClosureSource<'_>,
        closure: &[ClosurePackage],
        error: &ClientError,
    ) -> Option<Query> {
        let (ClientError::Download { package, .. }, None) = (error, error.get_io_error()) else {
            return None;
        };
        let is_waived = |each: &ClosurePackage| each.name == *package && each.waived_by.is_some();
        let mut variants = closure.iter().filter(|each| is_waived(each));
        query
            .unavailable_variants
            .insert(variants.find_map(|each| each.output)?.id);
        let mut source_query = query.clone();
        if source.get_replacement().is_some() {
            source_query.release_sequence = Some(source.get_graph().release.sequence);
        }
        let graph = self
            .client
            .fetch_graph_with_preview(source_query, |_| Recency::Current, |_, _| {})
            .await;
        graph
            .ok()?
            .to_closure()
            .ok()?
            .iter()
            .any(is_waived)
            .then_some(query)
    }

    /// Fails if `name` is pinned and `source` has another build of it, as the release with the same
    /// sequence in another network does.
    fn check_pin(&self, source: ClosureSource<'_>, name: &OutputRef) -> Result<(), ClientError> {
        let manifest = &self.profile.current.manifest;
        let is_changed = || {
            let root = manifest
                .roots
                .get(name)
                .filter(|root| root.is_pinned && self.keeps_pins)?;
            let package = source.get_package(&name.package)?;
            Some(
                package.get_output(&name.output)?.closure_id? != root.closure_id
                    || package.recipe.version != manifest.find_root_package(name)?.version,
            )
        };
        match is_changed() {
            Some(true) => Err(ClientError::PinMismatch(name.package.clone())),
            _ => Ok(()),
        }
    }

    /// Fails if `root` is refused, or if its closure would gain a build of a yanked version.
    fn check_root(&self, source: ClosureSource<'_>, root: &OutputRef) -> Result<(), ClientError> {
        if let Some(refusal) = source.get_graph().find_root_refusal(root) {
            return Err(Box::new(refusal).into());
        }
        let has_no_yanks = matches!(source, ClosureSource::Release(graph) if graph.advisories.is_empty() && graph.unseen_yanks.is_empty());
        if self.allows_yanked || has_no_yanks {
            return Ok(());
        }
        for package in source.to_closure_of([root])? {
            for graph in source.list_advisory_graphs(&package.name) {
                self.check_yanks(graph, root, &package)?;
            }
        }
        Ok(())
    }

    /// Fails if `graph` has a yank of `package`, and the installed closure of `root` lacks that build.
    fn check_yanks(
        &self,
        graph: &VerifiedGraph,
        root: &OutputRef,
        package: &ClosurePackage,
    ) -> Result<(), ClientError> {
        let manifest = &self.profile.current.manifest;
        let advisories = graph
            .advisories
            .values()
            .filter(|yank| yank.package == package.name);
        let yanks = Vec::from_iter(advisories.map(Yank::from));
        // Only the graph has the other outputs of a build, on which a yank may depend.
        let find_combination_yank = || {
            let yank = graph.find_output_yank(&package.name, &package.version, package.output)?;
            (!manifest.has_build(&root.package, package)).then(|| Yank::from(yank))
        };
        let added_yank = manifest.find_added_yank(&yanks, &root.package, package);
        if let Some(yank) = added_yank.cloned().or_else(find_combination_yank) {
            let yank = Box::new(yank);
            return Err(if graph.freshness.is_conclusive() {
                ClientError::Yanked(yank)
            } else {
                ClientError::UnconfirmedYank(yank)
            });
        }
        if graph.unseen_yanks.contains_key(&package.name)
            && !manifest.has_build(&root.package, package)
        {
            return Err(ClientError::UnseenYank(package.name.clone()));
        }
        Ok(())
    }

    /// Fails if a newer release than that of `graph` is known to exist. An upgrade still moves as
    /// far as its sources allow, and its report shows that the release is outdated.
    fn check_release(&self, graph: &VerifiedGraph) -> Result<(), ClientError> {
        let sequence = graph.release.sequence;
        match graph.newer_sequence {
            Some(latest_sequence) if self.operation != Operation::Upgrade => {
                Err(ClientError::OutdatedRelease {
                    sequence,
                    latest_sequence,
                })
            }
            _ if sequence < self.locked_sequence => Err(ClientError::LockAhead {
                sequence,
                locked_sequence: self.locked_sequence,
            }),
            _ => Ok(()),
        }
    }

    /// Builds the local outputs of `closure` and stages the others. Returns those that it staged.
    async fn stage_closure(
        &mut self,
        query: &Query,
        source: ClosureSource<'_>,
        roots: &BTreeSet<OutputRef>,
        closure: &mut Vec<ClosurePackage>,
        prefetch: Option<Prefetch>,
    ) -> Result<Vec<BlobRef>, ClientError> {
        let graph = source.get_graph();
        let other_roots = self
            .manifest
            .roots
            .iter()
            .filter(|(name, _)| !roots.contains(name));
        let mut retained_ids = self
            .manifest
            .list_closure(other_roots.map(|(_, root)| root.closure_id));
        let siblings = self
            .manifest
            .list_waived_siblings(graph, &retained_ids, closure);
        if !siblings.is_empty() {
            *closure = source.to_closure_of(roots.iter().chain(&siblings))?;
        }
        // A pinned root keeps its accepted outputs, even if it is one of `roots`.
        let pinned_ids = self.manifest.list_pinned_closure();
        retained_ids.extend(pinned_ids.iter().filter(|id| {
            self.keeps_pins
                && self
                    .manifest
                    .packages
                    .get(id)
                    .is_some_and(|each| each.local_run.is_none() && each.waived_by.is_none())
        }));
        let change = ProfileChange {
            graph,
            build_graph: source.get_build_graph(),
            roots,
            installed: select_installed(self.operation, self.profile, &self.manifest),
            retained_ids: &retained_ids,
            keeps_local_siblings: self.operation != Operation::Sync,
        };
        self.local_builder.build_outputs(&change, closure).await?;
        // The policy may still permit a variant that `query` excludes.
        let requested_roots = if query.unavailable_variants.is_empty() {
            &self.requested_roots
        } else {
            &self
                .requested_roots
                .iter()
                .filter(|name| {
                    self.manifest
                        .roots
                        .get(name)
                        .is_none_or(|root| !root.is_pinned)
                })
                .cloned()
                .collect()
        };
        if let Some(name) = self.manifest.find_other_variant(
            graph,
            roots,
            requested_roots,
            &self.skipped_roots,
            closure,
        ) {
            return Err(ClientError::OtherVariant(name.clone()));
        }
        match prefetch {
            Some(each) if each.closure == *closure => each.result,
            _ => {
                self.downloader
                    .stage_closure(closure, &graph.charter, self.reporter)
                    .await
            }
        }
    }

    fn get_unchanged_recency(&self) -> Recency {
        match self.operation {
            Operation::Install => Recency::PreferConfirmed,
            Operation::Upgrade | Operation::Sync => Recency::RequireConfirmed,
        }
    }

    fn add_roots(
        &mut self,
        source: ClosureSource<'_>,
        roots: BTreeSet<OutputRef>,
        closure: Vec<ClosurePackage>,
    ) {
        let graph = source.get_graph();
        let manifest = self.manifest.to_mut();
        manifest.add_roots(
            source,
            &roots,
            &closure,
            &self.local_builder.local_runs,
            &self.client.compute_policy_id(),
        );
        let waived_names = BTreeSet::from_iter(
            roots
                .iter()
                .flat_map(|name| &manifest.roots[name].waived_packages),
        );
        for package in &graph.packages {
            let find_operator = |output: &OutputReport| match &output.status {
                Status::Waived { operator, .. } => Some(operator.clone()),
                _ => None,
            };
            if let Some(operator) = package.outputs.iter().find_map(find_operator)
                && waived_names.contains(&package.recipe.name)
            {
                self.report
                    .waived_packages
                    .push((package.recipe.name.clone(), operator));
            }
        }
        // The report names the requested release, and no base.
        if let ClosureSource::Release(graph) = source {
            self.record_release(graph);
        }
        self.record_roots(roots, closure);
    }

    fn record_release(&mut self, graph: &VerifiedGraph) {
        self.report
            .releases
            .push(ReleaseReport::new(graph, self.client.get_policy()));
    }

    fn record_roots(&mut self, roots: BTreeSet<OutputRef>, closure: Vec<ClosurePackage>) {
        self.report.closure.extend(closure);
        self.roots.extend(roots);
    }

    /// Moves the staged trees into the store, and switches the profile if its content changed.
    pub(crate) async fn commit(self) -> Result<InstallReport, ClientError> {
        let mut report = self.report;
        let current = self.profile.current.clone();
        let (profile, writer) = (self.profile.profile.clone(), self.profile.writer.clone());
        report.yanks = self
            .client
            .fetch_installed_yanks(&self.manifest, &report.releases)
            .await?;
        if self.roots.is_empty() && report.skipped.len() == 1 && report.yanks.is_empty() {
            return Err(report.skipped.remove(0).error);
        }
        report.sources = self.downloader.get_source_reports();
        report.fetched_blob_count = self.staged_blobs.len();
        report.fetched_bytes = self.staged_blobs.iter().map(|blob| blob.size).sum();
        report.packages = self
            .roots
            .iter()
            .filter_map(|name| describe_change(name, &current.manifest, &self.manifest))
            .collect();
        if report.closure.iter().any(is_variant)
            || current
                .manifest
                .packages
                .values()
                .any(|each| each.local_run.is_some())
        {
            // A change can replace a variant in the closure of another root.
            let other_changes = self
                .manifest
                .roots
                .keys()
                .filter(|name| !self.roots.contains(name))
                .filter_map(|name| describe_change(name, &current.manifest, &self.manifest))
                .filter(|change| change.is_changed);
            report.packages.extend(other_changes);
        }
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
        let ids: Vec<_> = self
            .staged_blobs
            .iter()
            .map(|blob| blob.id.into())
            .collect();
        run_blocking(move || {
            let sync_start = Instant::now();
            writer.sync_staged(&ids, report.fetched_bytes)?;
            report.sync_ms = sync_start.elapsed().as_secs_f64() * 1e3;
            writer.commit_staged(&ids)?;
            // The next upgrade continues from what was staged for a skipped root.
            if has_unused_trees && !ids.is_empty() && report.skipped.is_empty() {
                writer.clear_staging()?;
            }
            report.affected_packages =
                manifest.list_affected_packages(&profile.get_store(), &self.embedders);
            report.generation = profile.commit_manifest(&writer, &current, manifest)?;
            Ok(report)
        })
        .await
    }
}

/// Returns the manifest whose variants a change keeps. A sync starts from an empty `manifest`.
fn select_installed<'a>(
    operation: Operation,
    profile: &'a LockedProfile,
    manifest: &'a Manifest,
) -> &'a Manifest {
    match operation {
        Operation::Sync => &profile.current.manifest,
        Operation::Install | Operation::Upgrade => manifest,
    }
}

/// Returns the packages of the `roots` that need an output of `closure` which `error` concerns.
fn list_failed_roots(
    roots: &BTreeSet<OutputRef>,
    closure: &[ClosurePackage],
    error: &ClientError,
) -> BTreeSet<PackageName> {
    let names = error.list_failed_packages();
    let candidates = Vec::from_iter(closure.iter().filter(|each| names.contains(&each.name)));
    let is_unavailable =
        |package: &ClosurePackage| package.output.is_some() && package.output == error.get_blob();
    let concerns_variant = candidates.iter().any(|each| is_variant(each))
        && candidates
            .iter()
            .all(|each| is_variant(each) || !is_unavailable(each));
    let concerns_blob = candidates.iter().any(|each| is_unavailable(each));
    let mut failed_outputs = BTreeSet::new();
    for package in closure {
        let has_failed = names.contains(&package.name)
            && if concerns_variant {
                is_variant(package)
            } else {
                !concerns_blob || is_unavailable(package)
            };
        let mut inputs = package.runtime_dependencies.iter();
        if has_failed || inputs.any(|each| failed_outputs.contains(&(&each.package, &each.output)))
        {
            failed_outputs.insert((&package.name, &package.output_name));
        }
    }
    roots
        .iter()
        .filter(|root| failed_outputs.contains(&(&root.package, &root.output)))
        .map(|root| root.package.clone())
        .collect()
}
