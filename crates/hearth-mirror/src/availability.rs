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
use hearth_core::{BlobId, ChannelName, DependencyKind, DerivationId};
use hearth_io::{Borsh, HttpError};
use hearth_state::{Conditions, Derivation, LoggedRelease, PackageStatus, Progress, YankFinder};
use rayon::prelude::*;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::Mirror;
use crate::eviction::Requester;
use crate::follower::list_members;
use crate::repair::MAX_QUERY_LENGTH;

/// Each request holds the derivations of one release in memory.
pub(crate) const MAX_CONCURRENT_REQUEST_COUNT: usize = 2;
/// How long a request waits for the log entries that the client has seen, and then for a permit.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);

type Derivations = HashMap<DerivationId, Arc<Derivation>>;

pub(crate) async fn get_availability(
    State(mirror): State<Arc<Mirror>>,
    Path((channel, sequence)): Path<(ChannelName, u64)>,
    Query(query): Query<AvailabilityQuery>,
) -> Result<Borsh<ReleaseAvailability>, HttpError> {
    let permit = mirror.admit_release_query(query.min_size).await?;
    let check_locally = move |mirror: &Mirror| {
        let find_release = |sequence| {
            mirror
                .state
                .read(|state| state.get_release(&channel, sequence))
        };
        let Some(release) = find_release(Some(sequence))? else {
            return io::Result::Ok(None);
        };
        let derivations = mirror.load_derivations(&release, &query)?;
        let is_latest = find_release(None)?.as_ref() == Some(&release);
        Ok(Some((
            mirror.list_missing_outputs(&derivations, is_latest)?,
            mirror.list_yanked(&channel, &derivations)?,
            derivations,
            query,
            permit,
        )))
    };
    let (mut missing_ids, yanked_ids, derivations, query, permit) = mirror
        .run_blocking(check_locally)
        .await
        .map_err(HttpError::unavailable)?
        .ok_or_else(|| {
            HttpError::not_found(format!("the mirror has not seen release {sequence}"))
        })?;
    mirror.remove_ids_stored_by_peers(&mut missing_ids).await;
    let summarize = move |mirror: &Mirror| {
        (
            mirror.summarize_availability(&derivations, &missing_ids, &yanked_ids, &query),
            permit,
        )
            .0
    };
    mirror
        .run_blocking(summarize)
        .await
        .map(Borsh)
        .map_err(HttpError::unavailable)
}

impl Mirror {
    /// Waits until `min_size` log entries are applied, and then for a permit.
    pub(crate) async fn admit_release_query(
        &self,
        min_size: u64,
    ) -> Result<OwnedSemaphorePermit, HttpError> {
        let mut log_sizes = self.log_size.subscribe();
        if timeout(WAIT_TIMEOUT, log_sizes.wait_for(|size| *size >= min_size))
            .await
            .is_err()
        {
            let message = format!(
                "the mirror has applied {} of {} log entries",
                *self.log_size.borrow(),
                min_size
            );
            return Err(HttpError::unavailable(message));
        }
        let permit = timeout(
            WAIT_TIMEOUT,
            self.availability_permits.clone().acquire_owned(),
        )
        .await;
        permit
            .map_err(|_| HttpError::unavailable("too many requests about whole releases"))?
            .map_err(HttpError::unavailable)
    }

    /// Returns the derivations of `release`, or of the build graph of the package of `query`.
    pub(crate) fn load_derivations(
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

    /// Returns the derivations whose runtime closure holds a version that is yanked from `channel`.
    fn list_yanked(
        &self,
        channel: &ChannelName,
        derivations: &Derivations,
    ) -> io::Result<HashSet<DerivationId>> {
        let mut finder = self.state.read(|state| YankFinder::new(state, channel))?;
        let mut yanked_ids = HashSet::new();
        for id in derivations.keys() {
            let yank = self.state.read(|state| finder.find_yank(|| state, *id))?;
            yanked_ids.extend(yank.map(|_| *id));
        }
        Ok(yanked_ids)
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
