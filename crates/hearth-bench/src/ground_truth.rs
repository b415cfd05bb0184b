//! What a workload implies, independently of any run: its revisions and the scored set.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, ensure};
use hearth_verify::CHECK_NAME;

use crate::behaviour::hash_to_fraction;
use crate::replacement::find_check;
use crate::workload::{BASE_REVISION, EventKind, Phase, Workload};

/// The share of the invalidated packages whose build time the scheduler has never measured.
const NO_HISTORY_SHARE: f64 = 0.1;

/// One submitted state of the collection.
#[derive(Debug, Clone)]
pub struct Revision {
    pub name: String,
    /// The channel that it is published on. A newer release on a channel supersedes the older one,
    /// so two live revisions of one submitter get two channels.
    pub channel: String,
    /// For each package that differs from `base`, the index of the revision that last changed it.
    pub versions: BTreeMap<usize, usize>,
    /// Invalidated packages that it publishes under another name than `base`, to have no history.
    pub renamed_packages: Vec<usize>,
    /// The `at_ms` of the first `rebuild` submission among this revision and its ancestors.
    pub change_start_ms: Option<f64>,
}

/// The revisions of a workload and the classification of the final revision's actions.
#[derive(Debug, Clone)]
pub struct GroundTruth {
    /// In order of submission, starting with `base`.
    pub revisions: Vec<Revision>,
    pub final_revision: usize,
    /// Per package: whether the timed change gives it a new action.
    pub is_invalidated: Vec<bool>,
    /// Per package: whether it, or an action in its build graph, never agrees.
    pub is_blocked: Vec<bool>,
    /// Per package: invalidated, deterministic, not blocked, and not the check of a replacement.
    pub is_scored: Vec<bool>,
}

impl Revision {
    /// Returns the index of the revision that last changed `package`, 0 for `base`.
    pub fn get_version(&self, package: usize) -> usize {
        self.versions.get(&package).copied().unwrap_or(0)
    }

    /// Returns, per package, whether its action differs from that in `base`.
    fn mark_invalidated(&self, workload: &Workload) -> Vec<bool> {
        let mut is_invalidated = vec![false; workload.packages.len()];
        for &package in self.versions.keys() {
            is_invalidated[package] = true;
        }
        workload.mark_dependents(&mut is_invalidated);
        is_invalidated
    }
}

impl GroundTruth {
    pub fn new(workload: &Workload) -> Result<Self> {
        let revisions = list_revisions(workload)?;
        let final_revision = match &workload.metadata.final_revision {
            Some(name) => find_revision(&revisions, name)?,
            None => revisions.len() - 1,
        };
        Ok(Self::with_final_revision(
            workload,
            revisions,
            final_revision,
        ))
    }

    /// Returns what the workload implies if it ends with `final_revision`.
    pub(crate) fn with_final_revision(
        workload: &Workload,
        revisions: Vec<Revision>,
        final_revision: usize,
    ) -> Self {
        let is_invalidated = match final_revision {
            0 => vec![true; workload.packages.len()],
            _ => revisions[final_revision].mark_invalidated(workload),
        };
        let packages = workload.packages.iter();
        let mut is_blocked: Vec<_> = packages.clone().map(|item| item.never_agrees()).collect();
        workload.mark_dependents(&mut is_blocked);
        let is_scored = packages
            .enumerate()
            .map(|(index, package)| {
                is_invalidated[index]
                    && package.is_deterministic()
                    && !is_blocked[index]
                    && package.name != CHECK_NAME
            })
            .collect();
        Self {
            revisions,
            final_revision,
            is_invalidated,
            is_blocked,
            is_scored,
        }
    }

    pub(crate) fn find_revision(&self, name: &str) -> Result<usize> {
        find_revision(&self.revisions, name)
    }

    /// The time in the `rebuild` phase from which time to installable is measured.
    pub fn get_change_start_ms(&self) -> f64 {
        let revision = &self.revisions[self.final_revision];
        revision.change_start_ms.unwrap_or(0.0)
    }

    pub fn list_scored(&self) -> impl Iterator<Item = usize> {
        (0..self.is_scored.len()).filter(|&package| self.is_scored[package])
    }

    pub fn list_invalidated(&self) -> impl Iterator<Item = usize> {
        (0..self.is_invalidated.len()).filter(|&package| self.is_invalidated[package])
    }

    pub fn count_invalidated(&self) -> usize {
        self.list_invalidated().count()
    }

    /// Counts the invalidated actions that never agree or are downstream of one that does not.
    pub fn count_blocked(&self) -> usize {
        self.is_invalidated
            .iter()
            .zip(&self.is_blocked)
            .filter(|&(&is_invalidated, &is_blocked)| is_invalidated && is_blocked)
            .count()
    }
}

fn find_revision(revisions: &[Revision], name: &str) -> Result<usize> {
    let index = revisions.iter().position(|revision| revision.name == name);
    index.with_context(|| format!("revision {name:?} is used before it is submitted"))
}

/// Skips the packages that installs request by name, and those that have no build time to learn.
fn select_renamed_packages(workload: &Workload, revision: &Revision) -> Vec<usize> {
    let mut roots = HashSet::new();
    for event in &workload.events {
        if let EventKind::DefineProfiles { profiles } = &event.kind {
            roots.extend(profiles.iter().flat_map(|profile| &profile.roots));
        }
    }
    // A replacement finds the check and the replaced set by name.
    if let Some(check) = find_check(workload) {
        let replaced_set = workload.compute_runtime_closure(&workload.dependencies[check]);
        roots.extend(
            replaced_set
                .into_iter()
                .chain([check])
                .map(|index| &workload.packages[index].name),
        );
    }
    let is_invalidated = revision.mark_invalidated(workload);
    workload
        .packages
        .iter()
        .enumerate()
        .filter(|&(index, package)| {
            is_invalidated[index]
                && package.cpu_ms > 0.0
                && !roots.contains(&package.name)
                && hash_to_fraction("no history", package.name.as_bytes()) < NO_HISTORY_SHARE
        })
        .map(|(index, _)| index)
        .collect()
}

fn list_revisions(workload: &Workload) -> Result<Vec<Revision>> {
    let mut revisions = Vec::<Revision>::new();
    for event in &workload.events {
        let EventKind::Submit {
            revision: name,
            submitter,
            parent,
            changed,
            supersedes,
        } = &event.kind
        else {
            continue;
        };
        ensure!(
            revisions.is_empty() == (name == BASE_REVISION),
            "the first submit event, and no other, must have revision {BASE_REVISION:?}"
        );
        ensure!(
            find_revision(&revisions, name).is_err(),
            "revision {name:?} is submitted twice; use a resubmit event"
        );
        let mut revision = Revision {
            name: name.clone(),
            channel: submitter.clone(),
            versions: BTreeMap::new(),
            renamed_packages: Vec::new(),
            change_start_ms: (event.phase == Phase::Rebuild).then_some(event.at_ms),
        };
        if let Some(parent) = parent {
            let parent = &revisions[find_revision(&revisions, parent)?];
            revision.versions = parent.versions.clone();
            revision.change_start_ms = parent.change_start_ms.or(revision.change_start_ms);
        }
        for package in changed {
            let package = workload.find_package(package)?;
            revision.versions.insert(package, revisions.len());
        }
        revision.renamed_packages = select_renamed_packages(workload, &revision);
        if let Some(superseded) = supersedes {
            revision.channel = revisions[find_revision(&revisions, superseded)?]
                .channel
                .clone();
        } else if revisions
            .iter()
            .skip(1)
            .any(|other| other.channel == *submitter)
        {
            revision.channel = format!("{submitter}-{}", revisions.len());
        }
        revisions.push(revision);
    }
    ensure!(!revisions.is_empty(), "the workload has no submit event");
    Ok(revisions)
}
