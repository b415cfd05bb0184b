//! Chooses the trailer and the fallbacks of a promoted release.

use std::collections::BTreeSet;

use anyhow::anyhow;
use hearth_api::LogError;
use hearth_api::status::{Regressions, StatusClient};
use hearth_client::{Client, ClientError};
use hearth_collection::{PublishOptions, is_rebuilt, limit_releases};
use hearth_core::{ChannelName, Platform, Release};
use hearth_verify::{
    CheckRelease, ComposedGraph, MAX_BASE_COUNT, Query, ReplacedPackage, ReplacementTrailer,
};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::convert_log_error;
use crate::replacement::{ChannelFixes, ListedCheck, PackageSet, RevertedFix};

/// A promotion between two releases of which at least one has a trailer.
pub(super) struct ReplacementPromotion<'a> {
    pub(super) client: &'a Client,
    pub(super) status: StatusClient,
    pub(super) platforms: &'a BTreeSet<Platform>,
    pub(super) source: ChannelFixes<'a>,
    pub(super) target: Option<ChannelFixes<'a>>,
    pub(super) target_channel: &'a ChannelName,
    pub(super) allows_regressions: bool,
    pub(super) context: &'a Context,
}

impl ReplacementPromotion<'_> {
    /// Sets the trailer and the fallbacks with which the packages of the source follow the target. They
    /// name no check that the source has withdrawn, and keep each fix of the target.
    pub(super) async fn plan_packages(&self, options: &mut PublishOptions) -> anyhow::Result<()> {
        let source = self.source.release;
        let packages = PackageSet::Release(&source.channel, source.sequence);
        options.trailer = self.convert_trailer().await?;
        if let Some(target) = &self.target {
            let result = target.restrict_trailer(packages, &mut options.trailer, self.context);
            if let Err(reverted) = result.await? {
                options.trailer = Some(self.keep_target_check(target, reverted).await?);
            }
            if !self.allows_regressions {
                self.check_replaced_packages(target, options.trailer.as_ref())
                    .await?;
            }
        }
        self.set_fallbacks(packages, options).await
    }

    /// Sets the trailer and the fallbacks with which the target keeps its packages and names a check of
    /// the source. Returns what that replaces, which is nothing if it cannot be promoted.
    pub(super) async fn plan_replacement(
        &self,
        regressions: &Regressions,
        options: &mut PublishOptions,
    ) -> anyhow::Result<BTreeSet<ReplacedPackage>> {
        let (Some(check), Some(target)) = (self.source.select_check(), &self.target) else {
            return Ok(BTreeSet::new());
        };
        options.trailer = Some(check.release.clone().into());
        if options.trailer == ReplacementTrailer::from_release(target.release) {
            return Ok(BTreeSet::new());
        }
        let result = if self.needs_bases(target.release, target.release).await? {
            Err(ClientError::UnusableReplacement(format!(
                "{} has an unfinished replacement of its own",
                target.release.channel
            )))
        } else {
            self.list_replaced_packages(target.release, target.release.sequence, &check.release)
                .await
        };
        let verdict = check_promotion_checks(regressions)
            .and(self.check_earlier_release(&check.release).await?);
        let verdict = match verdict {
            Ok(()) if result.is_ok() => self.check_availability(check).await?,
            verdict => verdict,
        };
        let result = result.map_err(|error| error.to_string());
        match result.and_then(|packages| verdict.map(|()| packages)) {
            Ok(replaced_packages) => {
                let packages =
                    PackageSet::Release(&target.release.channel, target.release.sequence);
                target
                    .restrict_trailer(packages, &mut options.trailer, self.context)
                    .await?
                    .map_err(RevertedFix::into_refusal)?;
                self.set_fallbacks(packages, options).await?;
                Ok(replaced_packages)
            }
            Err(cause) => {
                self.context.print_warning(format_args!(
                    "nothing is promoted ahead of the rebuild: {cause}"
                ));
                Ok(BTreeSet::new())
            }
        }
    }

    /// Translates the trailer of the source to the channel of the target.
    async fn convert_trailer(&self) -> anyhow::Result<Option<ReplacementTrailer>> {
        let source = self.source.release;
        let target_release = self.target.as_ref().map(|target| target.release);
        let target_trailer = target_release.and_then(ReplacementTrailer::from_release);
        let mut check = self.source.checks.first();
        let trailer = match (
            ReplacementTrailer::from_release(source),
            check,
            &self.target,
        ) {
            (Some(ReplacementTrailer::Check { .. }), ..) => {
                check = self.source.select_check();
                check.map(|check| check.release.clone().into())
            }
            (_, _, Some(target)) if target.release.root == source.root => target_trailer,
            // A target that is still rebuilding has no regression to refuse, and needs its bases all the same.
            (_, Some(check), Some(target))
                if self.allows_regressions
                    || matches!(target_trailer, Some(ReplacementTrailer::Bases(_))) =>
            {
                let sequences = list_bases(target, check).await?;
                (!sequences.is_empty()).then_some(ReplacementTrailer::Bases(sequences))
            }
            _ => None,
        };
        if trailer.is_some()
            && let Some(yank) = check.and_then(|check| check.yank.as_ref())
        {
            self.context.print_warning(format_args!(
                "the replacement is not promoted, because {yank}"
            ));
            return Ok(None);
        }
        Ok(trailer)
    }

    /// Returns a trailer with the check that `target` has from another release, if that has also
    /// compared the builds of the source.
    async fn keep_target_check(
        &self,
        target: &ChannelFixes<'_>,
        reverted: RevertedFix,
    ) -> anyhow::Result<ReplacementTrailer> {
        if let Some(ReplacementTrailer::Check { .. }) =
            ReplacementTrailer::from_release(target.release)
            && let Some(check) = target.select_check()
        {
            let source = self.source.release;
            match self
                .list_replaced_packages(source, source.sequence, &check.release)
                .await
            {
                Ok(_) => return Ok(check.release.clone().into()),
                Err(ClientError::UnusableReplacement(_)) => {}
                Err(error) => return Err(convert_client_error(error)),
            }
        }
        Err(reverted.into_refusal())
    }

    /// Fails if packages that `target` supplies from its bases would become uninstallable under `trailer`.
    /// The log's comparison omits them, because neither release has accepted them.
    async fn check_replaced_packages(
        &self,
        target: &ChannelFixes<'_>,
        trailer: Option<&ReplacementTrailer>,
    ) -> anyhow::Result<()> {
        if !target.select_check().is_some_and(ListedCheck::is_usable)
            || !self.needs_bases(target.release, target.release).await?
            || !self
                .needs_bases(self.source.release, target.release)
                .await?
        {
            return Ok(());
        }
        let cause = match (self.source.checks.first(), trailer) {
            (
                Some(ListedCheck {
                    yank: Some(yank), ..
                }),
                _,
            ) => yank.to_string(),
            (
                Some(ListedCheck {
                    refusal: Some(refusal),
                    ..
                }),
                _,
            ) => refusal.to_string(),
            (Some(check), Some(ReplacementTrailer::Bases(sequences))) => {
                match self
                    .check_bases(target.release, sequences, &check.release)
                    .await
                {
                    Err(ClientError::UnusableReplacement(reason)) => reason,
                    result => return result.map_err(convert_client_error),
                }
            }
            _ => "the promoted release does not replace their libraries".to_owned(),
        };
        Err(ExitStatus::Refused.wrap_with_hint(
            anyhow!(
                "the replaced packages of {} would no longer be installable, because {cause}",
                target.release.channel
            ),
            "promote after the rebuild or with an accepted check, or pass --allow-regressions",
        ))
    }

    /// Fails unless each base of `target` is among `sequences`, and clients can apply `check` to it.
    async fn check_bases(
        &self,
        target: &Release,
        sequences: &[u64],
        check: &CheckRelease,
    ) -> Result<(), ClientError> {
        for base in list_earlier_bases(target) {
            if !sequences.contains(&base) {
                return Err(ClientError::UnusableReplacement(format!(
                    "the promoted release does not replace the libraries of release {base}"
                )));
            }
            self.list_replaced_packages(target, base, check).await?;
        }
        Ok(())
    }

    /// Applies [`check_promotion_checks`] to the release of `check`, unless the target already lists it
    /// or it is the latest of the source, which every promotion compares.
    async fn check_earlier_release(
        &self,
        check: &CheckRelease,
    ) -> anyhow::Result<Result<(), String>> {
        let source = self.source.release;
        if (&check.channel, check.sequence) == (&source.channel, source.sequence)
            || self.target.iter().any(|target| target.lists_check(check))
        {
            return Ok(Ok(()));
        }
        let query = Query {
            release_sequence: Some(check.sequence),
            ..Query::new(check.channel.clone(), [])
        };
        let graph = self.client.fetch_graph(query).await;
        let release = graph.map_err(convert_client_error)?.release;
        let logged = self
            .status
            .compare_release(&release, self.target_channel)
            .await;
        let result = check_promotion_checks(&logged.map_err(convert_log_error)?.regressions);
        Ok(result
            .map_err(|cause| format!("{cause} in {} release {}", check.channel, check.sequence)))
    }

    /// A check that the source has replaced by a newer one is a fallback even if it was never promoted,
    /// provided that it could have been.
    async fn set_fallbacks(
        &self,
        packages: PackageSet<'_>,
        options: &mut PublishOptions,
    ) -> anyhow::Result<()> {
        let mut checks = Vec::new();
        for check in &self.source.checks {
            if options.trailer.is_some()
                && check.is_usable()
                && self.check_earlier_release(&check.release).await?.is_ok()
            {
                checks.push(check);
            }
        }
        checks.extend(self.target.iter().flat_map(|target| &target.checks));
        let fixes = self.target.as_ref().unwrap_or(&self.source);
        options.fallbacks = fixes
            .select_fallbacks(checks, packages, options.trailer.as_ref())
            .await?;
        Ok(())
    }

    /// Whether the bases of `target` may supply a package that `release` lacks.
    async fn needs_bases(&self, release: &Release, target: &Release) -> anyhow::Result<bool> {
        let sequences = list_earlier_bases(target);
        let bases = (&target.channel, sequences.as_slice());
        let release = (&release.channel, release.sequence);
        let result = is_rebuilt(&self.status, release, bases, self.platforms).await;
        Ok(!result.map_err(|error| {
            error
                .downcast::<LogError>()
                .map_or_else(|error| error, convert_log_error)
        })?)
    }

    /// Returns what clients of `release` would replace in its base `base_sequence` with the check of
    /// `check_release`, on all platforms.
    async fn list_replaced_packages(
        &self,
        release: &Release,
        base_sequence: u64,
        check_release: &CheckRelease,
    ) -> Result<BTreeSet<ReplacedPackage>, ClientError> {
        let mut replaced_packages = BTreeSet::new();
        for platform in self.platforms {
            let query = Query {
                release_sequence: Some(base_sequence),
                platform: platform.clone(),
                ..Query::new(release.channel.clone(), [])
            };
            replaced_packages
                .extend(compose_libraries(self.client, &query, release, check_release).await?);
        }
        if replaced_packages.is_empty() {
            return Err(ClientError::UnusableReplacement(format!(
                "it replaces no package of {}",
                release.channel
            )));
        }
        Ok(replaced_packages)
    }
}

/// Returns the earlier releases that the trailer of `release` names as bases, the newest first.
fn list_earlier_bases(release: &Release) -> Vec<u64> {
    match ReplacementTrailer::from_release(release) {
        Some(ReplacementTrailer::Bases(sequences)) => sequences,
        _ => Vec::new(),
    }
}

/// Returns those of `target` and its bases that have a version which `check` replaces.
async fn list_bases(target: &ChannelFixes<'_>, check: &ListedCheck) -> anyhow::Result<Vec<u64>> {
    let release = target.release;
    let mut sequences = Vec::new();
    for sequence in [release.sequence]
        .into_iter()
        .chain(list_earlier_bases(release))
    {
        let base = PackageSet::Release(&release.channel, sequence);
        if target.has_replaced_version(&[base], check).await? {
            sequences.push(sequence);
        }
    }
    limit_releases(&mut sequences, MAX_BASE_COUNT);
    Ok(sequences)
}

/// Fails unless each promotion check among `regressions` only waits for the rebuild.
fn check_promotion_checks(regressions: &Regressions) -> Result<(), String> {
    if regressions.is_pending {
        return Err("the log is still applying a release".to_owned());
    }
    let open_check = regressions.find_blocking_check();
    open_check.map_or(Ok(()), |(name, platform)| {
        Err(format!("{name} for {platform} has not passed"))
    })
}

/// Applies the check of `check_release` to the builds of its replaced set in the release of `query`, as a
/// client of `target` does.
async fn compose_libraries(
    client: &Client,
    query: &Query,
    target: &Release,
    check_release: &CheckRelease,
) -> Result<BTreeSet<ReplacedPackage>, ClientError> {
    let Some(check) = client.fetch_check(query, target, check_release).await? else {
        return Ok(BTreeSet::new());
    };
    if let Some(yank) = check.find_any_yank() {
        return Err(ClientError::UnusableReplacement(yank.to_string()));
    }
    let replaced_set = check.replacement.get_replaced_set().iter();
    let query = Query {
        roots: replaced_set.map(|name| name.clone().into()).collect(),
        ..query.clone()
    };
    let Some(base) = client.fetch_present_roots(query).await? else {
        return Ok(BTreeSet::new());
    };
    let mut roots = base.roots.clone();
    // No closure has a build that the base refuses.
    roots.retain(|root| {
        base.find_root_refusal(root)
            .is_none_or(|refusal| !refusal.status.is_proved_refusal())
    });
    ComposedGraph::new(base, check.replacement)
        .and_then(|graph| graph.compose_closure(&roots))
        .map(|closure| closure.replaced_packages)
        .map_err(|error| ClientError::UnusableReplacement(error.to_string()))
}
