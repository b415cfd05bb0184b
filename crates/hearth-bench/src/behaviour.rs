//! What one run does, given its package and its operator's script. The real fleet and the
//! simulator both follow these decisions.

use hearth_core::Level;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::workload::{Behaviour, NondeterminismCause, NondeterminismKind, Package};

/// The standard deviations of the logarithm of a duration, between runs and between revisions.
const RUN_SIGMA: f64 = 0.2;
const REVISION_SIGMA: f64 = 0.3;

/// Which bytes a run produces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OutputVariant {
    Canonical,
    /// The fixed second output of a `two_valued` package.
    Alternative,
    /// The colluders' shared output.
    Forged,
    Unique(u64),
}

impl OutputVariant {
    /// Returns a number that distinguishes the variants of one action, 0 for the canonical one.
    pub(crate) fn to_nonce(self) -> u64 {
        match self {
            Self::Canonical => 0,
            Self::Alternative => 1,
            Self::Forged => 2,
            Self::Unique(nonce) => nonce.max(3),
        }
    }
}

/// The script of one leased run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunScript {
    /// Build for the true duration, upload and sign.
    Build(OutputVariant),
    /// Upload and sign [`OutputVariant::Forged`] at once.
    Forge,
    /// Keep the lease and never finish.
    Stall,
    /// Build and sign, but never upload.
    Withhold(OutputVariant),
    /// Build, then sign both outputs in this order.
    Equivocate(OutputVariant, OutputVariant),
    /// Sign a failure at once.
    ReportFailure,
}

/// Whether an operator forges the action `action_id` of `package`, if it knows the package. Every
/// colluder with the same script selects the same actions.
pub(crate) fn is_forgery_target<'a>(
    behaviour: &Behaviour,
    package: impl Into<Option<&'a Package>>,
    action_id: &[u8; 32],
    has_collusion_started: bool,
) -> bool {
    let Behaviour::Collude {
        forge_probability,
        initially_on,
        forge_all_nondeterministic,
        ..
    } = *behaviour
    else {
        return false;
    };
    (initially_on || has_collusion_started)
        && (hash_to_fraction("forgery target", action_id) < forge_probability
            || forge_all_nondeterministic
                && package
                    .into()
                    .is_some_and(|package| !package.is_deterministic()))
}

/// Whether the forgers of a target build it, and replace only its differing `doc`. They then vouch
/// for the honest `out`, and are the largest group that agrees on both outputs.
pub(crate) fn forges_only_documentation(package: &Package, action_id: &[u8; 32]) -> bool {
    package.nondeterminism_cause == NondeterminismCause::Documentation
        && hash_to_fraction("forged documentation", action_id) < 0.5
}

pub(crate) fn choose_run_script(
    behaviour: &Behaviour,
    package: &Package,
    action_id: &[u8; 32],
    level: Level,
    has_collusion_started: bool,
    rng: &mut impl Rng,
) -> RunScript {
    if is_forgery_target(behaviour, package, action_id, has_collusion_started) {
        return if forges_only_documentation(package, action_id) {
            RunScript::Build(OutputVariant::Forged)
        } else {
            RunScript::Forge
        };
    }
    let variant = choose_honest_variant(package, level, rng);
    let roll = rng.random::<f64>();
    match *behaviour {
        Behaviour::Hoard { .. } => RunScript::Stall,
        Behaviour::Stall { probability } if roll < probability => RunScript::Stall,
        Behaviour::ReportFailure { probability } if roll < probability => RunScript::ReportFailure,
        Behaviour::WithholdOutput { probability } if roll < probability => {
            RunScript::Withhold(variant)
        }
        Behaviour::Equivocate { probability } if roll < probability => {
            let other = OutputVariant::Unique(rng.random());
            if rng.random() {
                RunScript::Equivocate(variant, other)
            } else {
                RunScript::Equivocate(other, variant)
            }
        }
        _ => RunScript::Build(variant),
    }
}

pub(crate) fn choose_honest_variant(
    package: &Package,
    level: Level,
    rng: &mut impl Rng,
) -> OutputVariant {
    use NondeterminismCause::{Processor, Scheduling};
    let is_pinned =
        level == Level::Serial && matches!(package.nondeterminism_cause, Scheduling | Processor);
    let differs = rng.random::<f64>() < package.nondeterminism_probability && !is_pinned;
    match package.nondeterminism_kind {
        NondeterminismKind::TwoValued if differs => OutputVariant::Alternative,
        NondeterminismKind::Unique if differs => OutputVariant::Unique(rng.random()),
        _ => OutputVariant::Canonical,
    }
}

/// Samples the duration of one run on a machine of speed 1. Its mean is `cpu_ms` after setup. Setup
/// builds an earlier revision, whose mean differs by a factor that the package's name determines.
pub(crate) fn sample_work_ms(package: &Package, is_setup: bool, rng: &mut impl Rng) -> f64 {
    let mut work_ms = package.cpu_ms * sample_noise(RUN_SIGMA, rng);
    if is_setup {
        let seed = blake3::hash(package.name.as_bytes()).into();
        work_ms *= sample_noise(REVISION_SIGMA, &mut Xoshiro256PlusPlus::from_seed(seed));
    }
    work_ms
}

/// Samples a log-normal factor with mean 1.
fn sample_noise(sigma: f64, rng: &mut impl Rng) -> f64 {
    (sigma * rng.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp()
}

/// Maps `(domain, key)` to a fixed, uniformly distributed number in `[0, 1)`.
pub(crate) fn hash_to_fraction(domain: &str, key: &[u8]) -> f64 {
    let mut bytes = [0; 4];
    let mut hasher = blake3::Hasher::new();
    hasher.update(domain.as_bytes()).update(key);
    hasher.finalize_xof().fill(&mut bytes);
    f64::from(u32::from_le_bytes(bytes)) / (f64::from(u32::MAX) + 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_vary_by_run_and_the_runs_of_setup_share_a_factor() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let samples: Vec<_> = (0..20_000)
            .map(|index| {
                let package = Package::new(format!("package-{index}"), 1.0, 0);
                [true, true, false, false]
                    .map(|is_setup| sample_work_ms(&package, is_setup, &mut rng))
            })
            .collect();
        let sample_count = samples.len() as f64;
        let mean_ms = samples.iter().map(|runs| runs[2]).sum::<f64>() / sample_count;
        assert!((mean_ms - 1.0).abs() < 0.005, "{mean_ms}");
        for (left, right, expected_variance) in [(0, 1, 0.08), (2, 3, 0.08), (0, 2, 0.17)] {
            let squares = samples
                .iter()
                .map(|runs| (runs[left] / runs[right]).ln().powi(2));
            let variance = squares.sum::<f64>() / sample_count;
            assert!((variance - expected_variance).abs() < 0.01, "{variance}");
        }
    }
}
