//! Which runs a job needs. That is a function of its action's votes and of its recipe's history.

use std::cell::LazyCell;

use hearth_core::Level;
use hearth_state::{Action, ActionStatus, Draw};

use super::constants::DRAW_WINDOW_FACTOR;
use super::estimates::{Agreement, Estimates};
use super::job::Job;
use super::tally::{Tally, has_too_few_votes, list_operators};

#[derive(Debug)]
pub(super) enum Demand {
    /// Votes for what `tally` pursues, from at most `max_run_count` further runs.
    Votes {
        tally: Tally,
        max_run_count: usize,
        confirms_outputs: bool,
    },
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
    pub has_serial_job: bool,
}

impl Demand {
    pub(super) fn get_tally(&self) -> Option<&Tally> {
        match self {
            Self::Votes { tally, .. } => Some(tally),
            _ => None,
        }
    }

    pub(super) fn get_purpose(&self) -> Purpose {
        match self {
            Self::Votes {
                confirms_outputs: true,
                ..
            } => Purpose::ConfirmedVote,
            Self::Votes { .. } | Self::Abandonment => Purpose::Vote,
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
                tally: self.count_votes(false),
                max_run_count: usize::MAX,
                confirms_outputs: false,
            }),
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

    fn count_votes(&self, is_disputed: bool) -> Tally {
        let Self { job, estimates, .. } = *self;
        let window_length = DRAW_WINDOW_FACTOR * self.draw.rule.quorum_size() as usize;
        let window =
            LazyCell::new(|| Vec::from_iter(list_operators(self.draw).take(window_length)));
        let is_credible = |operator| {
            !estimates.is_suspected(operator)
                && (job.find_run(operator).is_some()
                    || (job.is_inherited && estimates.is_trusted(operator))
                    || window.contains(&operator))
        };
        Tally::new(
            self.action,
            self.draw,
            job.id.level,
            is_disputed,
            is_credible,
        )
    }

    /// A few unlucky runs can dispute a package that mostly reproduces, so the base level goes on
    /// while an output can still win. Earlier actions of the recipe may have settled that.
    fn compute_disputed_demand(&self) -> Option<Demand> {
        let tally = self.count_votes(true);
        let is_hopeless = matches!(
            self.job.prior.agreement,
            Agreement::Escalated | Agreement::Unreproducible
        ) && tally.get_leader_support() <= 1;
        // A proof leaves out one voucher, and takes one more to make up for it.
        let proof_size = self.draw.rule.quorum_size() as usize + 2;
        let max_run_count = tally.count_tolerated_votes(self.dispute_budget, proof_size);
        (!is_hopeless && !self.has_serial_job && max_run_count > 0).then_some(Demand::Votes {
            tally,
            max_run_count,
            confirms_outputs: false,
        })
    }

    fn compute_serial_demand(&self) -> Demand {
        let tally = self.count_votes(false);
        if tally.is_exhausted(self.draw) {
            return Demand::Abandonment;
        }
        Demand::Votes {
            tally,
            max_run_count: usize::MAX,
            confirms_outputs: self.job.prior.agreement != Agreement::Unreproducible
                && has_too_few_votes(self.draw),
        }
    }
}
