//! The rule for every successor of a release with a replacement: it gives no user a replaced version
//! again, unless the check has failed or is yanked.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_client::{Client, ClientError, Yank};
use hearth_collection::{Collection, list_replaced_versions};
use hearth_core::{ChannelName, PackageName, Platform, Recipe, Release};
use hearth_verify::{CHECK_NAME, Query, ReplacementTrailer, VerifiedGraph, get_check_name};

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
}

/// The replacements that are in force in one release.
pub(crate) struct ChannelFixes<'a> {
    client: &'a Client,
    release: &'a Release,
    fixes: Vec<Fix>,
    /// A yank of one of the release's checks, or of one of their libraries.
    pub(crate) yank: Option<Yank>,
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

impl<'a> ChannelFixes<'a> {
    /// A pending check counts, because it may carry the libraries of an accepted one.
    pub(crate) async fn fetch(
        client: &'a Client,
        release: &'a Release,
        platforms: &BTreeSet<Platform>,
    ) -> anyhow::Result<Self> {
        let mut result = Self {
            client,
            release,
            fixes: Vec::new(),
            yank: None,
        };
        if let Some(trailer) = ReplacementTrailer::from_release(release) {
            let head = client
                .fetch_graph(Query::new(release.channel.clone(), []))
                .await;
            let head = head.map_err(convert_client_error)?;
            let (channel, sequence) = trailer.get_check_release(release);
            for platform in platforms {
                let graph = result.fetch_package((channel, sequence), get_check_name(), platform);
                if let Some(graph) = graph.await? {
                    result.add_check(&graph, &head)?;
                }
            }
        }
        Ok(result)
    }

    /// `graph` is the build graph of a check, and `head` has the yanks of the release's channel.
    fn add_check(&mut self, graph: &VerifiedGraph, head: &VerifiedGraph) -> anyhow::Result<()> {
        let check = graph
            .get_package(get_check_name())
            .expect("it is the root of the graph");
        let libraries = list_replaced_versions(&check.recipe);
        for name in libraries.keys().chain([get_check_name()]) {
            let find_yank = |advisory_graph: &VerifiedGraph| {
                let version = &graph.get_package(name)?.recipe.version;
                advisory_graph.find_yank(name, version).map(Yank::from)
            };
            if let Some(yank) = find_yank(graph).or_else(|| find_yank(head)) {
                self.yank = Some(yank);
                return Ok(());
            }
            if graph.unseen_yanks.contains(name) || head.unseen_yanks.contains(name) {
                return Err(convert_client_error(ClientError::UnseenYank(name.clone())));
            }
        }
        let refusal = graph.find_root_refusal(&get_check_name().clone().into());
        if refusal.is_none_or(|refusal| !refusal.status.is_proved_refusal()) {
            self.fixes.extend(
                libraries
                    .into_iter()
                    .map(|(library, replaced_versions)| Fix {
                        library,
                        platform: check.recipe.platform.clone(),
                        replaced_versions,
                        check_version: check.recipe.version.clone(),
                    }),
            );
        }
        Ok(())
    }

    /// Checks the next release of the channel, which has `packages` and `trailer`. It removes each base
    /// that would supply a replaced version from `trailer`.
    pub(crate) async fn restrict_trailer(
        &self,
        packages: PackageSet<'_>,
        trailer: &mut Option<ReplacementTrailer>,
        context: &Context,
    ) -> anyhow::Result<Result<(), RevertedFix>> {
        for fix in &self.fixes {
            let check_packages = match &*trailer {
                Some(ReplacementTrailer::Check { channel, sequence }) => {
                    PackageSet::Release(channel, *sequence)
                }
                _ => packages,
            };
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
