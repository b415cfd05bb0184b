//! Operators, machines and download sources.

use hearth_core::Platform;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use super::{GenerateOptions, Shape, sample_log_normal};
use crate::workload::{Behaviour, Churn, Fleet, Machine, Operator, Source, SourceBehaviour};

const STRATUM_SIZE: usize = 32;
const COLLUDER_KEY_COUNT: u32 = 4;
const MEAN_ONLINE_MS: f64 = 2.0 * 3_600_000.0;
const EQUAL_OPERATOR_SLOTS: usize = 16;
/// Download and upload rates, before scaling.
const MACHINE_LINKS_MBIT_S: [[f64; 2]; 3] = [[50.0, 10.0], [300.0, 50.0], [1_000.0, 1_000.0]];
const MIRROR_MBIT_S: f64 = 1_000.0;

/// What `--faulty-operators` adds, each for 1% of the operators.
const FAULTY_BEHAVIOURS: [Behaviour; 6] = [
    Behaviour::Stall { probability: 0.3 },
    Behaviour::WithholdOutput { probability: 0.5 },
    Behaviour::Equivocate { probability: 0.3 },
    Behaviour::ReportFailure { probability: 0.5 },
    Behaviour::Hoard {
        slot_multiplier: 16,
    },
    Behaviour::Flood {
        requests_per_second: 50.0,
    },
];

const BAD_SOURCE_BEHAVIOURS: [SourceBehaviour; 8] = [
    SourceBehaviour::Corrupt,
    SourceBehaviour::CorruptLastByte,
    SourceBehaviour::Stale,
    SourceBehaviour::Oversize,
    SourceBehaviour::Missing,
    SourceBehaviour::Stall,
    SourceBehaviour::StallMidstream,
    SourceBehaviour::Slow,
];

pub(super) fn generate_fleet(options: &GenerateOptions, rng: &mut impl Rng) -> Fleet {
    let operator_count = options.operator_count.unwrap_or(
        options
            .scale_count(options.shape.get_dimensions().operator_count)
            .max(4),
    );
    let machine_counts = sample_machine_counts(options.shape, operator_count, rng);
    let behaviours = assign_behaviours(options, operator_count, rng);
    let operators = machine_counts
        .into_iter()
        .zip(behaviours)
        .enumerate()
        .map(|(index, (machine_count, behaviour))| {
            let name = format!("operator-{index}");
            let machines = (0..machine_count)
                .map(|machine_index| {
                    let mut machine = sample_machine(options, machine_index, machine_count, rng);
                    machine.name = format!("{name}-machine-{machine_index}");
                    if matches!(behaviour, Behaviour::Collude { .. }) {
                        machine.key_count = COLLUDER_KEY_COUNT;
                    }
                    machine
                })
                .collect();
            Operator {
                name,
                behaviour,
                machines,
            }
        })
        .collect();
    Fleet {
        operators,
        sources: generate_sources(options.shape, rng),
        mirror_mbit_s: None,
    }
}

/// Gives each of [`MACHINE_LINKS_MBIT_S`] to an equal share of the machines. Rates are scaled so
/// that transfers keep their real share of the time.
pub(super) fn assign_links(options: &GenerateOptions, fleet: &mut Fleet, rng: &mut impl Rng) {
    let scale_rate = |mbit_s: f64| {
        let bits_per_second = 1e6 * mbit_s * options.size_factor / options.time_factor;
        Some(bits_per_second.round().max(1.0) / 1e6)
    };
    let mut machines: Vec<_> = fleet
        .operators
        .iter_mut()
        .flat_map(|operator| &mut operator.machines)
        .collect();
    machines.shuffle(rng);
    for (machine, rates) in machines
        .into_iter()
        .zip(MACHINE_LINKS_MBIT_S.iter().cycle())
    {
        [machine.download_mbit_s, machine.upload_mbit_s] = rates.map(scale_rate);
    }
    fleet.mirror_mbit_s = scale_rate(MIRROR_MBIT_S);
}

/// Lets `--cache-share` of the machines with the fastest link serve caches, a fifth of them
/// faulty.
pub(super) fn assign_caches(options: &GenerateOptions, fleet: &mut Fleet, rng: &mut impl Rng) {
    let mirror_mbit_s = fleet.mirror_mbit_s;
    let mut machines: Vec<_> = fleet
        .operators
        .iter_mut()
        .flat_map(|operator| &mut operator.machines)
        .filter(|machine| machine.upload_mbit_s == mirror_mbit_s)
        .collect();
    machines.shuffle(rng);
    machines.truncate((machines.len() as f64 * options.get_cache_share()).round() as usize);
    let mut bad_behaviours = [&BAD_SOURCE_BEHAVIOURS[..], &[SourceBehaviour::Pending]].concat();
    bad_behaviours.shuffle(rng);
    let faulty_count = if options.shape.is_overhead_only() {
        0
    } else {
        (machines.len() as f64 / 5.0).round() as usize
    };
    for (index, machine) in machines.into_iter().enumerate() {
        machine.serves_cache = true;
        if index < faulty_count {
            machine.cache_behaviour = bad_behaviours[index % bad_behaviours.len()];
        }
    }
}

/// Moves every other machine of each operator to `platform`, so most operators have both platforms.
pub(super) fn assign_platform(fleet: &mut Fleet, platform: &Platform, rng: &mut impl Rng) {
    for operator in &mut fleet.operators {
        let first_index = rng.random_range(0..2);
        for machine in operator.machines.iter_mut().skip(first_index).step_by(2) {
            machine.platform = Some(platform.clone());
        }
    }
}

/// In `deep` the median is 3 machines, and a tenth of the operators have 45% of them.
fn sample_machine_counts(shape: Shape, operator_count: usize, rng: &mut impl Rng) -> Vec<usize> {
    let sigma = if shape.is_overhead_only() { 0.0 } else { 1.35 };
    // One share from each stratum of a larger sample keeps the heavy tail alike across seeds.
    let mut samples: Vec<_> = (0..operator_count * STRATUM_SIZE)
        .map(|_| sample_log_normal(1.0, sigma, rng))
        .collect();
    samples.sort_by(f64::total_cmp);
    let mut shares: Vec<_> = samples
        .chunks(STRATUM_SIZE)
        .map(|stratum| stratum[STRATUM_SIZE / 2])
        .collect();
    shares.shuffle(rng);
    let dimensions = shape.get_dimensions();
    let machines_per_operator =
        f64::from(dimensions.machine_count) / f64::from(dimensions.operator_count);
    let spare_count = (machines_per_operator - 1.0) * operator_count as f64;
    let machines_per_share = spare_count / shares.iter().sum::<f64>();
    // Rounding the running sum keeps the total exact.
    let mut cumulative_count = 0.0_f64;
    shares
        .iter()
        .map(|share| {
            let previous_count = cumulative_count.round();
            cumulative_count += share * machines_per_share;
            1 + (cumulative_count.round() - previous_count) as usize
        })
        .collect()
}

fn sample_machine(
    options: &GenerateOptions,
    machine_index: usize,
    machine_count: usize,
    rng: &mut impl Rng,
) -> Machine {
    let mut machine = Machine {
        name: String::new(),
        platform: None,
        slots: ((EQUAL_OPERATOR_SLOTS + machine_index) / machine_count) as u32,
        speed: 1.0,
        key_count: 1,
        churn: None,
        download_mbit_s: None,
        upload_mbit_s: None,
        serves_cache: false,
        cache_behaviour: SourceBehaviour::Honest,
    };
    if !options.shape.is_overhead_only() {
        machine.slots = rng.random_range(1..=4);
        machine.speed = (40.0 * 5.0_f64.powf(rng.random())).round() / 100.0;
        let dimensions = options.shape.get_dimensions();
        let (numerator, denominator) = dimensions.part_time_ratio;
        machine.churn = rng.random_ratio(numerator, denominator).then_some(Churn {
            availability: dimensions.part_time_availability,
            mean_online_ms: MEAN_ONLINE_MS * options.time_factor,
        });
    }
    machine
}

fn assign_behaviours(
    options: &GenerateOptions,
    operator_count: usize,
    rng: &mut impl Rng,
) -> Vec<Behaviour> {
    let mut behaviours = Vec::new();
    if !options.shape.is_overhead_only() {
        let colluder = Behaviour::Collude {
            forge_probability: options.forge_probability,
            initially_on: options.collude_from_start,
            publish_unassigned: true,
            forge_all_nondeterministic: true,
        };
        behaviours.resize(operator_count / 10, colluder);
    }
    if options.faulty_operators {
        behaviours.extend(FAULTY_BEHAVIOURS.repeat(operator_count.div_ceil(100)));
    }
    behaviours.resize(operator_count, Behaviour::Honest);
    behaviours.shuffle(rng);
    behaviours
}

/// Three complete mirrors, and caches and peers of which two are bad: 20% of all sources.
fn generate_sources(shape: Shape, rng: &mut impl Rng) -> Vec<Source> {
    let mut bad_behaviours = BAD_SOURCE_BEHAVIOURS;
    bad_behaviours.shuffle(rng);
    (0..10_usize)
        .map(|index| {
            let (role, held_fraction, latency_ms) = match index {
                0..3 => ("mirror", 1.0, 20.0),
                3..6 => ("cache", 0.8, 5.0),
                _ => ("peer", 0.3, 1.0),
            };
            let is_bad = !shape.is_overhead_only() && matches!(index, 5 | 6);
            Source {
                name: format!("{role}-{index}"),
                role: role.to_owned(),
                held_fraction,
                latency_ms,
                behaviour: if is_bad {
                    bad_behaviours[index]
                } else {
                    SourceBehaviour::Honest
                },
                fault_probability: if is_bad { 0.5 } else { 0.0 },
            }
        })
        .collect()
}
