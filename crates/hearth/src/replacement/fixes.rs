//! The rule for every successor of a release with a replacement: it gives no user a replaced version
//! again, unless the check has failed or is yanked.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_client::{Client, ClientError, Yank};
use hearth_collection::{Collection, limit_releases, list_replaced_versions};
use hearth_core::{ChannelName, PackageName, Platform, Recipe, Release};
use hearth_verify::{
    CHECK_NAME, CheckRelease, MAX_FALLBACK_COUNT, Query, Refusal, ReplacementTrailer,
    VerifiedGraph, get_check_name,
};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;

/// The packages of a logged or a planned release.
#[derive(Clone, Copy)]
pub(crate) enum PackageSet<'a> {
    Collection(&'a Collection),
    Release(&'a ChannelName, u64),
}

/// A library that a check replaces on one platform.
struct Fix {
    library: PackageName,
    platform: Platform,
    replaced_versions: BTreeSet<String>,
    check_version: String,
    has_failed: bool,
    /// Whether the check or the new version of `library` is yanked.
    is_yanked: bool,
}

/// The checks of all platforms in one of the releases that a trailer or its fallbacks name.
pub(crate) struct ListedCheck {
    pub(crate) release: CheckRelease,
    fixes: Vec<Fix>,
    /// Why the policy does not accept the check of some platform.
    pub(crate) refusal: Option<Refusal>,
    /// A yank of a check, or of one of its libraries.
    pub(crate) yank: Option<Yank>,
}

/// The replacements that one release lists.
pub(crate) struct ChannelFixes<'a> {
    client: &'a Client,
    pub(crate) release: &'a Release,
    /// The newest is first.
    pub(crate) checks: Vec<ListedCheck>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the release would give users of {channel} {library} {version} again, which {CHECK_NAME} {check_version} replaces"
)]
pub(crate) struct RevertedFix {
    channel: ChannelName,
    library: PackageName,
    version: String,
    check_version: String,
}

impl RevertedFix {
    pub(crate) fn into_refusal(self) -> anyhow::Error {
        let hint = format!(
            "include the fix, or withdraw it with `hearth yank {CHECK_NAME} {} --channel {}`",
            self.check_version, self.channel
        );
        ExitStatus::Refused.wrap_with_hint(self, hint)
    }
}

impl<'a> PackageSet<'a> {
    /// Returns the packages among which a release with these packages and `trailer` has its check.
    fn select_check_packages(self, trailer: Option<&'a ReplacementTrailer>) -> Self {
        match trailer {
            Some(ReplacementTrailer::Check { channel, sequence }) => {
                Self::Release(channel, *sequence)
            }
            _ => self,
        }
    }
}

impl ListedCheck {
    /// `graph` is the build graph of one platform's check, and `head` has the yanks of the channel
    /// that lists it.
    fn add_graph(&mut self, graph: &VerifiedGraph, head: &VerifiedGraph) -> anyhow::Result<()> {
        let check = graph
            .get_package(get_check_name())
            .expect("it is the root of the graph");
        let check_yank = find_yank(get_check_name(), graph, head)?;
        let refusal = graph.find_root_refusal(&get_check_name().clone().into());
        // A pending check counts, because it may carry the libraries of an accepted one.
        let has_failed = refusal
            .as_ref()
            .is_some_and(|refusal| refusal.status.is_proved_refusal());
        for (library, replaced_versions) in list_replaced_versions(&check.recipe) {
            let yank = match &check_yank {
                Some(yank) => Some(yank.clone()),
                None => find_yank(&library, graph, head)?,
            };
            self.fixes.push(Fix {
                library,
                platform: check.recipe.platform.clone(),
                replaced_versions,
                check_version: check.recipe.version.clone(),
                has_failed,
                is_yanked: yank.is_some(),
            });
            self.yank = self.yank.take().or(yank);
        }
        self.refusal = self.refusal.take().or(refusal);
        Ok(())
    }

    pub(crate) fn list_libraries(&self) -> impl Iterator<Item = (&PackageName, &Platform)> {
        self.fixes.iter().map(|fix| (&fix.library, &fix.platform))
    }

    /// Whether it has failed on every platform.
    fn has_failed(&self) -> bool {
        self.fixes.iter().all(|fix| fix.has_failed)
    }

    /// Whether clients use it.
    pub(crate) fn is_usable(&self) -> bool {
        self.refusal.is_none() && self.yank.is_none()
    }
}

/// Returns a yank, in `graph` or in `head`, of the version of `name` that `graph` has.
fn find_yank(
    name: &PackageName,
    graph: &VerifiedGraph,
    head: &VerifiedGraph,
) -> anyhow::Result<Option<Yank>> {
    let yank = graph.get_package(name).and_then(|package| {
        let version = &package.recipe.version;
        graph
            .find_yank(name, version)
            .or_else(|| head.find_yank(name, version))
    });
    if yank.is_none()
        && (graph.unseen_yanks.contains_key(name) || head.unseen_yanks.contains_key(name))
    {
        return Err(convert_client_error(ClientError::UnseenYank(name.clone())));
    }
    Ok(yank.map(Yank::from))
}

impl<'a> ChannelFixes<'a> {
    pub(crate) async fn fetch(
        client: &'a Client,
        release: &'a Release,
        platforms: &BTreeSet<Platform>,
    ) -> anyhow::Result<Self> {
        let mut result = Self {
            client,
            release,
            checks: Vec::new(),
        };
        let check_releases = CheckRelease::list_by_preference(release);
        if check_releases.is_empty() {
            return Ok(result);
        }
        let head = client
            .fetch_graph(Query::new(release.channel.clone(), []))
            .await;
        let head = head.map_err(convert_client_error)?;
        for (_, release) in check_releases {
            let mut check = ListedCheck {
                release,
                fixes: Vec::new(),
                refusal: None,
                yank: None,
            };
            for platform in platforms {
                let CheckRelease { channel, sequence } = &check.release;
                let graph = result.fetch_package((channel, *sequence), get_check_name(), platform);
                if let Some(graph) = graph.await? {
                    check.add_graph(&graph, &head)?;
                }
            }
            result.checks.push(check);
        }
        Ok(result)
    }

    /// Returns the newest check without a yank, or else the newest.
    pub(crate) fn select_check(&self) -> Option<&ListedCheck> {
        let unyanked = self.checks.iter().find(|check| check.yank.is_none());
        unyanked.or(self.checks.first())
    }

    /// Returns the fixes that are in force.
    fn list_fixes(&self) -> impl Iterator<Item = &Fix> {
        let fixes = self.checks.iter().flat_map(|check| &check.fixes);
        fixes.filter(|fix| !fix.has_failed && !fix.is_yanked)
    }

    /// Returns the fallbacks of the next release of the channel, which has `packages` and `trailer`:
    /// each other one of `checks` that replaces a version in a base. A yanked one stays, because its
    /// yank can be withdrawn.
    pub(crate) async fn select_fallbacks(
        &self,
        checks: impl IntoIterator<Item = &ListedCheck>,
        packages: PackageSet<'_>,
        trailer: Option<&ReplacementTrailer>,
    ) -> anyhow::Result<Vec<CheckRelease>> {
        let bases = match trailer {
            None => return Ok(Vec::new()),
            Some(ReplacementTrailer::Check { .. }) => vec![packages],
            Some(ReplacementTrailer::Bases(sequences)) => sequences
                .iter()
                .map(|&sequence| PackageSet::Release(&self.release.channel, sequence))
                .collect(),
        };
        let check_packages = packages.select_check_packages(trailer);
        let mut seen_versions = BTreeSet::new();
        let mut fallbacks = Vec::new();
        for check in checks.into_iter().filter(|check| !check.has_failed()) {
            if !self.lists_check(&check.release) && !self.keeps_fixes(check, &bases).await? {
                continue;
            }
            let mut has_new_version = false;
            for fix in &check.fixes {
                let newest = self
                    .find_recipe(check_packages, get_check_name(), &fix.platform)
                    .await?;
                has_new_version |= seen_versions.insert((&fix.platform, &fix.check_version))
                    && newest.is_none_or(|newest| newest.version != fix.check_version);
            }
            if has_new_version && self.has_replaced_version(&bases, check).await? {
                fallbacks.push(check.release.clone());
            }
        }
        limit_releases(&mut fallbacks, MAX_FALLBACK_COUNT);
        Ok(fallbacks)
    }

    pub(crate) fn lists_check(&self, release: &CheckRelease) -> bool {
        self.checks.iter().any(|check| check.release == *release)
    }

    /// Whether `check` gives the packages of `bases` no version that a fix in force replaces.
    async fn keeps_fixes(
        &self,
        check: &ListedCheck,
        bases: &[PackageSet<'_>],
    ) -> anyhow::Result<bool> {
        let check_packages = [PackageSet::Release(
            &check.release.channel,
            check.release.sequence,
        )];
        for fix in self.list_fixes() {
            let mut own_fixes = check.fixes.iter();
            let is_replaced =
                own_fixes.any(|own| (&own.library, &own.platform) == (&fix.library, &fix.platform));
            for &supplier in if is_replaced {
                &check_packages[..]
            } else {
                bases
            } {
                if self.find_reverted_fix(supplier, fix).await?.is_some() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether one of `bases` has a version that `check` replaces.
    pub(crate) async fn has_replaced_version(
        &self,
        bases: &[PackageSet<'_>],
        check: &ListedCheck,
    ) -> anyhow::Result<bool> {
        for fix in &check.fixes {
            for &base in bases {
                if self.find_reverted_fix(base, fix).await?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Checks the next release of the channel, which has `packages` and `trailer`. It removes each base
    /// that would supply a replaced version from `trailer`.
    pub(crate) async fn restrict_trailer(
        &self,
        packages: PackageSet<'_>,
        trailer: &mut Option<ReplacementTrailer>,
        context: &Context,
    ) -> anyhow::Result<Result<(), RevertedFix>> {
        for fix in self.list_fixes() {
            let check_packages = packages.select_check_packages(trailer.as_ref());
            let check = self
                .find_recipe(check_packages, get_check_name(), &fix.platform)
                .await?;
            let is_replaced = check
                .is_some_and(|check| list_replaced_versions(&check).contains_key(&fix.library));
            let supplier = if is_replaced {
                check_packages
            } else {
                packages
            };
            if let Some(reverted) = self.find_reverted_fix(supplier, fix).await? {
                return Ok(Err(reverted));
            }
            if !is_replaced && let Some(ReplacementTrailer::Bases(sequences)) = &*trailer {
                let kept_sequences = self.filter_bases(sequences, fix, context).await?;
                *trailer = (!kept_sequences.is_empty())
                    .then_some(ReplacementTrailer::Bases(kept_sequences));
            }
        }
        Ok(Ok(()))
    }

    /// Returns those of `sequences` whose release has no version that `fix` replaces.
    async fn filter_bases(
        &self,
        sequences: &[u64],
        fix: &Fix,
        context: &Context,
    ) -> anyhow::Result<Vec<u64>> {
        let mut kept_sequences = Vec::new();
        for &sequence in sequences {
            let base = PackageSet::Release(&self.release.channel, sequence);
            match self.find_reverted_fix(base, fix).await? {
                Some(RevertedFix { library, version, .. }) => context.print_warning(format_args!(
                    "no build of release {sequence} stands in for a pending one, because {library} {version} is no longer replaced"
                )),
                None => kept_sequences.push(sequence),
            }
        }
        Ok(kept_sequences)
    }

    async fn find_reverted_fix(
        &self,
        packages: PackageSet<'_>,
        fix: &Fix,
    ) -> anyhow::Result<Option<RevertedFix>> {
        let recipe = self
            .find_recipe(packages, &fix.library, &fix.platform)
            .await?;
        let recipe = recipe.filter(|recipe| fix.replaced_versions.contains(&recipe.version));
        Ok(recipe.map(|recipe| RevertedFix {
            channel: self.release.channel.clone(),
            library: fix.library.clone(),
            version: recipe.version.clone(),
            check_version: fix.check_version.clone(),
        }))
    }

    async fn find_recipe(
        &self,
        packages: PackageSet<'_>,
        name: &PackageName,
        platform: &Platform,
    ) -> anyhow::Result<Option<Arc<Recipe>>> {
        Ok(match packages {
            PackageSet::Collection(collection) => {
                let graph = collection.get_graph();
                let index = graph.find_package(name, platform);
                index.map(|index| graph.get_package(index).recipe.clone())
            }
            PackageSet::Release(channel, sequence) => {
                let graph = self
                    .fetch_package((channel, sequence), name, platform)
                    .await?;
                graph.and_then(|graph| Some(graph.get_package(name)?.recipe.clone()))
            }
        })
    }

    /// Returns the build graph of `name`, if the release has that package.
    async fn fetch_package(
        &self,
        (channel, sequence): (&ChannelName, u64),
        name: &PackageName,
        platform: &Platform,
    ) -> anyhow::Result<Option<VerifiedGraph>> {
        let query = Query {
            release_sequence: Some(sequence),
            platform: platform.clone(),
            ..Query::new(channel.clone(), [name.clone()])
        };
        self.client
            .fetch_present_roots(query)
            .await
            .map_err(convert_client_error)
    }
}
