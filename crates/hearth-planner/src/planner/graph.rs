//! The open derivations: those that a live release needs and that have no verdict.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hearth_core::{ActionId, ChannelName, DerivationId, OperatorId, TrustDomain};

use super::constants::MAX_EXPRESS_PACKAGE_COUNT;
use super::estimates::{FirstBuilds, Prior, Slowdown};
use super::fleet::PlatformIndex;
use super::job::{Job, Stage};
use super::priority::VertexForecast;
use crate::Millis;

/// The index of a release's log entry.
pub(super) type ReleaseIndex = u64;

/// A release, with the derivations that it was the first to need.
#[derive(Debug)]
pub(super) struct OpenRelease {
    pub channel: ChannelName,
    pub sequence: u64,
    pub domain: TrustDomain,
    pub reference_operator: Option<OperatorId>,
    pub opened_at: Millis,
    /// The number of derivations that it opened, including those that have finished since.
    pub package_count: usize,
    /// The sum of their demands.
    pub demand: f32,
    /// [`hearth_state::LoggedRelease::added_count`]. Unlike `package_count`, it is the same for every planner.
    pub changed_count: usize,
    /// When its actions are due, unless their own chains take longer.
    pub due_at: Millis,
    pub slowdown: Slowdown,
    /// It has no samples if the release is small.
    pub first_builds: FirstBuilds,
}

impl OpenRelease {
    pub(super) fn is_small(&self) -> bool {
        self.package_count <= MAX_EXPRESS_PACKAGE_COUNT
    }
}

#[derive(Debug)]
pub(super) struct Vertex {
    pub id: DerivationId,
    /// For each channel that needs it, the release that first did.
    pub releases: Vec<ReleaseIndex>,
    pub platform: PlatformIndex,
    pub prior: Prior,
    pub demand: f32,
    /// Whether it is the check of a run-time replacement, for which the whole release's users wait.
    pub is_expedited: bool,
    /// Indexes into [`Graph::vertices`].
    pub dependencies: Vec<u32>,
    pub dependents: Vec<u32>,
    /// The action that it resolves to now, on bound or speculative inputs.
    pub action: Option<ActionId>,
    /// The action whose draw was last requested.
    pub requested_action: Option<ActionId>,
    /// Whether `action` has a bound or a speculative output.
    pub has_output: bool,
    /// The action whose speculative outputs have a rival.
    pub contested_action: Option<ActionId>,
    /// Whether its output is such a one, or was built on one.
    pub has_doubtful_output: bool,
    /// Whether a dependency's is. No release counts on its action then.
    pub has_doubtful_input: bool,
    pub forecast: VertexForecast,
}

#[derive(Debug, Default)]
pub(super) struct Graph {
    /// Each comes after its dependencies. A closed one is `None` until the next compaction.
    pub vertices: Vec<Option<Vertex>>,
    indexes: HashMap<DerivationId, u32>,
    pub releases: BTreeMap<ReleaseIndex, OpenRelease>,
    /// The number of vertices that the last forecast did not see.
    pub added_count: usize,
}

impl Graph {
    pub(super) fn count_vertices(&self) -> usize {
        self.indexes.len()
    }

    pub(super) fn get_index(&self, id: &DerivationId) -> Option<u32> {
        self.indexes.get(id).copied()
    }

    pub(super) fn get_vertex(&self, id: &DerivationId) -> Option<&Vertex> {
        self.vertices[self.get_index(id)? as usize].as_ref()
    }

    pub(super) fn get_vertex_mut(&mut self, id: &DerivationId) -> Option<&mut Vertex> {
        self.vertices[*self.indexes.get(id)? as usize].as_mut()
    }

    /// Returns those of `indexes` that are open.
    pub(super) fn list_vertices<'a>(
        &'a self,
        indexes: &'a [u32],
    ) -> impl Iterator<Item = &'a Vertex> {
        indexes
            .iter()
            .filter_map(|&index| self.vertices[index as usize].as_ref())
    }

    pub(super) fn list_ids(&self, indexes: &[u32]) -> Vec<DerivationId> {
        self.list_vertices(indexes).map(|each| each.id).collect()
    }

    /// Returns the vertex that needs the job, if any.
    pub(super) fn find_owner(&self, job: &Job) -> Option<&Vertex> {
        self.get_vertex(&job.derivation)
            .filter(|vertex| vertex.action == Some(job.id.action))
    }

    /// Returns those of `indexes` that are open.
    pub(super) fn list_releases<'a>(
        &'a self,
        indexes: &'a [ReleaseIndex],
    ) -> impl Iterator<Item = &'a OpenRelease> + Clone {
        indexes.iter().filter_map(|index| self.releases.get(index))
    }

    /// Notes in `job` what needs it. `ids` are the derivations that resolve to its action.
    pub(super) fn assign_owners(&self, job: &mut Job, ids: &[DerivationId]) {
        let owners = ids
            .iter()
            .filter_map(|id| self.get_vertex(id))
            .filter(|vertex| vertex.action == Some(job.id.action) && !vertex.has_doubtful_input);
        job.releases = Vec::from_iter(owners.clone().flat_map(|vertex| &vertex.releases).copied());
        job.releases.sort_unstable();
        job.releases.dedup();
        job.release = job.releases.first().copied().or(job.release);
        if let Some(owner) = owners.min_by_key(|vertex| vertex.forecast.due_at) {
            job.derivation = owner.id;
        }
        let mut releases = self.list_releases(&job.releases);
        if job.stage == Stage::Drawing {
            let operators = releases
                .clone()
                .filter_map(|release| release.reference_operator);
            job.escalation.reference_operators = operators.collect();
        }
        if let Some(release) = releases.next() {
            job.prior.apply_slowdown(release.slowdown);
            job.prior.release_work_ms = release.first_builds.get_mean_work();
        }
    }

    pub(super) fn add_vertex(&mut self, vertex: Vertex) {
        let index = self.vertices.len() as u32;
        for &dependency in &vertex.dependencies {
            if let Some(dependency) = &mut self.vertices[dependency as usize] {
                dependency.dependents.push(index);
            }
        }
        self.indexes.insert(vertex.id, index);
        self.vertices.push(Some(vertex));
        self.added_count += 1;
    }

    pub(super) fn remove_vertex(&mut self, id: &DerivationId) -> Option<Vertex> {
        self.vertices[self.indexes.remove(id)? as usize].take()
    }

    pub(super) fn remove_finished_releases(&mut self) {
        let indexes = self
            .vertices
            .iter()
            .flatten()
            .flat_map(|vertex| &vertex.releases);
        let indexes = foldhash::HashSet::from_iter(indexes);
        self.releases.retain(|index, _| indexes.contains(index));
    }

    /// Drops the closed vertices once they are the majority.
    pub(super) fn compact(&mut self) {
        if 2 * self.indexes.len() >= self.vertices.len() {
            return;
        }
        let mut new_indexes = Vec::with_capacity(self.vertices.len());
        self.indexes = HashMap::default();
        for vertex in std::mem::take(&mut self.vertices) {
            new_indexes.push(vertex.is_some().then_some(self.vertices.len() as u32));
            if let Some(vertex) = vertex {
                let dependencies = vertex
                    .dependencies
                    .iter()
                    .filter_map(|&index| new_indexes[index as usize])
                    .collect();
                self.add_vertex(Vertex {
                    dependencies,
                    dependents: Vec::new(),
                    ..vertex
                });
            }
        }
    }
}
