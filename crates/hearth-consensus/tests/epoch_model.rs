//! Model-checks founding, replacements and epoch certificates around the real recovery rules.
//!
//! Unlike in `model.rs`, any number of disks is lost, the voters can change, and a replica can crash
//! during a copy. In exchange an election with its commit is one step, and so are a change of the
//! voters and a round of probes. [`Rule::ClockEpochs`] is the rule that certificates replaced.

use std::collections::BTreeMap;

use hearth_consensus::recovery_rule::{
    DiskState, Phase, Plan, Report, Wait, list_incarnations, plan_from_all, plan_from_leader,
};
use hearth_consensus::{Ballot, Membership, Position};
use stateright::{Checker, Model, Property};

const DURABILITY: &str = "a leader of the current epoch holds every entry that was not given up";
const COMPLETE_BASE: &str = "a base holds every acknowledged entry of its signers and the mirror";
const FENCING: &str = "the members commit nothing between a proposal and its epoch, or after it";
const CONTACT: &str = "one message from the current epoch stops an earlier one";
const PROGRESS: &str = "an entry commits after the last fault";

/// One bit for each replica.
type ReplicaSet = u8;

fn list_ids(set: ReplicaSet) -> impl Iterator<Item = usize> {
    (0..ReplicaSet::BITS as usize).filter(move |id| set >> id & 1 == 1)
}

fn is_majority(voters: ReplicaSet, set: ReplicaSet) -> bool {
    (voters & set).count_ones() > voters.count_ones() / 2
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    ballot: Ballot,
    /// Unique among all entries that a leader has committed.
    content: u8,
    /// The voters from this entry on.
    voters: ReplicaSet,
}

/// The content of the empty command that ends every base.
const BLANK_CONTENT: u8 = u8::MAX;

fn list_contents(log: &[Entry]) -> Vec<u8> {
    let contents = log.iter().map(|entry| entry.content);
    contents.filter(|byte| *byte != BLANK_CONTENT).collect()
}

fn count_common_items<T: PartialEq>(left: &[T], right: &[T]) -> usize {
    let pairs = left.iter().zip(right);
    pairs.take_while(|(left, right)| left == right).count()
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Replica {
    phase: Phase,
    disk_state: DiskState,
    ballot: Ballot,
    log: Vec<Entry>,
    /// The index in [`State::epochs`] of the saved certificate. It stands for the group id.
    epoch_index: usize,
    /// The index of the epoch that this replica has signed and not entered, or 0.
    promised_index: usize,
    /// Under [`Rule::ClockEpochs`], the first term of the latest epoch that it has heard of.
    min_term: u64,
    /// Under [`Rule::ClockEpochs`], this process answered when the operator accepted a loss.
    has_consent: bool,
}

impl Replica {
    fn new(disk_state: DiskState) -> Self {
        Self {
            phase: Phase::Recovering,
            disk_state,
            ballot: Ballot::default(),
            log: Vec::new(),
            epoch_index: 0,
            promised_index: 0,
            min_term: 0,
            has_consent: false,
        }
    }

    fn get_last(&self) -> Position {
        let last_entry = self.log.last();
        Position {
            ballot: last_entry.map(|entry| entry.ballot).unwrap_or_default(),
            index: self.log.len() as u64,
        }
    }
}

/// A proposal that the curators have signed. It is a certificate once all `participants` have too.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Epoch {
    number: u64,
    base: Vec<Entry>,
    members: ReplicaSet,
    participants: ReplicaSet,
    signers: ReplicaSet,
    /// The epoch of the participants and the end of each one's log, at the proposal.
    parent: (usize, BTreeMap<usize, Position>),
    is_certified: bool,
    /// Since the proposal, a majority of `members` has committed in an earlier epoch.
    has_later_commit: bool,
    /// A replica has lost its disk, and so its promise, after it signed.
    has_lost_promise: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    /// The genesis, and then every proposal or acceptance in the order of its creation.
    epochs: Vec<Epoch>,
    /// The epoch of the operator's last successful command.
    current_index: usize,
    acknowledged: Vec<u8>,
    mirror_log: Vec<Entry>,
    fault_count: u8,
    commit_count: u8,
    has_changed_voters: bool,
    has_restored_backup: bool,
    has_progressed: bool,
    violation: Option<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// The replica is elected by these replicas, and commits an entry on them.
    Commit(ReplicaSet),
    /// As `Commit`, but the entry changes the voters.
    ChangeVoters(ReplicaSet),
    /// The mirror copies the log of this leader.
    Publish,
    Restart,
    Wipe,
    /// The disk is wiped, and the founding marker is deployed again.
    Redeploy,
    /// The disk is replaced by a backup with the first entry only.
    Restore,
    /// These replicas answer, and the others are declared lost.
    Recover(ReplicaSet),
    /// As `Recover`, but the replica crashes after it has truncated its log and copied one entry.
    CrashDuringCopy(ReplicaSet),
    /// The operator accepts a loss, these replicas answer, and the curators sign.
    Propose(ReplicaSet),
    /// The replica stores the base of this proposal, and signs it.
    Sign(usize),
    /// The replica has collected every signature of this proposal.
    Certify(usize),
    /// The replica receives the certificate, or the summary, of this peer.
    Contact(usize),
    /// Under [`Rule::ClockEpochs`], the operator accepts a loss at this clock value.
    AcceptLoss(ReplicaSet, u64),
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    Certificates,
    /// An epoch is the high half of a term, taken from a clock, and all share one group id.
    ClockEpochs,
    /// The curators do not store the last number that they have signed.
    WithoutCuratorCounter,
    /// A replica that has signed can resume the earlier epoch.
    WithoutPromise,
    /// A replica signs although its log has changed since the proposal.
    WithoutLogCheck,
    /// A replica signs although it has lost its disk since the proposal.
    WithoutOutageId,
    /// The base ignores the mirror.
    WithoutMirror,
    /// Replicas of different epochs answer each other.
    WithoutGroupId,
    /// Replicas found a log if none of those that answer holds an entry.
    InferredFounding,
    /// A disk counts as intact from its first copied entry on.
    IntactDuringCopy,
}

#[derive(Clone, Copy)]
struct Scenario {
    rule: Rule,
    founders: ReplicaSet,
    /// The voters after the only change.
    later_voters: ReplicaSet,
    /// The kinds of fault, of `Restart`, `Wipe`, `Redeploy` and `Restore`.
    faults: &'static [Step],
    max_fault_count: u8,
    max_commit_count: u8,
    max_proposal_count: usize,
    /// These steps lead to the initial state, and count toward the limits.
    setup_steps: &'static [(usize, Step)],
    has_mirror: bool,
    /// A redeployment also loses the record of the founding, which is beside the key file.
    loses_key_directories: bool,
}

impl Scenario {
    /// Returns three founders that run and stay the voters.
    fn new(rule: Rule) -> Self {
        Self {
            rule,
            founders: 0b111,
            later_voters: 0b111,
            faults: &[Step::Restart, Step::Wipe],
            max_fault_count: 2,
            max_commit_count: 3,
            max_proposal_count: 1,
            setup_steps: &[
                (0, Step::Recover(0b111)),
                (1, Step::Recover(0b111)),
                (2, Step::Recover(0b111)),
            ],
            has_mirror: false,
            loses_key_directories: false,
        }
    }

    /// Returns a log in which replicas 3 and 4 have replaced founders 1 and 2, and replicas 0 and 1
    /// have then lost their disks.
    fn with_replaced_founders(rule: Rule) -> Self {
        Self {
            later_voters: 0b11001,
            max_fault_count: 3,
            setup_steps: &[
                (0, Step::Recover(0b00111)),
                (1, Step::Recover(0b00111)),
                (3, Step::Recover(0b01111)),
                (4, Step::Recover(0b10111)),
                (0, Step::ChangeVoters(0b11011)),
                (0, Step::Wipe),
                (1, Step::Wipe),
            ],
            ..Self::new(rule)
        }
    }

    /// Returns one running founder, whose first change makes three replicas voters.
    fn with_one_founder(rule: Rule) -> Self {
        Self {
            founders: 0b001,
            setup_steps: &[(0, Step::Recover(0b001))],
            ..Self::new(rule)
        }
    }

    fn get_all_replicas(&self) -> ReplicaSet {
        self.founders | self.later_voters
    }

    fn get_voters(&self, state: &State, replica: &Replica) -> ReplicaSet {
        let last_entry = replica.log.last();
        last_entry.map_or(state.epochs[replica.epoch_index].members, |entry| {
            entry.voters
        })
    }

    /// Whether the replicas of `set` can authenticate their messages to replica `id`.
    fn shares_group_id(&self, state: &State, id: usize, set: ReplicaSet) -> bool {
        let epoch_index = state.replicas[id].epoch_index;
        self.rule == Rule::WithoutGroupId
            || list_ids(set).all(|peer_id| state.replicas[peer_id].epoch_index == epoch_index)
    }

    fn create_reports(&self, state: &State, set: ReplicaSet) -> BTreeMap<u64, Report> {
        let create_report = |replica: &Replica| Report {
            incarnation: 0,
            phase: replica.phase,
            disk_state: replica.disk_state,
            ballot: replica.ballot,
            last: replica.get_last(),
            membership: Membership {
                voter_sets: vec![
                    list_ids(self.get_voters(state, replica))
                        .map(|id| id as u64)
                        .collect(),
                ],
                members: BTreeMap::new(),
            },
        };
        list_ids(set)
            .map(|id| (id as u64, create_report(&state.replicas[id])))
            .collect()
    }

    fn find_most_advanced_id(state: &State, set: ReplicaSet) -> Option<usize> {
        list_ids(set).max_by_key(|id| state.replicas[*id].get_last())
    }

    fn plan_recovery(&self, state: &State, id: usize, set: ReplicaSet) -> Option<Plan> {
        self.shares_group_id(state, id, set).then_some(())?;
        let reports = self.create_reports(state, set);
        let own_id = id as u64;
        let replica = &state.replicas[id];
        (replica.promised_index == 0 || self.rule == Rule::WithoutPromise).then_some(())?;
        let min_term = list_ids(set).map(|id| state.replicas[id].min_term).max()?;
        let leader_plan = plan_from_leader(own_id, &reports);
        if let Some(plan) = leader_plan.filter(|plan| plan.ballot.term >= min_term) {
            return Some(plan);
        }
        let has_restored_peer = state.has_restored_backup && replica.epoch_index == 0;
        // No rule detects a restored majority, so the operator accepts the loss before it recovers.
        (!has_restored_peer || self.max_proposal_count == 0 || state.current_index > 0)
            .then_some(())?;
        // With a restored voter, only a declaration of retired replicas is a true statement.
        let declarable = if has_restored_peer {
            self.founders & !self.later_voters
        } else {
            self.get_all_replicas()
        };
        let declared_ids = list_ids(declarable & !set).map(|id| id as u64).collect();
        let incarnations = list_incarnations(&reports);
        let has_consent = set == state.epochs[state.current_index].participants
            && list_ids(set).all(|id| state.replicas[id].has_consent);
        let mut plan = match plan_from_all(own_id, &reports, &incarnations, &declared_ids) {
            Ok(plan) => plan,
            Err(wait) => {
                let infers_founding =
                    self.rule == Rule::InferredFounding && matches!(wait, Wait::NotFounded(_));
                (has_consent || infers_founding).then_some(Plan {
                    source_id: Self::find_most_advanced_id(state, set)? as u64,
                    ballot: reports.values().map(|report| report.ballot).max()?,
                    peer_ids: Vec::new(),
                })?
            }
        };
        plan.ballot = plan.ballot.max(Ballot {
            term: min_term,
            replica_id: 0,
        });
        Some(plan)
    }

    /// Whether a log that ends in `term` belongs to the current epoch.
    fn is_current(&self, state: &State, replica: &Replica, term: u64) -> bool {
        let current_number = state.epochs[state.current_index].number;
        match self.rule {
            Rule::ClockEpochs => term >> 32 >= current_number,
            _ => replica.epoch_index == state.current_index,
        }
    }

    fn commit_entry(
        &self,
        state: &mut State,
        id: usize,
        set: ReplicaSet,
        voters: ReplicaSet,
    ) -> Option<()> {
        let leader = state.replicas[id].clone();
        let current_voters = self.get_voters(state, &leader);
        let terms = list_ids(set).map(|id| state.replicas[id].ballot.term);
        let ballot = Ballot {
            term: terms.max()? + 1,
            replica_id: id as u64,
        };
        let grants_vote = |id: usize| {
            let voter = &state.replicas[id];
            voter.phase != Phase::Recovering
                && voter.get_last() <= leader.get_last()
                && voter.ballot.term >> 32 == ballot.term >> 32
                && voter.min_term <= ballot.term
        };
        let has_quorum = is_majority(current_voters, set) && is_majority(voters, set);
        let has_only_members =
            current_voters >> id & 1 == 1 && set & !(current_voters | voters) == 0;
        (has_quorum && has_only_members && list_ids(set).all(grants_vote)).then_some(())?;
        self.shares_group_id(state, id, set).then_some(())?;
        let entry = Entry {
            ballot,
            content: state.commit_count,
            voters,
        };
        let log = [&leader.log[..], &[entry]].concat();
        for id in list_ids(set) {
            let replica = &mut state.replicas[id];
            replica.phase = Phase::Running;
            replica.ballot = ballot;
            replica.log.clone_from(&log);
        }
        state.replicas[id].phase = Phase::Leading;
        state.commit_count += 1;
        let leader_number = state.epochs[leader.epoch_index].number;
        for epoch in &mut state.epochs {
            epoch.has_later_commit |= leader_number < epoch.number
                && is_majority(epoch.members, set)
                && self.rule != Rule::ClockEpochs;
        }
        // No rule can stop abandoned voters before one of them has heard of the epoch.
        if self.is_current(state, &leader, ballot.term) {
            let contents = list_contents(&log);
            if !contents.starts_with(&state.acknowledged) {
                state.violation = Some(DURABILITY);
            }
            state.acknowledged = contents;
            state.has_progressed |=
                state.fault_count > 0 && (self.max_proposal_count == 0 || state.current_index > 0);
        }
        Some(())
    }

    /// Whether enough of the remaining founders store a replacement. The real rule counts the
    /// holders of the learner's entry, which makes every later recovery wait for the new replica.
    fn may_change_voters(&self, set: ReplicaSet) -> bool {
        let is_replacement = (self.founders & !self.later_voters).count_ones() == 1;
        let holder_count = (self.founders & self.later_voters & set).count_ones();
        !is_replacement
            || self.rule == Rule::ClockEpochs
            || holder_count > (self.later_voters.count_ones() - 1) / 2
    }

    /// Checks `base` against the sources that answered.
    fn check_base(state: &mut State, set: ReplicaSet, base: &[Entry]) {
        let count_held =
            |log: &[Entry]| count_common_items(&list_contents(log), &state.acknowledged);
        let logs = list_ids(set)
            .map(|id| &state.replicas[id].log)
            .chain([&state.mirror_log]);
        if logs.map(|log| count_held(log)).max() > Some(count_held(base)) {
            state.violation = Some(COMPLETE_BASE);
        }
    }

    fn propose_epoch(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<()> {
        self.shares_group_id(state, id, set).then_some(())?;
        let source = &state.replicas[Self::find_most_advanced_id(state, set)?];
        let source_contents = list_contents(&source.log);
        let mirror_contents = list_contents(&state.mirror_log);
        let uses_source =
            source_contents.starts_with(&mirror_contents) || self.rule == Rule::WithoutMirror;
        // The command refuses two sources that contradict each other.
        (uses_source || mirror_contents.starts_with(&source_contents)).then_some(())?;
        let (log, members) = match state.mirror_log.last() {
            Some(entry) if !uses_source => (&state.mirror_log, entry.voters),
            _ => (&source.log, self.get_voters(state, source)),
        };
        is_majority(members, set).then_some(())?;
        let base: Vec<_> = list_contents(log)
            .into_iter()
            .chain([BLANK_CONTENT])
            .map(|content| Entry {
                ballot: Ballot::default(),
                content,
                voters: members,
            })
            .collect();
        let known_indexes = list_ids(set).flat_map(|id| {
            let replica = &state.replicas[id];
            [replica.epoch_index, replica.promised_index]
        });
        let last_number = match self.rule {
            Rule::WithoutCuratorCounter => known_indexes
                .map(|index| state.epochs[index].number)
                .max()?,
            _ => state.epochs.last()?.number,
        };
        // The order of the logs is undefined between two sets of voters that have forked.
        if state.replicas[id].epoch_index == state.current_index {
            Self::check_base(state, set, &base);
        }
        let positions = list_ids(set)
            .map(|id| (id, state.replicas[id].get_last()))
            .collect();
        state.epochs.push(Epoch {
            number: last_number + 1,
            base,
            members,
            participants: set & members,
            parent: (state.replicas[id].epoch_index, positions),
            ..Epoch::default()
        });
        Some(())
    }

    fn sign_epoch(&self, state: &mut State, id: usize, index: usize) -> Option<()> {
        let replica = &mut state.replicas[id];
        let promised_number = state.epochs[replica.promised_index].number;
        let epoch = &mut state.epochs[index];
        let is_unchanged = epoch.parent.1.get(&id) == Some(&replica.get_last())
            || self.rule == Rule::WithoutLogCheck;
        let may_sign = (epoch.participants & !epoch.signers) >> id & 1 == 1
            && epoch.parent.0 == replica.epoch_index
            && epoch.number > promised_number;
        (may_sign && is_unchanged).then_some(())?;
        epoch.signers |= 1 << id;
        replica.phase = Phase::Recovering;
        replica.promised_index = index;
        Some(())
    }

    /// Archives the replica's log, unless it has the epoch `index` or a later one.
    fn enter_epoch(state: &mut State, id: usize, index: usize) -> Option<()> {
        let epoch = &state.epochs[index];
        let replica = &mut state.replicas[id];
        (epoch.number > state.epochs[replica.epoch_index].number).then_some(())?;
        let promised_index = replica.promised_index;
        *replica = Replica::new(DiskState::Empty);
        replica.epoch_index = index;
        if promised_index == index {
            replica.disk_state = DiskState::Intact;
            replica.log.clone_from(&epoch.base);
        } else if state.epochs[promised_index].number > epoch.number {
            replica.promised_index = promised_index;
        }
        Some(())
    }

    fn certify_epoch(state: &mut State, id: usize, index: usize) -> Option<()> {
        let current_number = state.epochs[state.current_index].number;
        let epoch = &mut state.epochs[index];
        let is_participant = epoch.participants >> id & 1 == 1;
        (is_participant && epoch.signers == epoch.participants && !epoch.is_certified)
            .then_some(())?;
        epoch.is_certified = true;
        epoch.parent = Default::default();
        if index > state.current_index || epoch.number > current_number {
            state.current_index = index;
            state.acknowledged = list_contents(&epoch.base);
        }
        Self::enter_epoch(state, id, index)
    }

    fn accept_loss(state: &mut State, set: ReplicaSet, clock_epoch: u64) -> Option<()> {
        let seen_terms = list_ids(set).map(|id| {
            let replica = &state.replicas[id];
            replica.min_term.max(replica.ballot.term)
        });
        let number = clock_epoch.max((seen_terms.max()? >> 32) + 1);
        let source = &state.replicas[Self::find_most_advanced_id(state, set)?];
        let base = source.log.clone();
        Self::check_base(state, set, &base);
        let kept_count = count_common_items(&list_contents(&base), &state.acknowledged);
        state.acknowledged.truncate(kept_count);
        for id in list_ids(set) {
            let replica = &mut state.replicas[id];
            replica.phase = Phase::Recovering;
            replica.min_term = number << 32;
            replica.has_consent = true;
        }
        state.current_index = state.epochs.len();
        state.epochs.push(Epoch {
            number,
            participants: set,
            ..Epoch::default()
        });
        Some(())
    }

    fn receive_contact(&self, state: &mut State, id: usize, peer_id: usize) -> Option<()> {
        let peer = state.replicas[peer_id].clone();
        let is_peer_current = self.is_current(state, &peer, peer.get_last().ballot.term);
        if self.rule != Rule::ClockEpochs {
            // A replica that exits as a fork is modelled as one that its operator has emptied.
            Self::enter_epoch(state, id, peer.epoch_index);
        } else if peer.phase != Phase::Recovering {
            // A summary has the epoch of the index, which lags until the replica has recovered.
            let replica = &mut state.replicas[id];
            let min_term = peer.get_last().ballot.term >> 32 << 32;
            if replica.ballot.term < min_term {
                replica.phase = Phase::Recovering;
                replica.min_term = min_term;
            }
        }
        let replica = &state.replicas[id];
        if is_peer_current
            && replica.phase != Phase::Recovering
            && !self.is_current(state, replica, replica.ballot.term)
        {
            state.violation = Some(CONTACT);
        }
        Some(())
    }

    fn inject_fault(&self, state: &mut State, id: usize, fault: Step) -> Option<()> {
        let previous = state.replicas[id].clone();
        let is_retired = state.has_changed_voters && self.later_voters >> id & 1 == 0;
        let replica = &mut state.replicas[id];
        match fault {
            Step::Restart => {}
            Step::Restore => {
                (!state.has_restored_backup && state.has_changed_voters && state.epochs.len() == 1)
                    .then_some(())?;
                state.has_restored_backup = true;
                *replica = Replica::new(DiskState::Intact);
                replica.log = vec![*previous.log.first()?];
                replica.ballot = replica.log[0].ballot;
            }
            Step::Redeploy if self.rule == Rule::ClockEpochs || self.loses_key_directories => {
                (self.founders >> id & 1 == 1).then_some(())?;
                *replica = Replica::new(DiskState::Intact);
            }
            _ => {
                // Beside a restored voter, a wiped one would be an invisible loss of a majority.
                (is_retired
                    || !self.faults.contains(&Step::Restore)
                    || self.max_proposal_count > 0)
                    .then_some(())?;
                *replica = Replica::new(DiskState::Empty);
            }
        }
        replica.phase = Phase::Recovering;
        replica.has_consent = false;
        for epoch in &mut state.epochs[1..] {
            if fault != Step::Restart {
                epoch.has_lost_promise |= epoch.signers >> id & 1 == 1;
                if self.rule != Rule::WithoutOutageId {
                    epoch.parent.1.remove(&id);
                }
            }
        }
        state.fault_count += 1;
        Some(())
    }

    fn recover_replica(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<()> {
        let plan = self.plan_recovery(state, id, set)?;
        let source = state.replicas[plan.source_id as usize].clone();
        let replica = &mut state.replicas[id];
        if source.get_last() > replica.get_last() {
            replica.log = source.log;
        }
        replica.phase = Phase::Running;
        replica.disk_state = DiskState::Intact;
        replica.ballot = plan.ballot;
        replica.min_term = plan.ballot.term >> 32 << 32;
        Some(())
    }

    fn crash_during_copy(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<()> {
        let plan = self.plan_recovery(state, id, set)?;
        let source = state.replicas[plan.source_id as usize].clone();
        let replica = &mut state.replicas[id];
        (source.get_last() > replica.get_last()).then_some(())?;
        let common_count = count_common_items(&replica.log, &source.log);
        replica.log = source.log.get(..=common_count)?.to_vec();
        if self.rule == Rule::IntactDuringCopy {
            replica.disk_state = DiskState::Intact;
        }
        self.inject_fault(state, id, Step::Restart)
    }

    fn list_recovery_steps(&self, state: &State, id: usize, set: ReplicaSet) -> Vec<Step> {
        let mut steps = vec![Step::Recover(set)];
        if state.fault_count < self.max_fault_count && self.faults.contains(&Step::Restart) {
            steps.push(Step::CrashDuringCopy(set));
        }
        let may_propose = state.epochs.len() <= self.max_proposal_count
            && self.plan_recovery(state, id, set).is_none();
        if may_propose && self.rule != Rule::ClockEpochs {
            steps.push(Step::Propose(set));
        } else if may_propose {
            steps.push(Step::AcceptLoss(set, 1));
        }
        steps
    }
}

impl Model for Scenario {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let create_replica = |id| match self.founders >> id & 1 {
            1 => Replica::new(DiskState::Intact),
            _ => Replica::new(DiskState::Empty),
        };
        let state = State {
            replicas: list_ids(self.get_all_replicas())
                .map(create_replica)
                .collect(),
            epochs: vec![Epoch {
                members: self.founders,
                ..Epoch::default()
            }],
            has_changed_voters: self.founders == self.later_voters,
            ..State::default()
        };
        let run_step = |state, step: &Self::Action| self.next_state(&state, *step).unwrap();
        vec![self.setup_steps.iter().fold(state, run_step)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.commit_count == self.max_commit_count || state.violation.is_some() {
            return;
        }
        for (id, replica) in state.replicas.iter().enumerate() {
            let mut steps = Vec::new();
            if state.fault_count < self.max_fault_count {
                steps.extend(self.faults);
            }
            if self.has_mirror && replica.phase == Phase::Leading {
                steps.push(Step::Publish);
            }
            if state.epochs.len() > 1 {
                steps.extend((0..state.replicas.len()).map(Step::Contact));
            }
            for index in 1..state.epochs.len() {
                steps.extend([Step::Sign(index), Step::Certify(index)]);
            }
            let sets = (1..=self.get_all_replicas()).filter(|set| {
                set >> id & 1 == 1 && (set.count_ones() >= 2 || *set == self.founders)
            });
            for set in sets {
                if replica.phase == Phase::Recovering {
                    steps.extend(self.list_recovery_steps(state, id, set));
                } else {
                    steps.extend([Step::Commit(set), Step::ChangeVoters(set)]);
                }
            }
            actions.extend(steps.into_iter().map(|step| (id, step)));
        }
    }

    fn next_state(&self, previous: &State, (id, step): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let replica = &previous.replicas[id];
        match step {
            Step::Commit(set) => {
                self.commit_entry(&mut state, id, set, self.get_voters(previous, replica))?;
            }
            Step::ChangeVoters(set) => {
                (!state.has_changed_voters && self.may_change_voters(set)).then_some(())?;
                state.has_changed_voters = true;
                self.commit_entry(&mut state, id, set, self.later_voters)?;
            }
            Step::Publish => {
                let contents = list_contents(&replica.log);
                contents
                    .starts_with(&list_contents(&state.mirror_log))
                    .then_some(())?;
                state.mirror_log.clone_from(&replica.log);
            }
            Step::Restart | Step::Wipe | Step::Redeploy | Step::Restore => {
                self.inject_fault(&mut state, id, step)?;
            }
            Step::Recover(set) => self.recover_replica(&mut state, id, set)?,
            Step::CrashDuringCopy(set) => self.crash_during_copy(&mut state, id, set)?,
            Step::Propose(set) => self.propose_epoch(&mut state, id, set)?,
            Step::Sign(index) => self.sign_epoch(&mut state, id, index)?,
            Step::Certify(index) => Self::certify_epoch(&mut state, id, index)?,
            Step::Contact(peer_id) => self.receive_contact(&mut state, id, peer_id)?,
            Step::AcceptLoss(set, clock_epoch) => Self::accept_loss(&mut state, set, clock_epoch)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABILITY, |_, state: &State| {
                state.violation != Some(DURABILITY)
            }),
            Property::always(COMPLETE_BASE, |_, state: &State| {
                state.violation != Some(COMPLETE_BASE)
            }),
            Property::always(CONTACT, |_, state: &State| state.violation != Some(CONTACT)),
            // A signer that loses its disk forgets its promise, and is then an abandoned voter.
            Property::always(FENCING, |_, state: &State| {
                state.epochs.iter().all(|epoch| {
                    !epoch.is_certified || !epoch.has_later_commit || epoch.has_lost_promise
                })
            }),
            Property::sometimes(PROGRESS, |_, state: &State| state.has_progressed),
        ]
    }
}

/// Founders 0 and 1 lose their disks, and commit an entry in epoch 1 without founder 2.
const CERTIFIED_LOSS_STEPS: &[(usize, Step)] = &[
    (0, Step::Wipe),
    (1, Step::Wipe),
    (0, Step::Propose(0b011)),
    (0, Step::Sign(1)),
    (1, Step::Sign(1)),
    (0, Step::Certify(1)),
    (1, Step::Contact(0)),
    (0, Step::Recover(0b011)),
    (1, Step::Recover(0b011)),
    (0, Step::Commit(0b011)),
];

/// The same under [`Rule::ClockEpochs`], at the clock value 2.
const CLOCK_LOSS_STEPS: &[(usize, Step)] = &[
    (0, Step::Wipe),
    (1, Step::Wipe),
    (0, Step::AcceptLoss(0b011, 2)),
    (0, Step::Recover(0b011)),
    (1, Step::Recover(0b011)),
    (0, Step::Commit(0b011)),
];

const THREAD_COUNT: usize = 4;

fn assert_safe(scenario: Scenario) {
    let checker = scenario.checker().threads(THREAD_COUNT).spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(scenario: Scenario, property: &'static str) {
    let checker = scenario
        .checker()
        .threads(THREAD_COUNT)
        .finish_when(stateright::HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    let steps = checker.assert_any_discovery(property).into_actions();
    println!("{:?}: {steps:?}", scenario.rule);
}

fn create_redeployment(rule: Rule) -> Scenario {
    Scenario {
        faults: &[Step::Redeploy],
        max_fault_count: 3,
        max_commit_count: 2,
        max_proposal_count: 0,
        ..Scenario::new(rule)
    }
}

#[test]
fn redeployed_founders_do_not_found_a_second_log() {
    assert_violation(create_redeployment(Rule::ClockEpochs), DURABILITY);
    assert_safe(create_redeployment(Rule::Certificates));
}

/// No rule prevents this: `journal/log-epochs.md`.
#[test]
fn founders_that_lose_every_trace_of_the_log_found_a_second_one() {
    let scenario = Scenario {
        loses_key_directories: true,
        ..create_redeployment(Rule::Certificates)
    };
    assert_violation(scenario, DURABILITY);
}

#[test]
#[ignore = "needs a release build"]
fn a_second_loss_outranks_an_unseen_first_without_a_clock() {
    let create_scenario = |rule, setup_steps| Scenario {
        max_fault_count: 4,
        max_proposal_count: 2,
        setup_steps,
        ..Scenario::new(rule)
    };
    assert_violation(
        create_scenario(Rule::ClockEpochs, CLOCK_LOSS_STEPS),
        DURABILITY,
    );
    assert_violation(
        create_scenario(Rule::WithoutCuratorCounter, CERTIFIED_LOSS_STEPS),
        CONTACT,
    );
    assert_safe(create_scenario(Rule::Certificates, CERTIFIED_LOSS_STEPS));
}

#[test]
#[ignore = "needs a release build"]
fn concurrent_proposals_are_safe() {
    assert_safe(Scenario {
        max_fault_count: 1,
        max_commit_count: 2,
        max_proposal_count: 2,
        ..Scenario::new(Rule::Certificates)
    });
}

#[test]
#[ignore = "needs a release build"]
fn abandoned_voters_neither_start_the_epoch_nor_outlast_a_contact() {
    for property in [DURABILITY, CONTACT] {
        assert_violation(
            Scenario::with_replaced_founders(Rule::ClockEpochs),
            property,
        );
    }
    assert_safe(Scenario::with_replaced_founders(Rule::Certificates));
}

#[test]
fn a_restored_voter_and_a_retired_replica_do_not_fork_the_log() {
    let create_scenario = |rule| Scenario {
        later_voters: 0b1011,
        faults: &[Step::Restart, Step::Wipe, Step::Restore],
        max_proposal_count: 0,
        setup_steps: &[
            (0, Step::Recover(0b0111)),
            (1, Step::Recover(0b0111)),
            (2, Step::Recover(0b0111)),
            (3, Step::Recover(0b1111)),
            (0, Step::Commit(0b0111)),
        ],
        ..Scenario::new(rule)
    };
    assert_violation(create_scenario(Rule::ClockEpochs), DURABILITY);
    assert_safe(create_scenario(Rule::Certificates));
}

#[test]
#[ignore = "needs a release build"]
fn each_part_of_a_certificate_is_necessary() {
    let create_scenario = |rule| Scenario {
        has_mirror: true,
        ..Scenario::new(rule)
    };
    for (rule, property) in [
        (Rule::ClockEpochs, COMPLETE_BASE),
        (Rule::WithoutMirror, COMPLETE_BASE),
        (Rule::WithoutPromise, FENCING),
        (Rule::WithoutLogCheck, FENCING),
        (Rule::WithoutOutageId, FENCING),
        (Rule::WithoutGroupId, DURABILITY),
        (Rule::IntactDuringCopy, DURABILITY),
    ] {
        assert_violation(create_scenario(rule), property);
    }
    assert_safe(create_scenario(Rule::Certificates));
}

#[test]
#[ignore = "needs a release build"]
fn four_lost_disks_lose_only_what_an_operator_gave_up() {
    for create_scenario in [Scenario::with_one_founder, Scenario::new] {
        assert_safe(Scenario {
            max_fault_count: 4,
            ..create_scenario(Rule::Certificates)
        });
    }
}

#[test]
#[ignore = "needs a release build"]
fn an_accepted_loss_is_safe_with_restored_backups() {
    assert_safe(Scenario {
        faults: &[Step::Restart, Step::Wipe, Step::Restore],
        ..Scenario::new(Rule::Certificates)
    });
}

#[test]
fn inferred_founding_is_unsafe_after_a_growth_or_a_declaration() {
    assert_violation(
        Scenario::with_one_founder(Rule::InferredFounding),
        DURABILITY,
    );
    assert_violation(Scenario::new(Rule::InferredFounding), DURABILITY);
}
