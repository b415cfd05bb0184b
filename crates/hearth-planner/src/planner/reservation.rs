//! The minimum share of each flow, in a fleet of any size.
//!
//! A job that waits, or whose runs would be preempted again, requests a *reservation*: one run that goes
//! ahead of every queue and is protected for the job's interval. Its flow earns credit at the rate of
//! its share and pays in advance, so a hung build holds no more than that share. Requests are served by
//! fair queueing, so a long interval neither starves nor delays the short ones.

use std::collections::BTreeMap;

use hearth_core::OperatorId;

use super::admission::Flow;
use super::constants::{MAX_BACKOFF_MS, MIN_SHARE, MIN_SHARE_SLOT_COUNT, REVIEW_INTERVAL_MS};
use super::estimates::Estimates;
use super::fleet::{Fleet, PlatformIndex};
use super::job::Job;
use super::job_table::JobTable;
use super::run::{Run, RunState};
use crate::Millis;
use crate::protocol::{Class, JobId};

#[derive(Debug, Clone, Copy, Default, PartialEq)]
enum Status {
    #[default]
    Unrequested,
    /// The interval is fixed, so that a cost cannot grow faster than the credit. The request is
    /// repeated if the job is preempted, or turns out to need less than half.
    Requested {
        interval_ms: Millis,
    },
    Granted {
        granted_at: Millis,
        paid_ms: Millis,
    },
}

/// How strong the evidence is that a job's build ends.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TerminationEvidence {
    #[default]
    None,
    /// A success that may be forged, or a known build time while at most one operator's run seems to hang.
    Weak,
    /// See [`Job::is_expected_to_finish`].
    Strong,
}

/// Background jobs have one account for each kind of evidence. Those that end would otherwise wait in
/// proportion to the number of superseded builds that hang.
type AccountKey = (Flow, Option<TerminationEvidence>);

impl Job {
    pub(super) fn classify_termination(&self, estimates: &Estimates) -> TerminationEvidence {
        if self.is_expected_to_finish(estimates) {
            TerminationEvidence::Strong
        } else if self.hedging.success_count > 0
            || (self.count_runs(Run::is_stalled) <= 1 && self.has_known_duration(estimates))
        {
            TerminationEvidence::Weak
        } else {
            TerminationEvidence::None
        }
    }
}

/// A job's side of its reservations.
#[derive(Debug, Default)]
pub(super) struct Reservation {
    status: Status,
    account: AccountKey,
    /// The value of [`Job::classify_termination`] at the last selection.
    pub evidence: TerminationEvidence,
    /// This plus its interval is its position among the requests. It is kept while its reservations
    /// are unused or end in votes, so that the job gets a whole quorum before the next one starts.
    start_tag: Option<u64>,
}

impl Reservation {
    pub(super) fn is_granted(&self) -> bool {
        matches!(self.status, Status::Granted { .. })
    }
}

#[derive(Debug, Default)]
struct Account {
    /// The slot time that the flow has used and not yet earned. It may reach [`MAX_BACKOFF_MS`].
    /// A negative value is saved for the first request. Without a request it returns to 0 gradually, so
    /// one that is withdrawn for a moment loses little.
    debt_ms: f64,
    /// The credit that each request would have had, with an equal part of every moment's.
    virtual_time_ms: f64,
    /// The interval of each request, by its position.
    requests: BTreeMap<(u64, JobId), Millis>,
}

#[derive(Debug, Default)]
pub(super) struct Reservations(BTreeMap<(PlatformIndex, AccountKey), Account>);

impl Reservations {
    fn get_account(&mut self, job: &Job) -> &mut Account {
        self.0
            .entry((job.platform, job.reservation.account.clone()))
            .or_default()
    }

    /// Credits one review interval, and grants the requests that are paid for.
    pub(super) fn grant_requests(&mut self, now: Millis, fleet: &Fleet, jobs: &mut JobTable) {
        let platforms = Vec::from_iter(self.0.keys().map(|key| key.0));
        self.0.retain(|&(platform, _), account| {
            let flow_count = platforms.iter().filter(|each| **each == platform).count();
            let slot_count =
                (MIN_SHARE * fleet.platforms[platform].slot_count).max(MIN_SHARE_SLOT_COUNT);
            let credit_ms = f64::from(slot_count) * REVIEW_INTERVAL_MS as f64 / flow_count as f64;
            if account.requests.is_empty() {
                account.debt_ms -= account.debt_ms.clamp(-credit_ms, credit_ms);
                return account.debt_ms != 0.0;
            }
            account.debt_ms -= credit_ms;
            account.virtual_time_ms += credit_ms / account.requests.len() as f64;
            while let Some((&(_, id), &paid_ms)) = account.requests.first_key_value() {
                if account.debt_ms + paid_ms as f64 > MAX_BACKOFF_MS as f64 {
                    break;
                }
                account.requests.pop_first();
                account.debt_ms += paid_ms as f64;
                if let Some(job) = jobs.reselect_job(id) {
                    job.reservation.status = Status::Granted {
                        granted_at: now,
                        paid_ms,
                    };
                }
            }
            true
        });
    }

    /// Makes or withdraws the job's request.
    pub(super) fn set_request(&mut self, job: &mut Job, is_requested: bool) {
        let is_background = *job.get_flow() == Flow::Background;
        let key = (
            job.get_flow().clone(),
            is_background.then_some(job.reservation.evidence),
        );
        let is_same_flow = job.reservation.account == key;
        match (job.reservation.status, job.reservation.start_tag) {
            (Status::Granted { .. }, _) => return,
            (Status::Requested { interval_ms }, _)
                if is_requested
                    && is_same_flow
                    && (job.interval_ms..=job.compute_interval_ms(0).saturating_mul(2))
                        .contains(&interval_ms) =>
            {
                return;
            }
            (Status::Requested { interval_ms }, Some(tag)) => {
                job.reservation.start_tag = None;
                self.get_account(job)
                    .requests
                    .remove(&(tag.saturating_add(interval_ms), job.id));
            }
            _ => {}
        }
        job.reservation.status = Status::Unrequested;
        if is_requested {
            let kept_tag = job.reservation.start_tag.filter(|_| is_same_flow);
            job.reservation.account = key;
            let account = self.get_account(job);
            let interval_ms = job.compute_interval_ms(0);
            let tag = (account.virtual_time_ms as u64).min(kept_tag.unwrap_or(u64::MAX));
            account
                .requests
                .insert((tag.saturating_add(interval_ms), job.id), interval_ms);
            job.reservation.status = Status::Requested { interval_ms };
            job.reservation.start_tag = Some(tag);
        }
    }

    /// Ends the job's reservation, and refunds the time that it did not use.
    pub(super) fn release_grant(&mut self, now: Millis, job: &mut Job) {
        let Status::Granted {
            granted_at,
            paid_ms,
        } = job.reservation.status
        else {
            return;
        };
        let mut used_ms = 0;
        for run in job.runs.iter_mut().filter(|run| run.is_reserved) {
            if run.is_queued() {
                run.protected_ms = 0;
            } else {
                used_ms = paid_ms.min(now - granted_at.max(run.times.leased_at));
            }
            let has_vote = matches!(run.get_state(), RunState::Completed(_) | RunState::Recorded);
            if !has_vote && !run.is_queued() {
                job.reservation.start_tag = None;
            }
            run.is_reserved = false;
            run.class = Class::Idle;
        }
        self.get_account(job).debt_ms -= (paid_ms - used_ms) as f64;
        job.reservation.status = Status::Unrequested;
    }

    /// Ends a reservation whose run has ended or is no longer protected. Otherwise returns when it does.
    pub(super) fn expire_grant(&mut self, now: Millis, job: &mut Job) -> Option<Millis> {
        let run = job
            .runs
            .iter()
            .find(|run| run.is_reserved && !run.is_queued())?;
        if run.is_running() && now < run.get_protected_until() {
            return Some(run.get_protected_until());
        }
        self.release_grant(now, job);
        job.reselect_at = 0;
        None
    }

    /// Gives a granted reservation to the run of one of `operators`, or else updates the request.
    /// A new run has waited since `queued_at`, because it replaces another operator's.
    pub(super) fn assign_grant(
        &mut self,
        now: Millis,
        job: &mut Job,
        operators: &[OperatorId],
        queued_at: Millis,
    ) {
        let is_selected = |run: &Run| operators.contains(&run.operator);
        if job.has_run(|run| run.is_reserved && run.is_queued() && !is_selected(run)) {
            self.release_grant(now, job);
        }
        let is_in_need = |run: &&Run| {
            let is_exposed = !job.is_protected(run) || run.class == Class::Idle;
            match run.get_state() {
                RunState::Unassigned => !job.is_protected(run) || now >= queued_at + MAX_BACKOFF_MS,
                RunState::Queued(entry) => is_exposed || now >= entry.queued_at + MAX_BACKOFF_MS,
                RunState::Running => {
                    run.protected_ms == 0
                        && now - run.times.leased_at < job.interval_ms
                        && is_exposed
                }
                _ => false,
            }
        };
        let runs = job
            .runs
            .iter()
            .filter(|run| is_selected(run))
            .filter(is_in_need);
        let oldest =
            runs.min_by_key(|run| (!run.is_running(), run.failure_count, run.times.leased_at));
        match (job.reservation.status, oldest.map(|run| run.operator)) {
            _ if job.has_run(|run| run.is_reserved) => {}
            (Status::Granted { paid_ms, .. }, Some(operator)) => {
                let run = job.get_or_add_run(operator);
                run.is_reserved = true;
                run.protected_ms = paid_ms;
            }
            (_, operator) => {
                self.release_grant(now, job);
                self.set_request(job, operator.is_some());
            }
        }
    }
}
