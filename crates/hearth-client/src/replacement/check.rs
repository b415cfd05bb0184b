//! Selects and verifies one of the checks that a release lists.

use std::sync::Arc;

use hearth_core::Release;
use hearth_verify::{
    CheckRelease, Query, Replacement, ReplacementError, VerifiedGraph, get_check_name,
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

impl Client {
    /// Returns the first check of `release` that is not yanked, or else the one that its trailer names.
    /// Fails as [`Self::fetch_check`] if the policy refuses that one, or every fallback without a yank.
    pub async fn select_check(
        &self,
        query: &Query,
        release: &Release,
    ) -> Result<Option<AcceptedCheck>, ClientError> {
        let Some(newest) = self.fetch_listed_check(query, release, 0).await? else {
            return Ok(None);
        };
        let Some(yank) = newest.yank.clone() else {
            return Ok(Some(newest));
        };
        let mut refusal = None;
        for index in 1..CheckRelease::list_from_release(release).len() {
            match self.fetch_listed_check(query, release, index).await {
                Ok(Some(check)) if check.yank.is_none() => {
                    return Ok(Some(AcceptedCheck {
                        skipped_yank: Some(yank),
                        ..check
                    }));
                }
                Ok(_) => {}
                Err(ClientError::UnusableReplacement(reason)) => {
                    refusal.get_or_insert(format!("{yank}; its fallback is unusable: {reason}"));
                }
                Err(error) => return Err(error),
            }
        }
        refusal.map_or(Ok(Some(newest)), |reason| {
            Err(ClientError::UnusableReplacement(reason))
        })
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
        let check_query = Query {
            channel: check_release.channel.clone(),
            release_sequence: Some(check_release.sequence),
            roots: [get_check_name().clone().into()].into(),
            ..query.clone()
        };
        let Some(graph) = self.fetch_present_roots(check_query).await? else {
            return Ok(None);
        };
        let replacement = match Replacement::new(release.clone(), graph) {
            Ok(replacement) => Arc::new(replacement),
            Err(ReplacementError::Refused(refusal)) if !refusal.status.is_known() => {
                return Err(refusal.into());
            }
            Err(error) => return Err(ClientError::UnusableReplacement(error.to_string())),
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
        let recipe = &replacement.get_check().recipe;
        for graph in channel_head.iter().chain([&replacement.graph]) {
            match graph
                .find_yank(&recipe.name, &recipe.version)
                .map(Yank::from)
            {
                Some(found) if graph.freshness.is_conclusive() => yank = Some(found),
                Some(found) => return Err(ClientError::UnconfirmedYank(Box::new(found))),
                None if graph.unseen_yanks.contains(&recipe.name) => {
                    return Err(ClientError::UnseenYank(recipe.name.clone()));
                }
                None => {}
            }
        }
        Ok(Some(AcceptedCheck {
            replacement,
            channel_head,
            yank,
            index: 0,
            skipped_yank: None,
        }))
    }
}
