//! What the commands share about run-time replacements: planning one, and describing one.

mod fixes;

use std::collections::BTreeSet;

use hearth_api::LogError;
use hearth_api::log::LogState;
use hearth_api::status::StatusClient;
use hearth_client::{AffectedPackage, BaseConstraint, Client, ClientError, InstalledReplacement};
use hearth_collection::{Collection, PlannedRelease, ReplacementPlanner};
use hearth_core::{ChannelName, Charter, OutputRef, Platform, Release};
use hearth_transfer::{FetchError, Fetcher, Source};
use hearth_verify::{CHECK_NAME, Embedder, Query, Refusal, ReplacementTrailer, VerifiedGraph};
use serde::Serialize;

pub(crate) use self::fixes::{ChannelFixes, ListedCheck, PackageSet, RevertedFix};
use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::{ExitStatus, get_exit_status};
use crate::format::format_names;
use crate::network::{Network, NetworkArguments, convert_log_error};

/// Adds the checks that `replaces` calls for to `collection`, the next release of `channel`.
pub(crate) async fn plan_release(
    collection: Collection,
    (arguments, network): (&NetworkArguments, &Network),
    (charter, state): (&Charter, &LogState),
    channel: &ChannelName,
    context: &Context,
) -> anyhow::Result<PlannedRelease> {
    let planned = PlannedRelease::from(collection);
    let previous = state.releases.get(channel).map(|(_, release)| release);
    let Some(previous) = previous.filter(|release| planned.may_have_trailer(&release.body)) else {
        return Ok(planned);
    };
    let domain = state.derive_domains(&network.genesis).get_domain(channel);
    if !charter.is_publisher(channel, &previous.signer) || previous.body.domain != domain {
        context.print_warning(format_args!(
            "this release replaces nothing at run time, because {channel} release {} is from a replaced key or another trust domain",
            previous.body.sequence
        ));
        return Ok(planned);
    }
    let client = arguments.open_publisher_client(context, channel, charter)?;
    let planner = ReplacementPlanner {
        log: &network.log,
        status: &StatusClient::new(network.http.clone(), &network.genesis, charter),
        fetcher: &Fetcher::new(
            network.http.clone(),
            Source::list_nodes(charter, str::to_owned),
        ),
        cache_directory: &context.get_directories()?.cache,
        fetch_graph: async |query| {
            client
                .fetch_graph(query)
                .await
                .map_err(convert_client_error)
        },
        previous: &previous.body,
    };
    planner
        .plan_release(planned.collection)
        .await
        .map_err(|error| match error.downcast::<LogError>() {
            Ok(error) => convert_log_error(error),
            Err(error) if error.is::<FetchError>() || error.is::<Refusal>() => {
                ExitStatus::Unavailable.wrap_with_hint(
                    error,
                    "the check of `replaces` needs the earlier builds; retry, or remove `replaces`",
                )
            }
            Err(error) => error,
        })
}

/// Applies [`ChannelFixes::restrict_trailer`] to `planned`, the next release of `channel`, and selects
/// its fallbacks.
pub(crate) async fn keep_channel_fixes(
    planned: &mut PlannedRelease,
    (arguments, network): (&NetworkArguments, &Network),
    (charter, state): (&Charter, &LogState),
    channel: &ChannelName,
    context: &Context,
) -> anyhow::Result<Result<(), RevertedFix>> {
    let domain = state.derive_domains(&network.genesis).get_domain(channel);
    let previous = state
        .releases
        .get(channel)
        .map(|(_, release)| &release.body)
        .filter(|release| ReplacementTrailer::from_release(release).is_some());
    let Some(previous) = previous else {
        return Ok(Ok(()));
    };
    let client = arguments.open_publisher_client(context, channel, charter)?;
    let packages = planned.collection.get_graph().get_packages().iter();
    let platforms = packages
        .map(|package| package.recipe.platform.clone())
        .collect();
    let packages = PackageSet::Collection(&planned.collection);
    if previous.domain != domain || find_trusted_release(charter, state, channel).is_none() {
        let successor = (packages, &mut planned.trailer);
        return keep_untrusted_fixes(&client, previous, &platforms, successor, context).await;
    }
    let fixes = ChannelFixes::fetch(&client, previous, &platforms).await?;
    let result = fixes
        .restrict_trailer(packages, &mut planned.trailer, context)
        .await?;
    planned.fallbacks = fixes
        .select_fallbacks(&fixes.checks, packages, planned.trailer.as_ref())
        .await?;
    Ok(result)
}

/// Applies [`ChannelFixes::restrict_trailer`] to the successor of a `release` whose key or trust domain was replaced. Clients
/// still apply its checks, so they can refuse the successor, which inherits none of them.
pub(crate) async fn keep_untrusted_fixes(
    client: &Client,
    release: &Release,
    platforms: &BTreeSet<Platform>,
    (packages, trailer): (PackageSet<'_>, &mut Option<ReplacementTrailer>),
    context: &Context,
) -> anyhow::Result<Result<(), RevertedFix>> {
    match ChannelFixes::fetch(client, release, platforms).await {
        Ok(fixes) => fixes.restrict_trailer(packages, trailer, context).await,
        Err(error) if get_exit_status(&error) == ExitStatus::Unavailable => Err(error),
        // A stolen key must not block the channel with a trailer that no client can use.
        Err(error) => {
            context.print_warning(format_args!(
                "the replacement of {} release {} is ignored: {error}",
                release.channel, release.sequence
            ));
            Ok(Ok(()))
        }
    }
}

/// Returns the latest release of `channel`, unless its key was replaced and so may have been stolen.
pub(crate) fn find_trusted_release<'a>(
    charter: &Charter,
    state: &'a LogState,
    channel: &ChannelName,
) -> Option<&'a Release> {
    let (_, release) = state.releases.get(channel)?;
    charter
        .is_publisher(channel, &release.signer)
        .then_some(&release.body)
}

/// What an install of one output from one release would replace.
#[derive(Default, Serialize)]
pub(crate) struct ReplacementReport {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) replacement: Option<InstalledReplacement>,
    /// The earlier builds of the closure that may hold replaced code.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    embedders: BTreeSet<Embedder>,
    /// Why the release's replacement does not apply, or stays.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    replacement_warnings: BTreeSet<String>,
}

impl ReplacementReport {
    /// `graph` is the result of `query`, whose only root is `name`.
    pub(crate) async fn fetch(
        client: &Client,
        query: &Query,
        graph: &VerifiedGraph,
        name: &OutputRef,
    ) -> Self {
        let plan = client
            .plan_replacements(query, graph, |_| BaseConstraint::ANY)
            .await;
        let reasons = plan.failures.into_iter().map(|(_, error)| match error {
            ClientError::NotReplaced { reason, .. } => {
                format!("no earlier build stands in for it, because {reason}")
            }
            error => format!("it is not known whether a replacement applies: {error}"),
        });
        Self {
            replacement: plan
                .groups
                .first()
                .map(|group| group.describe_replacement(name)),
            embedders: plan.embedders,
            replacement_warnings: reasons.chain(plan.warnings).collect(),
        }
    }

    /// Returns whole lines, or nothing.
    pub(crate) fn format_lines(&self, name: &OutputRef) -> String {
        let replacement = self.replacement.iter().map(|replacement| {
            format!(
                "An install of {name} is {}",
                format_replacement(replacement)
            )
        });
        let affected_packages = format_embedders(&self.embedders);
        let warnings = self
            .replacement_warnings
            .iter()
            .map(|warning| format!("Note: {warning}"));
        replacement
            .chain(affected_packages)
            .chain(warnings)
            .map(|line| line.replace('\n', "\\n") + "\n")
            .collect()
    }
}

/// Formats `replaced: the build of release 1, with zlib 1 -> 2 from staging release 2 (...)`.
pub(crate) fn format_replacement(replacement: &InstalledReplacement) -> String {
    let changes = Vec::from_iter(replacement.packages.iter().map(|package| {
        if package.old_version == package.new_version {
            format!("the rebuilt {}", package.name)
        } else {
            format!(
                "{} {} -> {}",
                package.name, package.old_version, package.new_version
            )
        }
    }));
    let changes = if changes.is_empty() {
        format!(
            "the same {} as",
            format_names(&Vec::from_iter(&replacement.libraries))
        )
    } else {
        format!("{} from", format_names(&changes))
    };
    format!(
        "replaced: the build of release {}, with {changes} {} release {}, checked by {CHECK_NAME} {}",
        replacement.base_sequence,
        replacement.check_channel,
        replacement.check_sequence,
        replacement.check_version
    )
}

/// [`format_affected_packages`] for builds whose files are not inspected.
pub(crate) fn format_embedders(embedders: &BTreeSet<Embedder>) -> Vec<String> {
    let convert_embedder = |embedder: &Embedder| AffectedPackage {
        library: embedder.library.name.clone(),
        version: embedder.library.old_version.clone(),
        is_probable: embedder.library_use == hearth_verify::LibraryUse::BuildOnly,
        package: embedder.package.clone(),
    };
    format_affected_packages(&embedders.iter().map(convert_embedder).collect())
}

/// Returns one line for each library and likelihood.
pub(crate) fn format_affected_packages(packages: &BTreeSet<AffectedPackage>) -> Vec<String> {
    let packages = Vec::from_iter(packages);
    let format_group = |group: &[&AffectedPackage]| {
        let AffectedPackage {
            library,
            version,
            is_probable,
            ..
        } = group[0];
        let names = format_names(&Vec::from_iter(
            group.iter().map(|affected| &affected.package),
        ));
        match (is_probable, group.len()) {
            (true, 1) => format!(
                "{names} probably embeds {library} {version}, and is still affected until it is rebuilt"
            ),
            (true, _) => format!(
                "{names} probably embed {library} {version}, and are still affected until they are rebuilt"
            ),
            (false, 1) => format!("{names} may embed {library} {version} until it is rebuilt"),
            (false, _) => format!("{names} may embed {library} {version} until they are rebuilt"),
        }
    };
    packages
        .chunk_by(|left, right| {
            (&left.library, &left.version, left.is_probable)
                == (&right.library, &right.version, right.is_probable)
        })
        .map(format_group)
        .collect()
}
