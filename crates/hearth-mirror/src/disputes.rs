//! Ranks the disputes of a release by the local builds that they cause.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use hearth_api::build_times::fetch_build_seconds;
use hearth_api::mirror::AvailabilityQuery;
use hearth_api::report_package;
use hearth_api::status::{
    Dispute, DisputeCost, MAX_LISTED_PACKAGE_COUNT, ReleaseDisputes, describe_dispute,
    find_dispute_stage,
};
use hearth_core::{
    ChannelName, DependencyKind, DerivationId, Object, ObjectId, ObjectSource, OutputName,
    list_packages,
};
use hearth_io::HttpError;
use hearth_state::{Derivation, LoggedRelease, PackageGraph, PackageIndex};
use rayon::prelude::*;

use crate::Mirror;
use crate::availability::{Derivations, ReleaseRows};

pub(crate) async fn get_disputes(
    State(mirror): State<Arc<Mirror>>,
    Path(release): Path<(ChannelName, u64)>,
    Query(query): Query<AvailabilityQuery>,
) -> Result<Json<ReleaseDisputes>, HttpError> {
    let query = AvailabilityQuery {
        min_size: query.min_size,
        ..AvailabilityQuery::default()
    };
    let rank = async |mirror: Arc<Mirror>, rows: ReleaseRows| {
        mirror
            .run_blocking(move |mirror| mirror.rank_disputes(&rows.logged, &rows.derivations))
            .await
    };
    let report = mirror.share_report(&mirror.dispute_reports, release, query, rank);
    report.await.map(Json)
}

/// Locks the state for each object, so that reading a whole release does not stop the follower.
struct Objects<'a>(&'a Mirror);

impl ObjectSource for Objects<'_> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        Some(self.0.state.read(|state| state.get_object(id)).ok()??.1)
    }
}

impl Mirror {
    /// Call it on a blocking thread of the runtime.
    fn rank_disputes(
        &self,
        logged: &LoggedRelease,
        rows: &Derivations,
    ) -> io::Result<ReleaseDisputes> {
        let read_cost = |(id, derivation): (&DerivationId, &Arc<Derivation>)| {
            self.state
                .read(|state| {
                    let action = derivation.action.map(|id| state.get_action(&id));
                    let Some(action) = action
                        .transpose()?
                        .flatten()
                        .filter(|action| find_dispute_stage(action).is_some())
                    else {
                        return Ok(None);
                    };
                    let recipe = &state.get_package(&derivation.package)?.recipe;
                    Ok(describe_dispute(recipe, &action).map(|cost| (*id, cost)))
                })
                .transpose()
        };
        let mut costs: HashMap<_, _> = rows
            .par_iter()
            .filter_map(read_cost)
            .collect::<io::Result<_>>()?;
        if costs.is_empty() {
            return Ok(ReleaseDisputes::default());
        }
        let packages =
            list_packages(&Objects(self), logged.release.root).map_err(io::Error::other)?;
        let graph = PackageGraph::new(packages).map_err(io::Error::other)?;
        let ids = graph.compute_derivation_ids();
        let derivations: Vec<_> = ids
            .iter()
            .map(|id| {
                rows.get(id)
                    .map(Arc::as_ref)
                    .ok_or_else(|| io::Error::other(format!("derivation {id} is missing")))
            })
            .collect::<Result<_, _>>()?;
        let mut disputes = Vec::from_iter(
            (0..)
                .zip(&ids)
                .filter_map(|(index, id)| Some((index, costs.remove(id)?))),
        );
        let mut local_costs = Vec::from_iter(
            disputes
                .iter_mut()
                .filter(|(_, cost)| !cost.local_outputs.is_empty()),
        );
        let recipes = Vec::from_iter(
            local_costs
                .iter()
                .map(|(index, _)| &*graph.get_package(*index).recipe),
        );
        let charter = self
            .state
            .read(|state| Ok(state.get_registry().get_charter().clone()))?;
        let seconds = tokio::runtime::Handle::current().block_on(fetch_build_seconds(
            &self.http,
            &charter.services.schedulers,
            &recipes,
        ));
        for ((_, cost), seconds) in local_costs.iter_mut().zip(seconds) {
            cost.local_build_seconds = seconds;
        }
        for batch in disputes.chunks_mut(u64::BITS as usize) {
            count_affected_installs(&graph, &derivations, batch);
        }
        disputes.sort_by_key(|(index, cost)| {
            let total_seconds = cost.demand.saturating_mul(cost.local_build_seconds);
            (
                Reverse((total_seconds, cost.demand, cost.stage)),
                &graph.get_package(*index).recipe.name,
            )
        });
        let dispute_count = disputes.len() as u32;
        disputes.truncate(MAX_LISTED_PACKAGE_COUNT);
        let dependent_counts =
            graph.count_dependents(&Vec::from_iter(disputes.iter().map(|(index, _)| *index)));
        let create_dispute = |((index, cost), dependent_count): ((PackageIndex, _), _)| {
            let package = self.state.read(|state| {
                report_package(state, derivations[index as usize], dependent_count)
            })?;
            Ok(Dispute {
                package,
                cost: Some(cost),
            })
        };
        let disputes = disputes
            .into_iter()
            .zip(dependent_counts)
            .map(create_dispute);
        Ok(ReleaseDisputes {
            dispute_count,
            disputes: disputes.collect::<io::Result<_>>()?,
        })
    }
}

/// Counts the packages whose install runs the build of each of at most 64 `disputes`, in one pass.
fn count_affected_installs(
    graph: &PackageGraph,
    derivations: &[&Derivation],
    disputes: &mut [(PackageIndex, DisputeCost)],
) {
    let is_local = |index: PackageIndex, output: &OutputName| {
        derivations[index as usize]
            .outputs
            .get(output)
            .is_some_and(|each| each.content.is_local())
    };
    // For each package, the disputes that a bound output needs, and those that a local one needs.
    let mut masks = vec![[0u64; 2]; derivations.len()];
    for (bit, (index, _)) in disputes.iter().enumerate() {
        masks[*index as usize][1] = 1 << bit;
    }
    for (index, package) in (0..).zip(graph.get_packages()) {
        let [mut bound_mask, mut local_mask] = masks[index as usize];
        for ((input, kind), &dependency) in package
            .recipe
            .dependencies
            .iter()
            .zip(graph.get_dependencies(index))
        {
            let mask = masks[dependency as usize][usize::from(is_local(dependency, &input.output))];
            local_mask |= mask;
            if *kind == DependencyKind::Runtime {
                bound_mask |= mask;
            }
        }
        masks[index as usize] = [bound_mask, local_mask];
        let mut mask =
            masks[index as usize][usize::from(is_local(index, OutputName::get_default()))];
        while mask != 0 {
            let (_, cost) = &mut disputes[mask.trailing_zeros() as usize];
            cost.affected_count += 1;
            cost.demand = cost.demand.saturating_add(package.package.metadata.demand);
            mask &= mask - 1;
        }
    }
}
