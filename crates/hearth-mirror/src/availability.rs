//! Answers whether every output that a release's packages need can be fetched now.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use futures::StreamExt;
use hearth_api::mirror::{
    AvailabilityQuery, BlobState, MAX_UNAVAILABLE_NAME_COUNT, ReleaseAvailability,
};
use hearth_core::{
    BlobId, ChannelName, DependencyKind, DerivationId, PackageName, Platform, Release,
};
use hearth_io::{Borsh, HttpError};
use hearth_state::{
    Conditions, Derivation, GraphReader, LoggedRelease, PackageStatus, Phase, Progress, YankFinder,
    YankIndex,
};
use rayon::prelude::*;
use tokio::time::{Instant, timeout};

use crate::Mirror;
use crate::eviction::Requester;
use crate::follower::list_members;
use crate::repair::MAX_QUERY_LENGTH;
use crate::shared_reports::SharedReports;

/// Each running report holds the derivations of one release in memory.
pub(crate) const MAX_CONCURRENT_REQUEST_COUNT: usize = 2;
/// How long a request waits for the log entries that the client has seen.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a report waits for a permit. It is below the client's timeout.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// A report on fewer derivations is cheap, so only the requests that waited for it share it.
const MIN_REUSED_DERIVATION_COUNT: usize = 1000;

pub(crate) type Derivations = HashMap<DerivationId, Arc<Derivation>>;
/// A channel, a release's sequence, and the package and platform of an [`AvailabilityQuery`].
type ReportKey = (ChannelName, u64, Option<PackageName>, Option<Platform>);
pub(crate) type ReleaseReports<T> = SharedReports<ReportKey, ReleaseReport<T>>;

pub(crate) struct ReleaseReport<T> {
    value: T,
    /// `value` reflects at least this many entries.
    log_size: u64,
    /// The channel's yanks, if every derivation was final. No other entry changes a status then.
    final_yanks: Option<Arc<YankIndex>>,
    derivation_count: usize,
    finished_at: Instant,
}

/// What a report is computed from.
pub(crate) struct ReleaseRows {
    pub(crate) logged: LoggedRelease,
    pub(crate) derivations: Derivations,
    yanks: Arc<YankIndex>,
    query: AvailabilityQuery,
}

pub(crate) async fn get_availability(
    State(mirror): State<Arc<Mirror>>,
    Path(release): Path<(ChannelName, u64)>,
    Query(query): Query<AvailabilityQuery>,
) -> Result<Borsh<ReleaseAvailability>, HttpError> {
    let reports = &mirror.availability_reports;
    let report = mirror.share_report(reports, release, query, compute_availability);
    report.await.map(Borsh)
}

async fn compute_availability(
    mirror: Arc<Mirror>,
    rows: ReleaseRows,
) -> io::Result<ReleaseAvailability> {
    let check_locally = move |mirror: &Mirror| {
        let channel = &rows.logged.release.channel;
        let latest = mirror
            .state
            .read(|state| state.get_release(channel, None))?;
        let is_latest = latest.as_ref() == Some(&rows.logged);
        io::Result::Ok((
            mirror.list_missing_outputs(&rows.derivations, is_latest)?,
            rows,
        ))
    };
    let (mut missing_ids, rows) = mirror.run_blocking(check_locally).await?;
    mirror.remove_ids_stored_by_peers(&mut missing_ids).await;
    let summarize = move |mirror: &Mirror| {
        let yanked_ids = mirror.list_yanked(&rows)?;
        mirror.summarize_availability(&rows.derivations, &missing_ids, &yanked_ids, &rows.query)
    };
    mirror.run_blocking(summarize).await
}

impl Mirror {
    /// Returns a recent result of `compute` for a release, as of `query.min_size` entries or more.
    pub(crate) async fn share_report<
        T: Clone + Send + Sync + 'static,
        F: Future<Output = io::Result<T>> + Send,
    >(
        self: &Arc<Self>,
        reports: &ReleaseReports<T>,
        (channel, sequence): (ChannelName, u64),
        query: AvailabilityQuery,
        compute: impl FnOnce(Arc<Self>, ReleaseRows) -> F + Send + 'static,
    ) -> Result<T, HttpError> {
        let arrived_at = Instant::now();
        let min_size = query.min_size;
        self.wait_for_entries(min_size).await?;
        let owned_channel = channel.clone();
        let yanks = self
            .run_blocking(move |mirror| {
                mirror
                    .state
                    .read(|state| Ok(state.get_yanks(&owned_channel)))
            })
            .await
            .map_err(HttpError::unavailable)?;
        let is_usable = |report: &ReleaseReport<T>| {
            (report.log_size >= min_size || report.final_yanks.as_ref() == Some(&yanks))
                && (report.derivation_count >= MIN_REUSED_DERIVATION_COUNT
                    || report.finished_at >= arrived_at)
        };
        let platform = query.platform.clone().filter(|_| query.package.is_some());
        let key = (channel.clone(), sequence, query.package.clone(), platform);
        let mirror = self.clone();
        let create_report = async move {
            let _permit = timeout(PERMIT_TIMEOUT, mirror.availability_permits.acquire())
                .await
                .map_err(|_| HttpError::unavailable("too many requests about whole releases"))?;
            let log_size = *mirror.log_size.borrow();
            let rows = mirror
                .run_blocking(move |mirror| mirror.load_rows(&channel, sequence, query))
                .await
                .map_err(HttpError::unavailable)?
                .ok_or_else(|| {
                    HttpError::not_found(format!("the mirror has not seen release {sequence}"))
                })?;
            let is_final = rows.logged.is_applied
                && rows
                    .derivations
                    .values()
                    .all(|derivation| derivation.phase == Phase::Final);
            Ok(ReleaseReport {
                log_size,
                final_yanks: is_final.then(|| rows.yanks.clone()),
                derivation_count: rows.derivations.len(),
                value: compute(mirror.clone(), rows)
                    .await
                    .map_err(HttpError::unavailable)?,
                finished_at: Instant::now(),
            })
        };
        let report = reports.get_report(key, is_usable, create_report).await?;
        Ok(report.value.clone())
    }

    async fn wait_for_entries(&self, min_size: u64) -> Result<(), HttpError> {
        let mut log_sizes = self.log_size.subscribe();
        let result = timeout(
            CATCH_UP_TIMEOUT,
            log_sizes.wait_for(|size| *size >= min_size),
        )
        .await;
        result.map(drop).map_err(|_| {
            HttpError::unavailable(format!(
                "the mirror has applied {} of {min_size} log entries",
                *self.log_size.borrow()
            ))
        })
    }

    fn load_rows(
        &self,
        channel: &ChannelName,
        sequence: u64,
        query: AvailabilityQuery,
    ) -> io::Result<Option<ReleaseRows>> {
        let (logged, yanks) = self.state.read(|state| {
            Ok((
                state.get_release(channel, Some(sequence))?,
                state.get_yanks(channel),
            ))
        })?;
        let Some(logged) = logged else {
            return Ok(None);
        };
        Ok(Some(ReleaseRows {
            derivations: self.load_derivations(&logged, &query)?,
            logged,
            yanks,
            query,
        }))
    }

    /// Returns the derivations of `release`, or of the build graph of the package of `query`.
    fn load_derivations(
        &self,
        logged: &LoggedRelease,
        query: &AvailabilityQuery,
    ) -> io::Result<Derivations> {
        let release = &logged.release;
        if logged.error.is_some() {
            return Ok(Derivations::new());
        }
        if let (Some(name), Some(platform)) = (&query.package, &query.platform) {
            return self.state.read(|state| {
                match state.load_build_graph(release, name, platform)? {
                    Ok(graph) => Ok(state
                        .list_derivations(logged, &graph)?
                        .into_iter()
                        .collect()),
                    Err(_) => Ok(Derivations::new()),
                }
            });
        }
        if !logged.is_applied {
            let message = format!("the mirror is still applying release {}", release.sequence);
            return Err(io::Error::other(message));
        }
        let (ids, view) = self.state.read(|state| {
            Ok((
                list_members(state, &release.channel, release.sequence)?,
                state.view_release(logged)?,
            ))
        })?;
        let unfinished = Derivations::from_iter(view.unfinished);
        // The other rows are final, so they need no common lock.
        let load_derivation = |id: DerivationId| match unfinished.get(&id) {
            Some(derivation) => Ok((id, derivation.clone())),
            None => Ok((id, self.state.read(|state| state.get_derivation(&id))?)),
        };
        ids.into_par_iter().map(load_derivation).collect()
    }

    /// Returns the outputs that this mirror does not store, and restores those of a latest release.
    fn list_missing_outputs(
        &self,
        derivations: &Derivations,
        is_latest: bool,
    ) -> io::Result<HashSet<BlobId>> {
        let ids: HashSet<_> = derivations
            .par_iter()
            .flat_map_iter(|(_, derivation)| derivation.outputs.values())
            .filter_map(|output| Some(output.content.get_blob()?.id))
            .filter(|&id| !self.check_blob(id).unwrap_or(false))
            .collect();
        for &id in ids.iter().filter(|_| is_latest) {
            self.restore_output(id, Requester::Network)?;
            self.repairs.lock().mark_live(id);
        }
        Ok(ids)
    }

    /// Returns the derivations whose runtime closure holds a yanked version. Each has a yanked name or
    /// a yanked dependency, so only the former and the dependents of the latter are read.
    fn list_yanked(&self, rows: &ReleaseRows) -> io::Result<HashSet<DerivationId>> {
        let ReleaseRows { derivations, .. } = rows;
        let mut finder = YankFinder::from_index(&rows.yanks);
        let names = Vec::from_iter(finder.list_names());
        let mut stack = if derivations.len() <= names.len() {
            Vec::from_iter(derivations.keys())
        } else {
            self.list_named_derivations(&rows.logged.release, derivations, &names)?
        };
        let mut dependents = HashMap::<_, Vec<_>>::new();
        for (id, derivation) in derivations.iter().filter(|_| !stack.is_empty()) {
            for dependency in &derivation.dependencies {
                dependents.entry(dependency).or_default().push(id);
            }
        }
        let mut yanked_ids = HashSet::new();
        while let Some(id) = stack.pop() {
            if !yanked_ids.contains(id)
                && self
                    .state
                    .read(|state| finder.find_yank(|| state, *id))?
                    .is_some()
            {
                yanked_ids.insert(*id);
                stack.extend(dependents.remove(id).into_iter().flatten());
            }
        }
        Ok(yanked_ids)
    }

    /// Returns those of `derivations` that have one of `names`, and a platform that an operator has had.
    /// No other has an accepted output.
    fn list_named_derivations<'a>(
        &self,
        release: &Release,
        derivations: &'a Derivations,
        names: &[&PackageName],
    ) -> io::Result<Vec<&'a DerivationId>> {
        let platforms = self
            .state
            .read(|state| Ok(state.get_registry().get_roster_history().list_platforms()))?;
        let mut recipe_ids = HashSet::new();
        for name in names {
            for platform in &platforms {
                let package = self.state.read(|state| {
                    GraphReader::new(|| state).find_package(release, name, platform)
                })?;
                recipe_ids.extend(package.map(|package| package.recipe.compute_id()));
            }
        }
        let named = derivations
            .iter()
            .filter(|(_, derivation)| recipe_ids.contains(&derivation.recipe));
        Ok(named.map(|(id, _)| id).collect())
    }

    async fn remove_ids_stored_by_peers(&self, missing_ids: &mut HashSet<BlobId>) {
        for ids in Vec::from_iter(missing_ids.iter().copied()).chunks(MAX_QUERY_LENGTH) {
            let mut answers = self.fetch_peer_states(ids);
            let other_count = missing_ids.len() - ids.len();
            while missing_ids.len() > other_count
                && let Some((_, answer)) = answers.next().await
            {
                for (id, state) in ids.iter().zip(answer.unwrap_or_default()) {
                    if state == BlobState::Stored {
                        missing_ids.remove(id);
                    }
                }
            }
        }
    }

    /// Finds the accepted packages that need one of `missing_ids`, and counts the others.
    fn summarize_availability(
        &self,
        derivations: &Derivations,
        missing_ids: &HashSet<BlobId>,
        yanked_ids: &HashSet<DerivationId>,
        query: &AvailabilityQuery,
    ) -> io::Result<ReleaseAvailability> {
        let get_recipe = |derivation: &Derivation| {
            self.state
                .read(|state| Ok(state.get_package(&derivation.package)?.recipe.clone()))
        };
        let mut stack = Vec::new();
        let mut dependents = HashMap::<_, Vec<_>>::new();
        for (id, derivation) in derivations.iter().filter(|_| !missing_ids.is_empty()) {
            for (index, dependency) in derivation.dependencies.iter().enumerate() {
                dependents.entry(dependency).or_default().push((id, index));
            }
            for (name, output) in &derivation.outputs {
                let is_missing = output
                    .content
                    .get_blob()
                    .is_some_and(|blob| missing_ids.contains(&blob.id));
                stack.extend(is_missing.then_some((id, name)));
            }
        }
        let mut visited = HashSet::new();
        let mut names = Vec::new();
        let mut unserved_ids = HashSet::new();
        while let Some((id, output)) = stack.pop() {
            if !visited.insert((id, output)) {
                continue;
            }
            // A release's report covers every output, and a package's only `out`.
            if (output.is_default() || query.package.is_none())
                && unserved_ids.insert(id)
                && derivations[id].status.is_accepted()
            {
                names.push(get_recipe(&derivations[id])?.name.clone());
            }
            for &(dependent_id, index) in dependents.get(id).into_iter().flatten() {
                let dependent = &derivations[dependent_id];
                if dependent
                    .outputs
                    .keys()
                    .all(|name| visited.contains(&(dependent_id, name)))
                {
                    continue;
                }
                // A local build needs every input, and any other install only the runtime inputs.
                let is_local = dependent
                    .outputs
                    .values()
                    .any(|output| output.content.is_local());
                if get_recipe(dependent)?
                    .dependencies
                    .iter()
                    .nth(index)
                    .is_some_and(|(input, kind)| {
                        input.output == *output && (is_local || *kind == DependencyKind::Runtime)
                    })
                {
                    stack.extend(dependent.outputs.keys().map(|name| (dependent_id, name)));
                }
            }
        }
        let unavailable_count = names.len() as u32;
        names.sort_unstable();
        names.sort_by_key(|name| Some(name) != query.package.as_ref());
        names.truncate(MAX_UNAVAILABLE_NAME_COUNT);
        let progress = Progress::count_statuses(derivations.iter().map(|(id, derivation)| {
            let has_local_output =
                query.package.is_none() && derivation.is_counted_as_local_build();
            let status = match derivation.status {
                PackageStatus::Installable if has_local_output => PackageStatus::NeedsLocalBuild,
                status => status,
            };
            status.refine(Conditions {
                is_yanked: yanked_ids.contains(id),
                is_unserved: unserved_ids.contains(id),
                ..Conditions::default()
            })
        }));
        Ok(ReleaseAvailability {
            installable_count: progress.installable_count,
            needs_local_build_count: progress.needs_local_build_count,
            yanked_count: progress.yanked_count,
            unavailable_count,
            unavailable_packages: names,
        })
    }
}
