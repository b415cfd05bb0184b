//! How much of a revision users can install, with and without local builds.

use serde::Serialize;

use crate::report::select_quantile;
use crate::workload::Workload;

/// What the log has bound the output `out` of a package to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OutputBinding {
    Unbound,
    Accepted,
    Local,
}

impl OutputBinding {
    pub fn from_derivation(derivation: &hearth_state::Derivation) -> Self {
        match derivation
            .outputs
            .get(hearth_core::OutputName::get_default())
        {
            None => Self::Unbound,
            Some(output) if output.content.is_local() => Self::Local,
            Some(_) => Self::Accepted,
        }
    }
}

/// The shares count all packages of the revision.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Installability {
    pub installable_share: f64,
    pub installable_share_with_local_builds: f64,
    /// Over the packages that need local builds: their total `cpu_ms` for one cold install.
    pub local_build_ms_p50: Option<f64>,
    pub local_build_ms_p99: Option<f64>,
    /// The same in minutes, before the time factor.
    pub local_build_minutes_p50: Option<f64>,
    pub local_build_minutes_p99: Option<f64>,
}

impl Installability {
    /// `bindings` is indexed like `workload.packages`.
    pub fn new(workload: &Workload, bindings: &[OutputBinding]) -> Self {
        // For each package, the local outputs that its install builds. A local build needs all of
        // its dependencies, and an accepted output only those that are installed with it.
        let mut local_builds = Vec::<Vec<u32>>::with_capacity(bindings.len());
        let mut installable_count = 0;
        let mut local_build_ms = Vec::new();
        for (index, (package, &binding)) in workload.packages.iter().zip(bindings).enumerate() {
            let is_local = binding == OutputBinding::Local;
            let mut builds = Vec::from_iter(is_local.then_some(index as u32));
            for &dependency in &workload.dependencies[index] {
                if is_local
                    || !package
                        .build_deps
                        .contains(&workload.packages[dependency].name)
                {
                    builds.extend(&local_builds[dependency]);
                }
            }
            builds.sort();
            builds.dedup();
            builds.shrink_to_fit();
            let durations = builds
                .iter()
                .map(|&build| workload.packages[build as usize].cpu_ms);
            match binding {
                OutputBinding::Unbound => {}
                _ if builds.is_empty() => installable_count += 1,
                _ => local_build_ms.push(durations.sum()),
            }
            local_builds.push(builds);
        }
        let compute_share = |count: usize| count as f64 / workload.packages.len() as f64;
        let [p50_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| select_quantile(&mut local_build_ms, quantile));
        let minute_ms = 60_000.0 * workload.metadata.time_factor.unwrap_or(1.0);
        Self {
            installable_share: compute_share(installable_count),
            installable_share_with_local_builds: compute_share(
                installable_count + local_build_ms.len(),
            ),
            local_build_ms_p50: p50_ms,
            local_build_ms_p99: p99_ms,
            local_build_minutes_p50: p50_ms.map(|time| time / minute_ms),
            local_build_minutes_p99: p99_ms.map(|time| time / minute_ms),
        }
    }
}
