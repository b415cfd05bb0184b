//! The timers and reservations of one job. `journal/liveness.md` describes the stalls that they prevent.

use hearth_api::scheduler::LeaseId;
use hearth_core::{ActionId, DrawPolicy, Format, KeyIndex, Level, Platform, Seed, SyntheticJob};
use hearth_state::Draw;
use hearth_verify::DrawRule;

use super::*;
use crate::Limits;
use crate::planner::admission::{Admission, Flow};
use crate::planner::constants::REVIEW_INTERVAL_MS;
use crate::planner::cost::{CostModel, Selector};
use crate::planner::estimates::Estimates;
use crate::planner::fleet::{Fleet, QueueEntry};
use crate::planner::job_table::JobTable;
use crate::planner::pool::Machine;
use crate::planner::priority::Priority;
use crate::planner::reservation::Reservations;
use crate::planner::selection::Quorum;
use crate::planner::tally::{Tally, list_operators};
use crate::planner::tickets::TicketIssuer;
use crate::protocol::{Class, ListedRun, Offer, Requirements};

const HOUR_MS: Millis = 3_600_000;

fn create_job(number: u8) -> Job {
    let synthetic_job = hearth_core::Job::Synthetic(SyntheticJob::default());
    let recipe = Recipe::new("library".parse().unwrap(), "1", synthetic_job);
    let derivation = DerivationId::new(&recipe.compute_id(), &[]);
    Job::new(
        JobId::new(ActionId([number; 32]), Level::Base),
        derivation,
        Arc::new(recipe),
    )
}

fn create_fleet() -> Fleet {
    let mut fleet = Fleet::default();
    fleet.add_platform(&Platform::get_host());
    add_operator(&mut fleet, 0);
    fleet
}

fn add_operator(fleet: &mut Fleet, index: u32) {
    let offer = Offer {
        platform: Platform::get_host(),
        profiles: Vec::new(),
        slot_count: 1,
        capacity: Default::default(),
        is_accepting_runs: true,
    };
    let machine = Machine {
        key: KeyIndex(index),
        operator: OperatorId(index),
        offer,
        node: 0,
        speed: 1.0,
        occupants: Vec::new(),
        idle_since: None,
        refusing_since: None,
        is_paused: false,
        waiting_runs: Default::default(),
    };
    fleet.insert_machine(0, KeyIndex(index), machine);
    fleet.refresh_pools(0);
}

/// Reports that operator 0 starts to build `job` at `now`, under a new lease.
fn start_run<'a>(job: &'a mut Job, fleet: &mut Fleet, now: Millis) -> &'a mut Run {
    let listed = ListedRun {
        lease: LeaseId(now),
        job: job.id,
        build_ms: Some(0),
        result: None,
    };
    let run = job.get_or_add_run(OperatorId(0));
    run.start(now, fleet, (KeyIndex(0), 1.0), &listed);
    run
}

fn create_draw(job: &Job, operator_count: usize) -> Draw {
    let rule = Arc::new(DrawRule::new(
        vec![1; operator_count],
        &DrawPolicy::THREE,
        Format::V3,
    ));
    Draw {
        action: job.id.action,
        seed: Seed([7; 32]),
        rule: rule.clone(),
        latest_rule: rule,
    }
}

/// Makes `job` selectable, in the flow of a channel.
fn prepare_job(job: &mut Job, work_ms: f32) {
    Admission::default().charge_flow(job, Some(Flow::Channel("stable".parse().unwrap())));
    job.work_ms = work_ms;
    job.payload.requirements = Some(Arc::new(Requirements {
        platform: Platform::get_host(),
        profiles: Vec::new(),
        resources: Default::default(),
        exceeded_capacities: Vec::new(),
        excluded_machines: Vec::new(),
    }));
}

fn create_queue_entry(now: Millis) -> QueueEntry {
    QueueEntry {
        ticket_id: 1,
        node: 0,
        platform: 0,
        class: Class::Bulk,
        work_ms: 1.0,
        queued_at: now,
        expected_start_at: now,
    }
}

fn enqueue_run<'a>(job: &'a mut Job, fleet: &mut Fleet, now: Millis) -> &'a mut Run {
    let run = job.get_or_add_run(OperatorId(0));
    run.enqueue(fleet, create_queue_entry(now));
    run
}

#[test]
fn a_hung_run_does_not_set_the_work_of_a_job_with_inherited_votes() {
    let mut job = create_job(0);
    let estimates = Estimates::default();
    job.update_work(0, &estimates);
    let expected_ms = job.work_ms;
    start_run(&mut job, &mut create_fleet(), 0).is_overdue = true;
    job.hedging.answer_count = 2;
    job.update_work(HOUR_MS, &estimates);
    assert_eq!(job.work_ms, expected_ms);
}

#[test]
fn a_run_that_starts_as_its_ticket_is_withdrawn_has_a_new_start_time() {
    let mut job = create_job(0);
    let mut fleet = create_fleet();
    start_run(&mut job, &mut fleet, 0).stop(&mut fleet);
    enqueue_run(&mut job, &mut fleet, HOUR_MS).stop(&mut fleet);
    assert_eq!(
        start_run(&mut job, &mut fleet, HOUR_MS).times.leased_at,
        HOUR_MS
    );
}

#[test]
fn a_run_that_waited_while_its_only_operator_was_offline_gets_a_reservation() {
    let mut job = create_job(0);
    let mut fleet = create_fleet();
    let mut jobs = JobTable::default();
    let mut reservations = Reservations::default();
    job.rebuild_index = Some(0);
    job.stranded_queued_at = Some(0);
    let mut issuer = TicketIssuer {
        jobs: &mut jobs,
        fleet: &mut fleet,
        reservations: &mut reservations,
        estimates: &Estimates::default(),
        limits: &Limits::default(),
    };
    let mut quorum = Quorum::default();
    issuer.update_runs(20_000, &mut job, &quorum, &Priority::default());
    quorum.members.push((OperatorId(0), 0.0));
    issuer.update_runs(40_000, &mut job, &quorum, &Priority::default());
    jobs.insert_job(Box::new(job), Millis::MAX);
    reservations.grant_requests(40_000, &fleet, &mut jobs);
    assert!(jobs.list_jobs().any(|job| job.reservation.is_granted()));
}

#[derive(Default)]
struct ReservationQueue {
    jobs: JobTable,
    reservations: Reservations,
}

impl ReservationQueue {
    fn add_request(&mut self, number: u8, interval_ms: Millis) -> JobId {
        let mut job = Box::new(Job {
            interval_ms,
            ..create_job(number)
        });
        let id = job.id;
        self.reservations.set_request(&mut job, true);
        self.jobs.insert_job(job, Millis::MAX);
        id
    }

    #[track_caller]
    fn wait_for_grant(&mut self, id: JobId, timeout_ms: Millis) {
        let fleet = create_fleet();
        let is_granted = (0..timeout_ms / REVIEW_INTERVAL_MS).any(|_| {
            self.reservations.grant_requests(0, &fleet, &mut self.jobs);
            self.jobs.get_job(&id).unwrap().reservation.is_granted()
        });
        assert!(is_granted, "no grant within {timeout_ms} ms");
    }
}

#[test]
fn a_short_reservation_does_not_wait_for_every_long_one() {
    let mut queue = ReservationQueue::default();
    let long_ids = [0, 1, 2, 3].map(|number| queue.add_request(number, HOUR_MS));
    queue.wait_for_grant(long_ids[0], 3 * HOUR_MS);
    let short_id = queue.add_request(4, 4_000);
    queue.wait_for_grant(short_id, 10_000);
}

#[test]
fn the_position_of_an_unused_reservation_counts_its_new_interval() {
    let mut queue = ReservationQueue::default();
    let id = queue.add_request(0, 4_000);
    queue.wait_for_grant(id, 10_000);
    let job = queue.jobs.get_job_mut(&id).unwrap();
    queue.reservations.release_grant(0, job);
    job.interval_ms = HOUR_MS;
    queue.reservations.set_request(job, true);
    let short_id = queue.add_request(1, 8_000);
    queue.wait_for_grant(short_id, 20_000);
}

#[test]
fn a_request_costs_less_once_its_build_turns_out_to_be_short() {
    let mut queue = ReservationQueue::default();
    let mut job = Box::new(create_job(0));
    let id = job.id;
    for work_ms in [70_000.0, 1_000.0] {
        job.work_ms = work_ms;
        queue.reservations.set_request(&mut job, true);
    }
    queue.jobs.insert_job(job, Millis::MAX);
    queue.wait_for_grant(id, 10_000);
}

#[test]
fn only_its_own_release_extends_the_interval_of_a_first_build_past_a_minute() {
    let mut job = create_job(0);
    job.work_ms = 83_000.0;
    assert_eq!(job.compute_interval_ms(10_000), 60_000);
    job.prior.release_work_ms = 83_000.0;
    assert_eq!(job.compute_interval_ms(10_000), 166_000);
}

#[test]
fn a_saturated_fleet_waits_for_an_absent_operator_even_if_the_action_is_due_early() {
    let mut job = create_job(0);
    let mut fleet = create_fleet();
    let estimates = Estimates::default();
    let draw = create_draw(&job, 60);
    let absent_operator = list_operators(&draw).next().unwrap();
    for index in (0..60).filter(|&index| index != absent_operator.0) {
        add_operator(&mut fleet, index);
        for number in 1..=4 {
            let entry = QueueEntry {
                work_ms: 5_000.0,
                ..create_queue_entry(0)
            };
            create_job(number)
                .get_or_add_run(OperatorId(index))
                .enqueue(&mut fleet, entry);
        }
    }
    assert!(!fleet.is_online(absent_operator));
    prepare_job(&mut job, 5_000.0);
    let selector = Selector {
        fleet: &fleet,
        estimates: &estimates,
    };
    for due_ms in [1e9, 1_000.0] {
        let priority = Priority {
            due_ms,
            lateness_cost: 1.0,
            ..Priority::default()
        };
        let quorum = CostModel::new(selector, 0, &job, &priority).choose_quorum(&draw, None, false);
        assert!(
            quorum.contains(absent_operator),
            "due_ms {due_ms}: {quorum:?}"
        );
    }
}

#[test]
fn a_late_replacement_of_a_long_build_gets_spare_runs_if_machines_are_lost() {
    let count_members = |work_ms, has_losses| {
        let mut job = create_job(0);
        let mut fleet = create_fleet();
        (1..400).for_each(|index| add_operator(&mut fleet, index));
        let mut estimates = Estimates::default();
        estimates.add_exposure(HOUR_MS / 3, has_losses);
        prepare_job(&mut job, work_ms);
        let finished_run = start_run(&mut job, &mut fleet, 0);
        finished_run.is_credible = true;
        finished_run.record(&mut fleet);
        let priority = Priority {
            due_ms: work_ms,
            lateness_cost: 0.001,
            release_ms: 2.0 * HOUR_MS as f32,
            ..Priority::default()
        };
        let selector = Selector {
            fleet: &fleet,
            estimates: &estimates,
        };
        let costs = CostModel::new(selector, HOUR_MS, &job, &priority);
        let quorum = costs.choose_quorum(&create_draw(&job, 400), Some(&Tally::default()), false);
        quorum.members.len()
    };
    let needed_count = count_members(300_000.0, false);
    assert!(count_members(300_000.0, true) > needed_count);
    assert_eq!(count_members(3_000.0, true), needed_count);
}
