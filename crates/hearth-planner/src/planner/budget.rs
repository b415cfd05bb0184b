//! The budget of the third stage.
//!
//! A difference *propagates* when an action with a direct local input becomes local too. Such an
//! action takes over three times the runs, and every machine that runs a dependent builds it again.
//! So each release has a budget of them for each period. Past the default budget such actions use idle
//! slots. Past a configured one they are not scheduled.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use hearth_core::{ActionId, DerivationId};
use hearth_state::Propagation;

use super::constants::{BUDGET_PERIOD_MS, PACKAGES_PER_PROPAGATION, PROPAGATION_MARGIN};
use super::graph::{Graph, ReleaseIndex, Vertex};
use crate::{DEFAULT_PROPAGATION_BUDGET, Millis};

/// A job's side of the budget.
#[derive(Debug, Default)]
pub(super) struct JobBudget {
    /// Whether its releases are past the default budget of local builds. It then uses idle slots.
    /// With a configured budget, whether it is superseded and waits for the budget of such actions.
    pub is_over_budget: bool,
    /// Whether the budget of local builds has admitted it since it was last unbuildable.
    pub has_admission: bool,
}

/// One release's actions with a direct local input, in the current period.
#[derive(Debug, Default)]
struct Account {
    started_at: Millis,
    open_count: usize,
    finished_count: usize,
    /// The finished actions that became local.
    propagated_count: usize,
}

impl Account {
    /// Includes the open actions that are expected to become local, or with `is_hard` all of them.
    fn predict_propagated_count(&self, is_hard: bool) -> f32 {
        if is_hard {
            return (self.propagated_count + self.open_count) as f32;
        }
        let share = (self.propagated_count + 1) as f32 / (self.finished_count + 1) as f32;
        self.propagated_count as f32
            + (PROPAGATION_MARGIN * share).min(1.0) * self.open_count as f32
    }
}

#[derive(Debug, Default)]
pub(super) struct PropagationBudget {
    min_budget: usize,
    /// Whether a deferred derivation stays unscheduled. Otherwise it uses idle slots.
    pub is_hard: bool,
    accounts: BTreeMap<ReleaseIndex, Account>,
    /// The releases that each admitted derivation counts toward.
    charges: HashMap<DerivationId, Vec<ReleaseIndex>>,
    deferred_ids: BTreeSet<DerivationId>,
    /// The derivations that lost their admission to a configured budget while they were unbuildable.
    suspended_ids: BTreeSet<DerivationId>,
    /// The admission time of each action that no release needed then, and that is open or became local.
    superseded_charges: HashMap<ActionId, Millis>,
}

impl PropagationBudget {
    pub(super) fn new(min_budget: Option<u32>) -> Self {
        Self {
            min_budget: min_budget.unwrap_or(DEFAULT_PROPAGATION_BUDGET) as usize,
            is_hard: min_budget.is_some(),
            ..Self::default()
        }
    }

    /// Whether `get_count` is below the budget for one of `releases`. One is enough, so that no
    /// channel delays another's action.
    fn is_below_budget(
        &self,
        graph: &Graph,
        releases: &[ReleaseIndex],
        get_count: impl Fn(&Account) -> f32,
    ) -> bool {
        releases.iter().any(|index| {
            let changed_count = graph
                .releases
                .get(index)
                .map_or(0, |each| each.changed_count);
            let budget = (changed_count / PACKAGES_PER_PROPAGATION).max(self.min_budget);
            self.accounts
                .get(index)
                .is_none_or(|account| get_count(account) < budget as f32)
        })
    }

    /// Returns whether `vertex`, which has a direct local input, is within a budget. If not, it waits
    /// for [`Self::admit_deferred`].
    pub(super) fn request_admission(
        &mut self,
        now: Millis,
        graph: &Graph,
        vertex: &Vertex,
    ) -> bool {
        if self.is_charged(&vertex.id) {
            return true;
        }
        let get_count = |account: &Account| account.predict_propagated_count(self.is_hard);
        if !self.is_below_budget(graph, &vertex.releases, get_count) {
            self.deferred_ids.insert(vertex.id);
            return false;
        }
        for &index in &vertex.releases {
            self.get_or_add_account(now, index).open_count += 1;
        }
        self.deferred_ids.remove(&vertex.id);
        self.charges.insert(vertex.id, vertex.releases.clone());
        true
    }

    /// Applies the budget to `vertex`, which has a direct local input and an action that it did not
    /// request. A configured budget is charged in [`Self::resume_admission`], before the next run.
    pub(super) fn adopt_derivation(&mut self, now: Millis, graph: &Graph, vertex: &Vertex) {
        if !self.is_hard {
            self.request_admission(now, graph, vertex);
        } else if !self.is_charged(&vertex.id) {
            self.suspended_ids.insert(vertex.id);
        }
    }

    /// Counts a propagation under an earlier planner toward a period that starts `now`.
    pub(super) fn restore_propagation(&mut self, now: Millis, propagation: &Propagation) {
        for &index in &propagation.release_indexes {
            let account = self.get_or_add_account(now, index);
            account.finished_count += 1;
            account.propagated_count += 1;
        }
        if propagation.release_indexes.is_empty() {
            self.admit_superseded_action(now, propagation.action);
        }
    }

    fn get_or_add_account(&mut self, now: Millis, index: ReleaseIndex) -> &mut Account {
        self.accounts.entry(index).or_insert(Account {
            started_at: now,
            ..Account::default()
        })
    }

    /// Charges `vertex`, whose action an earlier planner scheduled, or else suspends it.
    pub(super) fn restore_admission(&mut self, now: Millis, graph: &Graph, vertex: &Vertex) {
        if !self.request_admission(now, graph, vertex) {
            self.suspended_ids.insert(vertex.id);
        }
    }

    /// Withdraws the request or the admission of `id`. Returns the releases that it counted toward.
    pub(super) fn withdraw_request(&mut self, id: &DerivationId) -> Vec<ReleaseIndex> {
        self.deferred_ids.remove(id);
        let indexes = self.charges.remove(id).unwrap_or_default();
        for index in &indexes {
            if let Some(account) = self.accounts.get_mut(index) {
                // It may have been admitted in an earlier period.
                account.open_count = account.open_count.saturating_sub(1);
            }
        }
        indexes
    }

    /// Frees the configured budget that the unbuildable action of the derivations `ids` holds.
    /// A derivation that waits for the next period keeps its request.
    pub(super) fn suspend_admission(&mut self, graph: &Graph, ids: &[DerivationId]) {
        for id in ids {
            if graph
                .get_vertex(id)
                .is_some_and(|vertex| self.is_exhausted(graph, vertex))
            {
                continue;
            }
            if self.is_charged(id) || self.suspended_ids.contains(id) {
                self.withdraw_request(id);
                self.suspended_ids.insert(*id);
            }
        }
    }

    /// Returns whether the action of the derivations `ids` may have runs. After
    /// [`Self::suspend_admission`], that takes a new admission.
    pub(super) fn resume_admission(
        &mut self,
        now: Millis,
        graph: &Graph,
        ids: &[DerivationId],
    ) -> bool {
        if !ids.iter().any(|id| self.suspended_ids.contains(id)) {
            return true;
        }
        let mut vertices = ids.iter().filter_map(|id| graph.get_vertex(id));
        let is_admitted = vertices.any(|vertex| self.request_admission(now, graph, vertex));
        if is_admitted {
            for id in ids {
                self.suspended_ids.remove(id);
                self.deferred_ids.remove(id);
            }
        }
        is_admitted
    }

    /// Returns whether `action`, which no release needs, is within the budget that all such actions share.
    pub(super) fn admit_superseded_action(&mut self, now: Millis, action: ActionId) -> bool {
        if self.superseded_charges.len() < self.min_budget.max(1) {
            self.superseded_charges.insert(action, now);
        }
        self.superseded_charges.contains_key(&action)
    }

    pub(super) fn refund_superseded_action(&mut self, action: &ActionId) {
        self.superseded_charges.remove(action);
    }

    pub(super) fn close_derivation(&mut self, id: &DerivationId, is_local: bool) {
        self.suspended_ids.remove(id);
        for index in self.withdraw_request(id) {
            if let Some(account) = self.accounts.get_mut(&index) {
                account.finished_count += 1;
                account.propagated_count += usize::from(is_local);
            }
        }
    }

    /// Ends the periods that are over. Returns the deferred derivations that the budgets now admit,
    /// preferring those with the most demand.
    pub(super) fn admit_deferred(&mut self, now: Millis, graph: &Graph) -> Vec<DerivationId> {
        self.accounts.retain(|index, account| {
            graph.releases.contains_key(index) && now < account.started_at + BUDGET_PERIOD_MS
        });
        self.superseded_charges
            .retain(|_, admitted_at| now < *admitted_at + BUDGET_PERIOD_MS);
        let mut vertices = Vec::from_iter(
            self.deferred_ids
                .iter()
                .filter_map(|id| graph.get_vertex(id))
                .filter(|vertex| !self.is_spent(graph, vertex)),
        );
        vertices.sort_by(|left, right| right.forecast.demand.total_cmp(&left.forecast.demand));
        vertices.retain(|vertex| self.request_admission(now, graph, vertex));
        Vec::from_iter(vertices.into_iter().map(|vertex| vertex.id))
    }

    pub(super) fn is_charged(&self, id: &DerivationId) -> bool {
        self.charges.contains_key(id)
    }

    pub(super) fn is_deferred(&self, vertex: &Vertex) -> bool {
        self.deferred_ids.contains(&vertex.id)
    }

    /// Whether the scheduled action of the derivations `ids` may use only idle slots.
    pub(super) fn is_over_budget(&self, ids: &[DerivationId]) -> bool {
        !self.is_hard && !ids.is_empty() && ids.iter().all(|id| self.deferred_ids.contains(id))
    }

    /// Whether `vertex` waits for the next period, whatever the open actions' verdicts are.
    pub(super) fn is_exhausted(&self, graph: &Graph, vertex: &Vertex) -> bool {
        self.is_hard && self.is_deferred(vertex) && self.is_spent(graph, vertex)
    }

    fn is_spent(&self, graph: &Graph, vertex: &Vertex) -> bool {
        let get_count = |account: &Account| account.propagated_count as f32;
        !self.is_below_budget(graph, &vertex.releases, get_count)
    }
}
