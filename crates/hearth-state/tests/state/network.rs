//! A log with equal operators that each have one key.

use std::ops::Range;
use std::sync::Arc;

use hearth_core::*;
use hearth_state::fixture::UnsignedLog;
use hearth_state::{Action, Derivation, Event, Progress};

/// A dependency that starts with `+` is a runtime dependency.
pub(crate) fn create_package(name: &str, version: u32, dependencies: &[&str]) -> Package {
    let dependencies = dependencies
        .iter()
        .map(|text| match text.strip_prefix('+') {
            Some(text) => (text.parse().unwrap(), DependencyKind::Runtime),
            None => (text.parse().unwrap(), DependencyKind::Build),
        });
    let job = Job::Synthetic(SyntheticJob::default());
    Package::from(Recipe {
        dependencies: dependencies.collect(),
        outputs: [("doc".parse().unwrap(), ["doc".to_owned()].into())].into(),
        ..Recipe::new(name.parse().unwrap(), version.to_string(), job)
    })
}

pub(crate) fn create_blob(variant: u32) -> BlobRef {
    BlobRef::from_nar(&variant.to_le_bytes())
}

pub(crate) fn create_outputs(out: u32, doc: u32) -> Outputs {
    Outputs::from_iter(
        [("out", out), ("doc", doc)]
            .map(|(name, variant)| (name.parse().unwrap(), create_blob(variant))),
    )
}

pub(crate) struct Network {
    pub(crate) log: UnsignedLog,
    pub(crate) channel: ChannelName,
}

impl Network {
    pub(crate) fn new(operator_count: u32) -> Self {
        let weights = vec![1; operator_count as usize];
        let keys = (0..operator_count).map(OperatorId);
        Self {
            log: UnsignedLog::new(&weights, keys, DrawPolicy::DEFAULT).unwrap(),
            channel: "stable".parse().unwrap(),
        }
    }

    pub(crate) fn publish(&mut self, packages: &[Package]) -> Vec<Event> {
        let packages = Vec::from_iter(packages.iter().cloned().map(Arc::new));
        self.log
            .append_release(&self.channel, &packages, true)
            .unwrap()
    }

    pub(crate) fn find_id(&self, name: &str) -> DerivationId {
        let member = self.log.state.find_member(
            &self.channel,
            &name.parse().unwrap(),
            &Platform::get_host(),
        );
        member.unwrap().unwrap().1
    }

    pub(crate) fn get_derivation(&self, name: &str) -> Arc<Derivation> {
        self.log.state.get_derivation(&self.find_id(name)).unwrap()
    }

    pub(crate) fn get_action(&self, id: ActionId) -> Action {
        self.log.state.get_action(&id).unwrap().unwrap()
    }

    pub(crate) fn get_progress(&self, sequence: u64) -> Progress {
        let release = self
            .log
            .state
            .get_release(&self.channel, Some(sequence))
            .unwrap()
            .unwrap();
        self.log.state.view_release(&release).unwrap().progress
    }

    /// Appends `schedule` and its seed. Returns whether it drew an action.
    pub(crate) fn append_schedule(&mut self, schedule: Schedule) -> bool {
        let index = self.log.state.get_size();
        self.log.append_schedule(schedule).unwrap();
        let needs_seed = self.log.state.list_unseeded_schedules().unwrap() == [index];
        if needs_seed {
            self.log
                .append_seed(index, Seed(hash_in_domain("test-seed", &index)))
                .unwrap();
        }
        needs_seed
    }

    pub(crate) fn schedule_derivation(&mut self, id: DerivationId) -> Option<ActionId> {
        let action = self.log.state.find_candidate(&id).unwrap()?.action;
        self.append_schedule(Schedule {
            actions: vec![(id, action)],
            ..Schedule::default()
        });
        Some(action)
    }

    pub(crate) fn schedule_package(&mut self, name: &str) -> Option<ActionId> {
        self.schedule_derivation(self.find_id(name))
    }

    /// The last operator signs `outputs` first.
    pub(crate) fn declare_outputs(&mut self, action: ActionId, outputs: Outputs) {
        let key = KeyIndex(self.log.state.get_registry().get_keys().len() as u32 - 1);
        let outcome = Outcome::Success {
            outputs: outputs.clone(),
        };
        self.log
            .append_record(key, Record::new(action, Level::Base, outcome))
            .unwrap();
        self.append_schedule(Schedule {
            speculative_outputs: vec![(action, outputs)],
            ..Schedule::default()
        });
    }

    /// `get_outputs` maps an operator to the variants of `out` and `doc`, or to a failure.
    pub(crate) fn append_votes(
        &mut self,
        action: ActionId,
        level: Level,
        operators: Range<u32>,
        get_outputs: impl Fn(u32) -> Option<(u32, u32)>,
    ) {
        for operator in operators {
            let outcome = match get_outputs(operator) {
                Some((out, doc)) => Outcome::Success {
                    outputs: create_outputs(out, doc),
                },
                None => Outcome::Failure {
                    log: create_blob(0),
                },
            };
            self.log
                .append_record(KeyIndex(operator), Record::new(action, level, outcome))
                .unwrap();
        }
    }

    /// Schedules `name`, and has three operators agree on the variant `out`.
    pub(crate) fn build_package(&mut self, name: &str, out: u32) -> ActionId {
        let action = self.schedule_package(name).unwrap();
        self.append_votes(action, Level::Base, 0..3, |_| Some((out, 0)));
        action
    }
}
