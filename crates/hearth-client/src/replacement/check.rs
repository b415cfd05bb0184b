//! Selects and verifies one of the checks that a release lists.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_core::{PackageName, Release};
use hearth_verify::{
    CheckRelease, CheckScope, Query, Replacement, ReplacementError, VerifiedGraph, get_check_name,
};

use crate::{Client, ClientError, Yank};

/// An accepted check, and the graphs with its yanks.
pub struct AcceptedCheck {
    pub replacement: Arc<Replacement>,
    pub(super) channel_head: Option<VerifiedGraph>,
    /// The yank of the check itself.
    pub(super) yank: Option<Yank>,
    /// Its index among the checks that the release lists.
    pub(super) index: usize,
    /// The yank of the newest check, if this fallback is selected because of that.
    pub skipped_yank: Option<Yank>,
}

impl AcceptedCheck {
    /// Returns a yank of the check, or of a package that it brings.
    pub fn find_any_yank(&self) -> Option<Yank> {
        let graph = &self.replacement.graph;
        let new_packages = graph
            .packages
            .iter()
            .filter_map(|package| self.replacement.get_new_package(&package.recipe.name));
        let mut yanks = new_packages.flat_map(|package| {
            let graphs = self.channel_head.iter().chain([graph]);
            graphs.filter_map(|graph| {
                graph.find_output_yank(
                    &package.recipe.name,
                    &package.recipe.version,
                    package.status.get_blob(),
                )
            })
        });
        self.yank.clone().or_else(|| yanks.next().map(Yank::from))
    }
}

/// A listed check, whether or not the policy accepts it.
struct CheckEvidence {
    graph: VerifiedGraph,
    channel_head: Option<VerifiedGraph>,
    yank: Option<Yank>,
}

impl CheckEvidence {
    /// Fails with [`ClientError::UnusableReplacement`] if the policy is known to refuse the check.
    fn accept(self, release: &Release, index: usize) -> Result<AcceptedCheck, ClientError> {
        match Replacement::new(release.clone(), self.graph) {
            Ok(replacement) => Ok(AcceptedCheck {
                replacement: Arc::new(replacement),
                channel_head: self.channel_head,
                yank: self.yank,
                index,
                skipped_yank: None,
            }),
            Err(ReplacementError::Refused(refusal)) if !refusal.status.is_known() => {
                Err(refusal.into())
            }
            Err(error) => Err(ClientError::UnusableReplacement(error.to_string())),
        }
    }
}

impl Client {
    /// Returns the newest check of `release` that is not yanked, or else the newest.
    /// Fails as [`Self::fetch_check`] if the policy refuses that one, or every fallback without a yank.
    pub async fn select_check(
        &self,
        query: &Query,
        release: &Release,
    ) -> Result<Option<AcceptedCheck>, ClientError> {
        let mut newest: Option<(usize, CheckEvidence)> = None;
        let mut refusal = None;
        for (index, check_release) in CheckRelease::list_by_preference(release) {
            let Some(evidence) = self
                .fetch_check_evidence(query, release, &check_release)
                .await?
            else {
                if index == 0 && newest.is_none() {
                    return Ok(None);
                }
                continue;
            };
            if evidence.yank.is_some() {
                newest.get_or_insert((index, evidence));
                continue;
            }
            let skipped_yank = newest.as_ref().and_then(|(_, newest)| newest.yank.clone());
            match (evidence.accept(release, index), skipped_yank) {
                (Err(ClientError::UnusableReplacement(reason)), Some(yank)) => {
                    refusal.get_or_insert(format!("{yank}; its fallback is unusable: {reason}"));
                }
                (result, skipped_yank) => {
                    return Ok(Some(AcceptedCheck {
                        skipped_yank,
                        ..result?
                    }));
                }
            }
        }
        match refusal {
            Some(reason) => Err(ClientError::UnusableReplacement(reason)),
            None => newest
                .map(|(index, evidence)| evidence.accept(release, index))
                .transpose(),
        }
    }

    /// [`Self::fetch_check`] for the check at `index` among those that `release` lists.
    pub(super) async fn fetch_listed_check(
        &self,
        query: &Query,
        release: &Release,
        index: usize,
    ) -> Result<Option<AcceptedCheck>, ClientError> {
        let check_releases = CheckRelease::list_from_release(release);
        let Some(check_release) = check_releases.get(index) else {
            return Ok(None);
        };
        let check = self.fetch_check(query, release, check_release).await?;
        Ok(check.map(|check| AcceptedCheck { index, ..check }))
    }

    /// Verifies the check of `check_release` for users of `release`, if the platform of `query` has one. Fails with
    /// [`ClientError::UnusableReplacement`] if the policy is known to refuse it.
    pub async fn fetch_check(
        &self,
        query: &Query,
        release: &Release,
        check_release: &CheckRelease,
    ) -> Result<Option<AcceptedCheck>, ClientError> {
        let evidence = self
            .fetch_check_evidence(query, release, check_release)
            .await?;
        evidence
            .map(|evidence| evidence.accept(release, 0))
            .transpose()
    }

    /// Returns the libraries of all checks that `release` lists, whatever their yanks and results.
    pub(super) async fn list_libraries(
        &self,
        query: &Query,
        release: &Release,
    ) -> Result<BTreeSet<PackageName>, ClientError> {
        let mut libraries = BTreeSet::new();
        for check_release in CheckRelease::list_from_release(release) {
            let graph = self.fetch_check_graph(query, &check_release).await?;
            let checks = graph.iter().flat_map(VerifiedGraph::list_roots);
            let scopes = checks.filter_map(|check| CheckScope::from_recipe(&check.recipe));
            libraries.extend(scopes.flat_map(|scope| scope.libraries));
        }
        Ok(libraries)
    }

    /// Returns the build graph of the check of `check_release`, if the platform of `query` has one.
    pub async fn fetch_check_graph(
        &self,
        query: &Query,
        check_release: &CheckRelease,
    ) -> Result<Option<VerifiedGraph>, ClientError> {
        let check_query = Query {
            channel: check_release.channel.clone(),
            release_sequence: Some(check_release.sequence),
            roots: [get_check_name().clone().into()].into(),
            ..query.clone()
        };
        self.fetch_present_roots(check_query).await
    }

    async fn fetch_check_evidence(
        &self,
        query: &Query,
        release: &Release,
        check_release: &CheckRelease,
    ) -> Result<Option<CheckEvidence>, ClientError> {
        let Some(graph) = self.fetch_check_graph(query, check_release).await? else {
            return Ok(None);
        };
        let mut channel_head = None;
        if check_release.channel != release.channel {
            let head_query = Query {
                release_sequence: Some(release.sequence),
                ..Query::new(release.channel.clone(), [])
            };
            channel_head = Some(self.fetch_graph(head_query).await?);
        }
        let mut yank = None;
        let check = graph.get_package(get_check_name());
        let recipe = &check.expect("the check is the root of `graph`").recipe;
        for graph in channel_head.iter().chain([&graph]) {
            match graph
                .find_yank(&recipe.name, &recipe.version)
                .map(Yank::from)
            {
                Some(found) if graph.freshness.is_conclusive() => yank = Some(found),
                Some(found) => return Err(ClientError::UnconfirmedYank(Box::new(found))),
                None if graph.unseen_yanks.contains_key(&recipe.name) => {
                    return Err(ClientError::UnseenYank(recipe.name.clone()));
                }
                None => {}
            }
        }
        Ok(Some(CheckEvidence {
            graph,
            channel_head,
            yank,
        }))
    }
}
