//! A seed's fleet, packages and releases.

use std::sync::Arc;

use anyhow::Result;
use hearth_core::ChannelName;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::Trial;
use crate::recipes::{create_base_recipes, get_recipe_mut};
use crate::workload::{
    BASE_REVISION, Behaviour, Event, EventKind, Fleet, Machine, Metadata, NondeterminismCause,
    NondeterminismKind, Operator, Package, Phase, Workload,
};

/// The `cpu_ms` of a build that never ends.
pub(super) const HUNG_MS: f64 = 1e13;
/// Republishes another channel's recipes with a memory need that no machine meets.
const HOSTILE_CHANNEL: &str = "hostile";

const MISBEHAVIOURS: [Behaviour; 6] = [
    Behaviour::Collude {
        forge_probability: 0.5,
        initially_on: true,
        publish_unassigned: true,
        forge_all_nondeterministic: true,
    },
    Behaviour::Stall { probability: 0.7 },
    Behaviour::WithholdOutput { probability: 1.0 },
    Behaviour::Equivocate { probability: 0.5 },
    Behaviour::ReportFailure { probability: 0.7 },
    Behaviour::Hoard { slot_multiplier: 8 },
];

pub(super) fn draw_workload(rng: &mut impl Rng) -> Result<Workload> {
    let max_operator_count = *[4, 10, 40].choose(rng).expect("it is not empty");
    let operator_count = rng.random_range(3..=max_operator_count);
    let max_slot_count = rng.random_range(1..=4);
    let misbehaving_count = rng.random_range(0..=operator_count / 10);
    let operators = (0..operator_count).map(|index| Operator {
        name: format!("operator-{index}"),
        behaviour: if index < misbehaving_count {
            *MISBEHAVIOURS.choose(rng).expect("it is not empty")
        } else {
            Behaviour::Honest
        },
        machines: Vec::from_iter((0..1 + u32::from(rng.random_ratio(1, 4))).map(|machine| {
            Machine {
                name: format!("machine-{index}-{machine}"),
                platform: None,
                slots: rng.random_range(1..=max_slot_count),
                speed: rng.random_range(0.5..2.0),
                key_count: 1,
                churn: None,
                download_mbit_s: None,
                upload_mbit_s: None,
                serves_cache: false,
                cache_behaviour: Default::default(),
            }
        })),
    });
    let fleet = Fleet {
        operators: operators.collect(),
        ..Fleet::default()
    };
    let has_hung_builds = rng.random_ratio(1, 3);
    let packages =
        (0..rng.random_range(2..=16)).map(|index| draw_package(index, has_hung_builds, rng));
    let base = Event {
        phase: Phase::Setup,
        at_ms: 0.0,
        kind: EventKind::Submit {
            revision: BASE_REVISION.to_owned(),
            submitter: "channel-0".to_owned(),
            parent: None,
            changed: Vec::new(),
            supersedes: None,
        },
    };
    Workload::new(packages.collect(), fleet, vec![base], Metadata::default())
}

fn draw_package(index: usize, can_hang: bool, rng: &mut impl Rng) -> Package {
    use NondeterminismCause::{Documentation, Irreducible, Scheduling};
    let cpu_ms = match rng.random_range(0..20) {
        0 | 1 if can_hang => HUNG_MS,
        2 => rng.random_range(30_000.0..200_000.0),
        _ => 10_f64.powf(rng.random_range(1.0..4.0)),
    };
    let mut package = Package::new(
        format!("package-{index}"),
        cpu_ms,
        rng.random_range(1..100_000),
    );
    for _ in 0..rng.random_range(0..=index.min(3)) {
        package
            .deps
            .push(format!("package-{}", rng.random_range(0..index)));
    }
    let embedded = package.deps.iter().filter(|_| rng.random_ratio(1, 4));
    package.embedded_deps = Some(embedded.cloned().collect());
    if rng.random_ratio(1, 6) {
        let kinds = [
            (NondeterminismKind::TwoValued, 0.5),
            (NondeterminismKind::Unique, 0.3),
            (NondeterminismKind::Unique, 1.0),
        ];
        (
            package.nondeterminism_kind,
            package.nondeterminism_probability,
        ) = *kinds.choose(rng).expect("it is not empty");
        let causes = [Irreducible, Scheduling, Documentation];
        package.nondeterminism_cause = *causes.choose(rng).expect("it is not empty");
    }
    package
}

pub(super) struct Scenario {
    /// The packages of each channel's latest release, indexed like the workload's.
    pub channels: Vec<(ChannelName, Vec<Arc<hearth_core::Package>>)>,
    has_hostile_channel: bool,
    release_count: u32,
}

impl Scenario {
    pub(super) fn draw(workload: &Workload, rng: &mut impl Rng) -> Result<Self> {
        let packages = create_base_recipes(workload)?;
        let channels = (0..rng.random_range(1..=4))
            .map(|index| Ok((format!("channel-{index}").parse()?, packages.clone())));
        Ok(Self {
            channels: channels.collect::<Result<_>>()?,
            has_hostile_channel: rng.random_ratio(1, 8),
            release_count: 0,
        })
    }
}

impl Trial<'_> {
    /// Changes a few packages of one channel, or promotes another channel's release to it.
    pub(super) fn publish_release(&mut self) -> Result<()> {
        let scenario = &mut self.scenario;
        let rng = &mut self.rng;
        scenario.release_count += 1;
        let [target, other] = [(); 2].map(|()| rng.random_range(0..scenario.channels.len()));
        let source = if rng.random_ratio(1, 5) {
            other
        } else {
            target
        };
        let mut packages = scenario.channels[source].1.clone();
        let changed = Vec::from_iter(
            (0..rng.random_range(0..=2)).map(|_| rng.random_range(0..packages.len())),
        );
        for &index in &changed {
            get_recipe_mut(&mut packages[index]).version = scenario.release_count.to_string();
        }
        let supersedes_previous = rng.random_ratio(4, 5);
        let channel = scenario.channels[target].0.clone();
        scenario.channels[target].1 = packages.clone();
        if scenario.has_hostile_channel {
            let mut copies = packages.clone();
            for package in &mut copies {
                Arc::make_mut(package).metadata.resources.memory_bytes = 1 << 50;
            }
            self.world
                .append_release(&HOSTILE_CHANNEL.parse()?, &copies, true)?;
        }
        self.trace_step(format_args!(
            "{channel} takes channel-{source} and changes {changed:?}, supersedes_previous {supersedes_previous}"
        ));
        self.world
            .append_release(&channel, &packages, supersedes_previous)
    }
}
