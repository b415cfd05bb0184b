//! Earlier builds that are installed with a replaced library, and what a manifest records of them.

mod check;
mod embedding;
mod plan;
mod reversion;

use std::collections::BTreeSet;

use hearth_core::{ActionId, ChannelName, OutputRef, PackageName, is_covered_by_yank};
use hearth_verify::{
    ClosurePackage, ComposedGraph, PackageReport, ReplacedPackage, Replacement, VerifiedGraph,
    get_check_name,
};
use serde::{Deserialize, Serialize};

pub use self::check::AcceptedCheck;
pub use self::embedding::AffectedPackage;
pub use self::plan::{BaseConstraint, ReplacementPlan};
use crate::{ClientError, InstalledRoot, Manifest, Yank};

/// How the closure of a root differs from the one that it was built against.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledReplacement {
    /// The release of the root's channel that its earlier builds come from.
    pub base_sequence: u64,
    /// The release that has the check and the new libraries.
    pub check_channel: ChannelName,
    pub check_sequence: u64,
    /// Free text. Escape it before display.
    pub check_version: String,
    pub check_action: ActionId,
    /// The index of the check among those that the root's release lists. It is 0 unless it is a fallback.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub check_index: usize,
    /// It is empty if the base already has the libraries of a fallback.
    pub packages: BTreeSet<ReplacedPackage>,
    /// The packages that declare `replaces`. The others of `packages` are their runtime dependencies.
    pub libraries: BTreeSet<PackageName>,
}

pub(crate) fn is_zero(index: &usize) -> bool {
    *index == 0
}

/// Requested outputs that come from one base. Each has a composed closure.
#[derive(Debug, Clone)]
pub struct ReplacedRoots {
    pub graph: ComposedGraph,
    pub roots: BTreeSet<OutputRef>,
    /// Has all yanks of the requested channel, if the check is in another.
    channel_head: Option<VerifiedGraph>,
    check_index: usize,
}

impl ReplacedRoots {
    /// `root` is one of [`Self::roots`].
    pub fn describe_replacement(&self, root: &OutputRef) -> InstalledReplacement {
        let replacement = &self.graph.replacement;
        let check = replacement.get_check();
        let closure = self.graph.compose_closure([root]);
        InstalledReplacement {
            base_sequence: self.graph.base.release.sequence,
            check_channel: replacement.graph.release.channel.clone(),
            check_sequence: replacement.graph.release.sequence,
            check_version: check.recipe.version.clone(),
            check_action: check.action.expect("the check is accepted"),
            check_index: self.check_index,
            packages: closure
                .expect("each root has a composed closure")
                .replaced_packages,
            libraries: replacement.get_scope().libraries.clone(),
        }
    }

    /// Returns the graphs whose yanks apply to the package `name` of a composed closure.
    pub fn list_advisory_graphs(&self, name: &PackageName) -> Vec<&VerifiedGraph> {
        let replacement = &self.graph.replacement;
        if *name == *get_check_name() || replacement.get_new_package(name).is_some() {
            [&replacement.graph]
                .into_iter()
                .chain(&self.channel_head)
                .collect()
        } else {
            vec![&self.graph.base]
        }
    }
}

impl InstalledRoot {
    /// Returns the release that built the root.
    pub fn get_build_sequence(&self) -> u64 {
        self.get_base_sequence().unwrap_or(self.release_sequence)
    }

    pub(crate) fn get_base_sequence(&self) -> Option<u64> {
        Some(self.replacement.as_ref()?.base_sequence)
    }

    pub(crate) fn get_check_index(&self) -> usize {
        self.replacement
            .as_ref()
            .map_or(0, |replacement| replacement.check_index)
    }

    /// Returns each replacement that its closure has or has had.
    pub(crate) fn list_fixes(&self) -> impl Iterator<Item = &InstalledReplacement> {
        self.earlier_replacements.iter().chain(&self.replacement)
    }
}

impl InstalledReplacement {
    /// Whether `yank` withdraws the check or one of the new versions from a root of `channel`.
    fn is_yanked(&self, channel: &ChannelName, yank: &Yank) -> bool {
        let versions = self
            .packages
            .iter()
            .map(|package| (&package.name, &package.new_version));
        [channel, &self.check_channel].contains(&&yank.channel)
            && versions
                .chain([(get_check_name(), &self.check_version)])
                .any(|(name, version)| {
                    *name == yank.package && is_covered_by_yank(&yank.version, version, None, &[])
                })
    }

    /// Returns a library of which `closure` has the version that was replaced.
    pub(crate) fn find_reverted_library(
        &self,
        closure: &[ClosurePackage],
    ) -> Option<&ReplacedPackage> {
        self.packages.iter().find(|package| {
            self.libraries.contains(&package.name)
                && package.old_version != package.new_version
                && closure.iter().any(|output| {
                    (&output.name, &output.version) == (&package.name, &package.old_version)
                })
        })
    }
}

impl Manifest {
    /// Whether `yank` covers the check of the root `name`, or a package that it takes from the check's release.
    pub(crate) fn is_replacement_yanked(&self, name: &OutputRef, yank: &Yank) -> bool {
        let root = &self.roots[name];
        let Some(replacement) = &root.replacement else {
            return false;
        };
        if replacement.is_yanked(&root.channel, yank) {
            return true;
        }
        if yank.channel != replacement.check_channel
            || !self
                .packages
                .values()
                .any(|package| package.name == yank.package)
        {
            return false;
        }
        let mut replaced_set = replacement.libraries.clone();
        let closure = self.to_closure(&[name.clone()].into());
        closure.into_iter().rev().any(|package| {
            if !replaced_set.contains(&package.name) {
                return false;
            }
            replaced_set.extend(
                package
                    .runtime_dependencies
                    .into_iter()
                    .map(|input| input.package),
            );
            yank.covers_output(
                &package.name,
                &package.version,
                package.output,
                &package.sibling_blob_ids,
            )
        })
    }

    /// Returns the earlier builds that run on a replaced package.
    pub fn list_replaced_actions(&self) -> BTreeSet<ActionId> {
        let mut actions = BTreeSet::new();
        for (name, root) in &self.roots {
            let Some(replacement) = &root.replacement else {
                continue;
            };
            let mut changed_names = BTreeSet::from_iter(
                replacement
                    .packages
                    .iter()
                    .map(|package| package.name.clone()),
            );
            for package in self.to_closure(&[name.clone()].into()) {
                if package
                    .runtime_dependencies
                    .iter()
                    .any(|input| changed_names.contains(&input.package))
                    && changed_names.insert(package.name)
                {
                    actions.insert(package.action);
                }
            }
        }
        actions
    }
}

/// Where the closures of some roots come from.
#[derive(Clone, Copy)]
pub(crate) enum ClosureSource<'a> {
    Release(&'a VerifiedGraph),
    Replacement(&'a ReplacedRoots),
}

impl<'a> ClosureSource<'a> {
    /// Returns the graph of the roots, with the closure ids that they are installed under.
    pub(crate) fn get_graph(self) -> &'a VerifiedGraph {
        match self {
            Self::Release(graph) => graph,
            Self::Replacement(replaced) => replaced.graph.get_relinked_base(),
        }
    }

    /// Returns the graph of the roots, with the closure ids that their builds mount.
    pub(crate) fn get_build_graph(self) -> &'a VerifiedGraph {
        match self {
            Self::Release(graph) => graph,
            Self::Replacement(replaced) => &replaced.graph.base,
        }
    }

    pub(crate) fn get_replacement(self) -> Option<&'a Replacement> {
        match self {
            Self::Release(_) => None,
            Self::Replacement(replaced) => Some(&replaced.graph.replacement),
        }
    }

    /// Returns the build of `name` that a closure has.
    pub(crate) fn get_package(self, name: &PackageName) -> Option<&'a PackageReport> {
        self.get_replacement()
            .and_then(|replacement| replacement.get_new_package(name))
            .or(self.get_graph().get_package(name))
    }

    pub(crate) fn list_advisory_graphs(self, name: &PackageName) -> Vec<&'a VerifiedGraph> {
        match self {
            Self::Release(graph) => vec![graph],
            Self::Replacement(replaced) => replaced.list_advisory_graphs(name),
        }
    }

    pub(crate) fn to_closure_of<'b>(
        self,
        roots: impl IntoIterator<Item = &'b OutputRef>,
    ) -> Result<Vec<ClosurePackage>, ClientError>
    where
        'a: 'b,
    {
        match self {
            Self::Release(graph) => Ok(graph.to_closure_of(roots)?),
            Self::Replacement(replaced) => match replaced.graph.compose_closure(roots) {
                Ok(closure) => Ok(closure.packages),
                Err(error) => Err(ClientError::UnusableReplacement(error.to_string())),
            },
        }
    }
}
