//! A workload's run-time replacement: its check, and how soon its fix reaches users.
//!
//! A workload has one if it has a package named [`CHECK_NAME`]. The check of a revision depends on
//! those of that package's `build_deps` that the revision has changed, which are its libraries.

use hearth_verify::CHECK_NAME;
use serde::Serialize;

use crate::ground_truth::{GroundTruth, Revision};
use crate::report::select_quantile;
use crate::workload::{EventKind, Workload};

/// The times count from the publication of the final revision's fix. A quantile that the run did not
/// reach is null.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct FixReport {
    /// The packages that need the fixed libraries at run time.
    pub fix_package_count: usize,
    /// Until such a package is installable with the new libraries, replaced or rebuilt.
    pub fix_p99_ms: Option<f64>,
    /// One build of the slowest library and one of the check, on a machine of speed 1.
    pub fix_build_ms: f64,
    /// Until such a package, or one that embeds a library, has no output that embeds the old one.
    pub clean_p99_ms: Option<f64>,
    pub clean_p100_ms: Option<f64>,
}

pub(crate) fn find_check(workload: &Workload) -> Option<usize> {
    workload.find_package(CHECK_NAME).ok()
}

/// Returns the libraries that the check of `revision` replaces.
pub(crate) fn list_libraries(workload: &Workload, revision: &Revision) -> Vec<usize> {
    let candidates = find_check(workload)
        .into_iter()
        .flat_map(|check| &workload.dependencies[check]);
    candidates
        .copied()
        .filter(|library| revision.versions.contains_key(library))
        .collect()
}

/// Returns the libraries of the latest fix in the final revision, and when that is published.
pub(crate) fn find_latest_fix(
    workload: &Workload,
    ground_truth: &GroundTruth,
) -> Option<(Vec<usize>, f64)> {
    let revision = &ground_truth.revisions[ground_truth.final_revision];
    let mut libraries = list_libraries(workload, revision);
    let fix_revision = libraries
        .iter()
        .map(|&library| revision.get_version(library))
        .max()?;
    libraries.retain(|&library| revision.get_version(library) == fix_revision);
    let name = &ground_truth.revisions[fix_revision].name;
    let mut events = workload.events.iter();
    let event = events.find(
        |event| matches!(&event.kind, EventKind::Submit { revision, .. } if revision == name),
    )?;
    Some((libraries, event.at_ms - ground_truth.get_change_start_ms()))
}

/// Extends `marks` to each package that needs a marked one at run time.
pub(crate) fn mark_runtime_dependents(workload: &Workload, marks: &mut [bool]) {
    for (index, package) in workload.packages.iter().enumerate() {
        let is_marked = |&input: &usize| {
            marks[input] && !package.build_deps.contains(&workload.packages[input].name)
        };
        marks[index] = marks[index] || workload.dependencies[index].iter().any(is_marked);
    }
}

impl FixReport {
    /// `rebuilt_ms` has the time at which each package of the final revision became installable.
    pub(crate) fn new(
        workload: &Workload,
        ground_truth: &GroundTruth,
        rebuilt_ms: &[Option<f64>],
    ) -> Option<Self> {
        let check = find_check(workload)?;
        let (libraries, published_ms) = find_latest_fix(workload, ground_truth)?;
        let packages = &workload.packages;
        let replaced_set = workload.compute_runtime_closure(&workload.dependencies[check]);
        let mut has_old_code = vec![false; packages.len()];
        libraries
            .iter()
            .for_each(|&library| has_old_code[library] = true);
        let mut needs_library = has_old_code.clone();
        mark_runtime_dependents(workload, &mut needs_library);
        for (index, package) in packages.iter().enumerate() {
            let is_embedded =
                |&input: &usize| has_old_code[input] && package.embeds(&packages[input].name);
            has_old_code[index] =
                has_old_code[index] || workload.dependencies[index].iter().any(is_embedded);
        }
        replaced_set
            .iter()
            .chain([&check])
            .for_each(|&index| has_old_code[index] = false);
        mark_runtime_dependents(workload, &mut has_old_code);

        let get_time = |index: usize| {
            rebuilt_ms[index].map_or(f64::INFINITY, |time| (time - published_ms).max(0.0))
        };
        let mut fix_times = Vec::new();
        let mut clean_times = Vec::new();
        for index in 0..packages.len() {
            let fix_time = get_time(index).min(get_time(check));
            fix_times.extend(needs_library[index].then_some(fix_time));
            if has_old_code[index] {
                clean_times.push(get_time(index));
            } else if needs_library[index] {
                clean_times.push(fix_time);
            }
        }
        let select_time = |times: &mut [f64], quantile| {
            select_quantile(times, quantile).filter(|time| time.is_finite())
        };
        let library_ms = libraries
            .iter()
            .map(|&library| packages[library].cpu_ms)
            .fold(0.0, f64::max);
        Some(Self {
            fix_package_count: fix_times.len(),
            fix_p99_ms: select_time(&mut fix_times, 0.99),
            fix_build_ms: library_ms + packages[check].cpu_ms,
            clean_p99_ms: select_time(&mut clean_times, 0.99),
            clean_p100_ms: select_time(&mut clean_times, 1.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};

    #[test]
    fn only_the_rebuild_cleans_an_embedder_and_its_dependents() {
        let options = GenerateOptions {
            replace: true,
            chain_length: 4,
            embedded_share: 0.0,
            ..GenerateOptions::new(Shape::Chain, 0.1)
        };
        let mut workload = generate_workload(&options).unwrap();
        let ground_truth = GroundTruth::new(&workload).unwrap();
        let check = find_check(&workload).unwrap();
        assert!(ground_truth.is_invalidated[check] && !ground_truth.is_scored[check]);
        let mut rebuilt_ms = [10.0, 15.0, 300.0, 400.0, 20.0].map(Some);
        let get_times = |workload: &Workload, rebuilt_ms: &[Option<f64>]| {
            let report = FixReport::new(workload, &ground_truth, rebuilt_ms).unwrap();
            assert_eq!(report.fix_package_count, 4);
            [report.fix_p99_ms, report.clean_p100_ms]
        };
        assert_eq!(get_times(&workload, &rebuilt_ms), [Some(20.0), Some(20.0)]);
        workload.packages[1].embedded_deps = None;
        assert_eq!(get_times(&workload, &rebuilt_ms), [Some(20.0), Some(400.0)]);
        rebuilt_ms[check] = None;
        assert_eq!(
            get_times(&workload, &rebuilt_ms),
            [Some(400.0), Some(400.0)]
        );
    }
}
