//! Finds the packages for which `promote` refuses a release.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use hearth_core::{
    ChannelName, DerivationId, OutputName, PROMOTION_CHECK_SUFFIX, PackageName, Platform, Release,
};
use hearth_state::{
    Derivation, DerivationEvaluator, LoggedRelease, PackageStatus, ReleaseMembers, ReleaseView,
    State, Store, StoreError, YankFinder,
};

use crate::status::{MAX_LISTED_REGRESSION_COUNT, Regressions};

type PackageMap<T> = BTreeMap<(PackageName, Platform), T>;

/// An applied valid release, with its derivations that are not final.
struct ReleaseRows<'a> {
    release: &'a Release,
    unfinished: PackageMap<(DerivationId, Arc<Derivation>)>,
}

/// Compares release `sequence` of `channel` with the latest of `target`. The time is linear in their
/// unfinished work and yanked packages or, for an earlier release with a yank on either channel, in its
/// size. The state is locked for one package at a time.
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
    let rows = reader.read_rows(&logged)?;
    let baseline = baseline.as_ref().map(|each| reader.read_rows(each));
    let baseline = baseline.transpose()?;
    let mut statuses = reader.compare_yanks(&rows, target, baseline.as_ref())?;
    if let Some(baseline) = &baseline {
        statuses.extend(reader.compare_outputs(&rows, baseline)?);
    }
    statuses.extend(reader.list_open_checks(&rows, baseline.as_ref())?);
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

impl<S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> StateReader<F> {
    fn read_rows<'a>(&self, logged: &'a LoggedRelease) -> Result<ReleaseRows<'a>, StoreError> {
        let view = ReleaseView::read(&self.0, logged)?;
        let mut rows = PackageMap::new();
        for (id, derivation) in view.unfinished {
            let recipe = self.0().get_package(&derivation.package)?.recipe.clone();
            rows.insert(
                (recipe.name.clone(), recipe.platform.clone()),
                (id, derivation),
            );
        }
        Ok(ReleaseRows {
            release: &logged.release,
            unfinished: rows,
        })
    }

    /// Returns the promotion checks of `rows` that are not accepted, unless `baseline` has the same one open.
    fn list_open_checks(
        &self,
        rows: &ReleaseRows<'_>,
        baseline: Option<&ReleaseRows<'_>>,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let checks = rows.unfinished.iter().filter(|&(key, row)| {
            key.0.as_str().ends_with(PROMOTION_CHECK_SUFFIX)
                && !row.1.status.is_accepted()
                && baseline.is_none_or(|baseline| baseline.unfinished.get(key) != Some(row))
        });
        let mut evaluator = DerivationEvaluator::default();
        let mut statuses = PackageMap::new();
        for (key, (id, row)) in checks {
            let mut status = row.status;
            // `Waiting` permits the promotion of a replacement, so it must hide no failure below the check.
            if status == PackageStatus::Waiting
                && let current = evaluator.evaluate_derivation(&self.0, id)?
                && !current.status.is_accepted()
            {
                status = current.status;
            }
            statuses.insert(key.clone(), status);
        }
        Ok(statuses)
    }

    /// Returns the packages of `rows` with an output that is accepted only in `baseline`.
    fn compare_outputs(
        &self,
        rows: &ReleaseRows<'_>,
        baseline: &ReleaseRows<'_>,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let mut old_members = ReleaseMembers::new(&self.0, baseline.release);
        let mut statuses = PackageMap::new();
        for (key, (_, derivation)) in &rows.unfinished {
            let Some((old_package, _)) = old_members.find_member(key)? else {
                continue;
            };
            let old_row = baseline.unfinished.get(key);
            let is_lost = |name: &OutputName| {
                !derivation.is_output_accepted(name)
                    && old_row.is_none_or(|(_, row)| row.is_output_accepted(name))
            };
            // Every recipe has `out`, which decides most packages without reading them.
            let is_regression = is_lost(OutputName::get_default()) || {
                let previous = self.0().get_package(&old_package)?;
                let package = self.0().get_package(&derivation.package)?;
                let mut names = package.recipe.outputs.keys();
                names.any(|name| previous.recipe.outputs.contains_key(name) && is_lost(name))
            };
            if is_regression {
                statuses.insert(key.clone(), derivation.status);
            }
        }
        Ok(statuses)
    }

    /// Returns the packages of `rows` with a yank that only its own channel has, and those that
    /// `target` would refuse for one although they are installable in `baseline`.
    fn compare_yanks(
        &self,
        rows: &ReleaseRows<'_>,
        target: &ChannelName,
        baseline: Option<&ReleaseRows<'_>>,
    ) -> Result<PackageMap<PackageStatus>, StoreError> {
        let mut target_yanks = YankFinder::new(&self.0, target);
        let mut source_yanks =
            YankFinder::new(&self.0, &rows.release.channel).subtract_yanks(&target_yanks);
        let mut statuses = PackageMap::new();
        if source_yanks.is_empty() && target_yanks.is_empty() {
            return Ok(statuses);
        }
        // A final derivation has the votes of operators with its platform.
        let mut platforms = self.0()
            .get_registry()
            .get_roster_history()
            .list_platforms();
        platforms.extend(rows.unfinished.keys().map(|key| key.1.clone()));
        let mut members = ReleaseMembers::new(&self.0, rows.release);
        for key in members.list_yanked(&mut source_yanks, &platforms)? {
            statuses.insert(key, PackageStatus::Yanked);
        }
        let Some(baseline) = baseline else {
            return Ok(statuses);
        };
        let mut old_members = ReleaseMembers::new(&self.0, baseline.release);
        for key in members.list_yanked(&mut target_yanks, &platforms)? {
            let was_accepted = baseline
                .unfinished
                .get(&key)
                .is_none_or(|(_, row)| row.outputs.keys().any(|name| row.is_output_accepted(name)));
            if was_accepted
                && let Some((_, old_id)) = old_members.find_member(&key)?
                && target_yanks.find_yank(&self.0, old_id)?.is_none()
            {
                statuses.insert(key, PackageStatus::Yanked);
            }
        }
        Ok(statuses)
    }
}
