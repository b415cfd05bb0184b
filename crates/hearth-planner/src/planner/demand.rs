//! Which runs a job needs. That is a function of its action's votes and of its recipe's history.

use std::cell::LazyCell;

use hearth_core::Level;
use hearth_state::{Action, ActionStatus, Draw};

use super::constants::{DRAW_WINDOW_FACTOR, PROBE_RUN_COUNT};
use super::estimates::{Agreement, Estimates};
use super::job::Job;
use super::tally::{Tally, has_only_differing_runs, has_too_few_votes, list_operators, list_votes};

#[derive(Debug)]
pub(super) enum Demand {
    /// Votes for what `tally` pursues, from at most `max_run_count` further runs.
    Votes {
        tally: Tally,
        max_run_count: usize,
        confirms_outputs: bool,
    },
    /// `run_count` serial runs, which test whether a recipe that was local still differs.
    Probes { tally: Tally, run_count: usize },
    /// No run, because the serial level is ahead of the base level's dispute proof.
    BaseProof,
    /// No run, because the serial level has shown that the runs differ. It is abandoned.
    Abandonment,
    /// See [`Draw::needs_repeats`].
    Repeats,
    /// A few runs, to rebuild a lost output.
    Restoration,
    /// Only the runs of [`Job::extra_operators`].
    ExtraRuns,
}

/// What a job remembers of its last [`Demand`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Purpose {
    Vote,
    /// A vote whose run has up to [`hearth_api::scheduler::MAX_FINAL_RUN_COUNT`] builds.
    ConfirmedVote,
    Repeat,
    /// The level needs no vote.
    #[default]
    Rebuild,
}

impl Purpose {
    pub(super) fn is_vote(self) -> bool {
        matches!(self, Self::Vote | Self::ConfirmedVote)
    }
}

/// The arguments of [`Self::compute_demand`].
pub(super) struct DemandInput<'a> {
    pub job: &'a Job,
    pub action: &'a Action,
    pub draw: &'a Draw,
    pub estimates: &'a Estimates,
    /// [`crate::Limits::dispute_budget`].
    pub dispute_budget: usize,
    /// The job of the action's other level.
    pub other_job: Option<&'a Job>,
}

impl Demand {
    pub(super) fn get_tally(&self) -> Option<&Tally> {
        match self {
            Self::Votes { tally, .. } | Self::Probes { tally, .. } => Some(tally),
            _ => None,
        }
    }

    pub(super) fn get_purpose(&self) -> Purpose {
        match self {
            Self::Votes {
                confirms_outputs: true,
                ..
            } => Purpose::ConfirmedVote,
            Self::Votes { .. } | Self::Probes { .. } | Self::BaseProof | Self::Abandonment => {
                Purpose::Vote
            }
            Self::Repeats => Purpose::Repeat,
            Self::Restoration | Self::ExtraRuns => Purpose::Rebuild,
        }
    }
}

impl DemandInput<'_> {
    pub(super) fn compute_demand(&self) -> Demand {
        if self.draw.needs_repeats(self.action) {
            return Demand::Repeats;
        }
        let demand = match (self.action.status, self.job.id.level) {
            (ActionStatus::Building(Level::Base), Level::Base) => Some(Demand::Votes {
                tally: self.count_votes(Level::Base, false),
                max_run_count: usize::MAX,
                confirms_outputs: false,
            }),
            (ActionStatus::Building(Level::Base), Level::Serial) => self.compute_early_demand(),
            (ActionStatus::Building(Level::Serial), Level::Base) => self.compute_disputed_demand(),
            (ActionStatus::Building(Level::Serial), Level::Serial) => {
                Some(self.compute_serial_demand())
            }
            _ => None,
        };
        demand.unwrap_or(match self.job.rebuild_index {
            Some(_) => Demand::Restoration,
            None => Demand::ExtraRuns,
        })
    }

    /// Whether the job, of the base level, may start the serial level before its dispute proof: no two
    /// runs agree, and the recipe was disputed last time.
    pub(super) fn expects_dispute(&self) -> bool {
        if !self.has_disputed_history()
            || self.job.id.level != Level::Base
            || self.action.status != ActionStatus::Building(Level::Base)
            || self.job.releases.is_empty()
            || self.job.budget.is_over_budget
            || self.job.recipe.skips_serial
            || has_too_few_votes(self.draw)
        {
            return false;
        }
        self.count_votes(Level::Base, true).get_leader_support() <= 1
    }

    fn has_disputed_history(&self) -> bool {
        matches!(
            self.job.prior.agreement,
            Agreement::Escalated | Agreement::Unreproducible
        )
    }

    fn count_votes(&self, level: Level, is_disputed: bool) -> Tally {
        let Self { job, estimates, .. } = *self;
        let window_length = DRAW_WINDOW_FACTOR * self.draw.rule.quorum_size() as usize;
        let window =
            LazyCell::new(|| Vec::from_iter(list_operators(self.draw).take(window_length)));
        let is_credible = |operator| {
            !estimates.is_suspected(operator)
                && (job.find_run(operator).is_some()
                    || (job.inheritance.is_inherited && estimates.is_trusted(operator))
                    || window.contains(&operator))
        };
        Tally::new(self.action, self.draw, level, is_disputed, is_credible)
    }

    /// A few unlucky runs can dispute a package that mostly reproduces, so the base level goes on
    /// while an output can still win. Earlier actions of the recipe may have settled that.
    fn count_further_base_runs(&self, tally: &Tally) -> usize {
        if self.has_disputed_history() && tally.get_leader_support() <= 1 {
            return 0;
        }
        // A proof leaves out one voucher, and takes one more to make up for it. Colluders who vote
        // unasked shorten it, because their votes pass the count clause with a few honest ones.
        let rule = &self.draw.rule;
        let count_clause_size = rule
            .count_threshold()
            .saturating_sub(tally.count_doubtful_votes());
        let proof_size = count_clause_size.min(rule.quorum_size() as usize) + 2;
        tally.count_tolerated_votes(self.dispute_budget, proof_size)
    }

    /// The job has the base level of an action with a dispute proof.
    fn compute_disputed_demand(&self) -> Option<Demand> {
        let tally = self.count_votes(Level::Base, true);
        let max_run_count = self.count_further_base_runs(&tally);
        (self.other_job.is_none() && max_run_count > 0).then_some(Demand::Votes {
            tally,
            max_run_count,
            confirms_outputs: false,
        })
    }

    /// The job has the serial level of an action without a dispute proof, so no vote can end it yet.
    fn compute_early_demand(&self) -> Option<Demand> {
        let base = Self {
            job: self.other_job?,
            other_job: Some(self.job),
            ..*self
        };
        let demand = base
            .expects_dispute()
            .then(|| self.compute_serial_demand())?;
        Some(match demand {
            Demand::Abandonment => Demand::BaseProof,
            Demand::Votes { tally, .. } if tally.is_complete(self.draw) => Demand::BaseProof,
            _ => demand,
        })
    }

    fn compute_serial_demand(&self) -> Demand {
        let tally = self.count_votes(Level::Serial, false);
        match self.count_missing_probes(&tally) {
            _ if tally.is_exhausted(self.draw) => Demand::Abandonment,
            Some(0) => Demand::Abandonment,
            Some(run_count) => Demand::Probes { tally, run_count },
            None => Demand::Votes {
                tally,
                max_run_count: usize::MAX,
                confirms_outputs: self.job.prior.agreement != Agreement::Unreproducible
                    && has_too_few_votes(self.draw),
            },
        }
    }

    /// Returns how many more serial runs must differ, if this very recipe was local and no two runs of
    /// either level agree. The probes alone would give up 8% of the packages whose runs agree 70% of
    /// the time, so the roster must be large enough for the base level to have excluded those.
    /// Only successes that this planner assigned and timed count, so colluders cannot volunteer.
    fn count_missing_probes(&self, tally: &Tally) -> Option<usize> {
        let probes = list_votes(self.action, Level::Serial).filter(|vote| {
            let run = self.job.find_run(vote.operator);
            self.estimates.is_trusted(vote.operator)
                && run.is_some_and(|run| run.has_ticket && run.is_credible)
        });
        let probe_count = probes.clone().count();
        (self.job.prior.agreement == Agreement::Unreproducible
            && self.draw.rule.quorum_size() as usize > PROBE_RUN_COUNT
            && !has_too_few_votes(self.draw)
            && tally.get_leader_support() <= 1
            && self.count_votes(Level::Base, true).get_leader_support() <= 1
            && (probe_count < 2 || has_only_differing_runs(self.action, probes)))
        .then(|| PROBE_RUN_COUNT.saturating_sub(probe_count))
    }
}
