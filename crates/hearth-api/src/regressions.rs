//! Finds the packages for which `promote` refuses a release.

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use hearth_core::{
    ChannelName, DerivationId, Object, ObjectId, ObjectSource, OutputName, PROMOTION_CHECK_SUFFIX,
    PackageName, Platform, Release, find_package, list_packages,
};
use hearth_state::{
    Derivation, DerivationEvaluator, LoggedRelease, PackageGraph, PackageStatus, ReleaseView,
    State, Store, StoreError, YankFinder,
};

use crate::status::{MAX_LISTED_REGRESSION_COUNT, Regressions};

type PackageMap<T> = BTreeMap<(PackageName, Platform), T>;

/// Compares release `sequence` of `channel` with the latest of `target`. The time is linear in their
/// unfinished work or, if either channel has a yank, in their size. The state is locked for one
/// package at a time.
pub fn list_regressions<S: Store, G: Deref<Target = State<S>>>(
    lock_state: impl Fn() -> G,
    (channel, sequence): (&ChannelName, u64),
    target: &ChannelName,
) -> Result<Regressions, StoreError> {
    let is_valid = |logged: &LoggedRelease| logged.error.is_none();
    let Some(logged) = lock_state()
        .get_release(channel, Some(sequence))?
        .filter(is_valid)
    else {
        return Ok(Regressions::default());
    };
    let baseline = lock_state().get_release(target, None)?.filter(is_valid);
    if !logged.is_applied
        || baseline
            .as_ref()
            .is_some_and(|baseline| !baseline.is_applied)
    {
        return Ok(Regressions {
            is_pending: true,
            count: logged.package_count as usize,
            packages: Vec::new(),
        });
    }
    let reader = StateReader(lock_state);
    let mut statuses = reader.compare_yanks(&logged.release, target, baseline.as_ref())?;
    if let Some(baseline) = &baseline {
        statuses.extend(reader.compare_outputs(&logged, baseline)?);
    }
    statuses.extend(reader.list_open_checks(&logged, baseline.as_ref())?);
    // Nobody installs the check of a replacement.
    statuses.retain(|(name, _), _| name.as_str() != hearth_verify::CHECK_NAME);
    let mut packages = Vec::from_iter(
        statuses
            .into_iter()
            .map(|((name, platform), status)| (name, platform, status)),
    );
    let count = packages.len();
    packages.sort_by_key(|(name, _, status)| {
        (
            !is_blocking_check(name, *status),
            matches!(status, PackageStatus::Blocked | PackageStatus::Waiting),
        )
    });
    packages.truncate(MAX_LISTED_REGRESSION_COUNT);
    Ok(Regressions {
        is_pending: false,
        count,
        packages,
    })
}

/// Whether the regression `name` also prevents the promotion of a replacement: it is a promotion check
/// that does not merely wait for the rebuild.
pub fn is_blocking_check(name: &PackageName, status: PackageStatus) -> bool {
    name.as_str().ends_with(PROMOTION_CHECK_SUFFIX) && status != PackageStatus::Waiting
}

/// Holds the function that locks the state.
struct StateReader<F>(F);

impl<S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> ObjectSource for StateReader<F> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        Some(self.0().get_object(id).ok()??.1)
    }
}

impl<S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> StateReader<F> {
    fn list_members(&self, release: &Release) -> Result<PackageMap<DerivationId>, StoreError> {
        let packages = list_packages(self, release.root).map_err(io::Error::other)?;
        let graph = PackageGraph::new(packages).map_err(io::Error::other)?;
        let keys = graph
            .get_packages()
            .iter()
            .map(|each| (each.recipe.name.clone(), each.recipe.platform.clone()));
        Ok(keys.zip(graph.compute_derivation_ids()).collect())
    }

    fn list_unfinished(
        &self,
        logged: &LoggedRelease,
    ) -> Result<PackageMap<(DerivationId, Arc<Derivation>)>, StoreError> {
        let view = ReleaseView::read(&self.0, logged)?;
        let mut rows = PackageMap::new();
        for (id, derivation) in view.unfinished {
            let recipe = self.0().get_package(&derivation.package)?.recipe.clone();
            rows.insert(
                (recipe.name.clone(), recipe.platform.clone()),
                (id, derivation),
            );
        }
        Ok(rows)
    }

    /// Returns the promotion checks of `logged` that are not accepted, unless `baseline` has the same one open.
    fn list_open_checks(
        &self,
        logged: &LoggedRelease,
        baseline: Option<&LoggedRelease>,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let mut checks = self.list_unfinished(logged)?;
        checks.retain(|(name, _), (_, row)| {
            name.as_str().ends_with(PROMOTION_CHECK_SUFFIX) && !row.status.is_accepted()
        });
        if let Some(baseline) = baseline.filter(|_| !checks.is_empty()) {
            let old_rows = self.list_unfinished(baseline)?;
            checks.retain(|key, row| old_rows.get(key) != Some(row));
        }
        let mut evaluator = DerivationEvaluator::default();
        let mut statuses = PackageMap::new();
        for (key, (id, row)) in checks {
            let mut status = row.status;
            // `Waiting` permits the promotion of a replacement, so it must hide no failure below the check.
            if status == PackageStatus::Waiting
                && let current = evaluator.evaluate_derivation(&self.0, &id)?
                && !current.status.is_accepted()
            {
                status = current.status;
            }
            statuses.insert(key, status);
        }
        Ok(statuses)
    }

    /// Returns the packages of `logged` with an output that is accepted only in `baseline`.
    fn compare_outputs(
        &self,
        logged: &LoggedRelease,
        baseline: &LoggedRelease,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let unfinished = self.list_unfinished(baseline)?;
        let mut statuses = PackageMap::new();
        for (key, (_, derivation)) in self.list_unfinished(logged)? {
            if !self.0().has_package(&baseline.release, &key.0, &key.1)? {
                continue;
            }
            let (_, previous) = find_package(self, baseline.release.get_trie(), &key.0, &key.1)
                .map_err(io::Error::other)?;
            let was_accepted = |name: &OutputName| {
                previous.recipe.list_output_names().any(|each| each == name)
                    && unfinished
                        .get(&key)
                        .is_none_or(|(_, row)| row.is_output_accepted(name))
            };
            let package = self.0().get_package(&derivation.package)?;
            if package
                .recipe
                .list_output_names()
                .any(|name| !derivation.is_output_accepted(name) && was_accepted(name))
            {
                statuses.insert(key, derivation.status);
            }
        }
        Ok(statuses)
    }

    /// Returns the packages of `release` with a yank that only its own channel has, and those that
    /// `target` would refuse for one although they are installable in `baseline`.
    fn compare_yanks(
        &self,
        release: &Release,
        target: &ChannelName,
        baseline: Option<&LoggedRelease>,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let mut target_yanks = YankFinder::new(&*self.0(), target)?;
        let mut source_yanks =
            YankFinder::new(&*self.0(), &release.channel)?.subtract_yanks(&target_yanks);
        let mut statuses = PackageMap::new();
        let mut accepted_ids = PackageMap::new();
        if source_yanks.is_empty() && target_yanks.is_empty() {
            return Ok(statuses);
        }
        if let Some(baseline) = baseline.filter(|_| !target_yanks.is_empty()) {
            accepted_ids = self.list_members(&baseline.release)?;
            for (key, (_, row)) in self.list_unfinished(baseline)? {
                if !row.outputs.keys().any(|name| row.is_output_accepted(name)) {
                    accepted_ids.remove(&key);
                }
            }
        }
        let is_yanked = |finder: &mut YankFinder, id| {
            finder.find_yank(&*self.0(), id).map(|yank| yank.is_some())
        };
        for (key, id) in self.list_members(release)? {
            let is_regression = match accepted_ids.get(&key) {
                _ if is_yanked(&mut source_yanks, id)? => true,
                Some(previous) => {
                    is_yanked(&mut target_yanks, id)? && !is_yanked(&mut target_yanks, *previous)?
                }
                None => false,
            };
            statuses.extend(is_regression.then_some((key, PackageStatus::Yanked)));
        }
        Ok(statuses)
    }
}
