use std::collections::BTreeSet;

use anyhow::anyhow;
use hearth_client::{Client, ClientError, Recency, Yank};
use hearth_core::{Advisory, ChannelName, PackageName, YankScope};
use hearth_debian::{AmbiguousVersion, UnacceptedBinaries, YankTarget};
use hearth_verify::{CheckRelease, Query, get_check_name};
use serde::Serialize;

use super::publish::{PublisherArguments, convert_publish_error};
use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::freshness::{create_not_known_error, print_graph_freshness};
use crate::network::require_channel;

/// Publish an advisory that a version of a package must not be installed from a channel.
///
/// `install` then refuses that version unless told otherwise, and `list`, `upgrade` and `audit`
/// report it. It stays accepted, and packages that depend on it are still built.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The package to yank.
    package: PackageName,
    /// Its version. The yank covers every release and platform that has this version. For a Debian
    /// package, it may be the version that apt shows.
    #[arg(value_name = "VERSION")]
    package_version: String,
    /// The reason that users see.
    #[arg(long, short, required_unless_present = "undo")]
    message: Option<String>,
    /// Withdraw an earlier yank.
    #[arg(long)]
    undo: bool,
    /// The channel. It is required if the network has several.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// A release that has this version, which guards against a mistyped one [default: the latest].
    #[arg(long, value_name = "SEQUENCE")]
    release: Option<u64>,
    /// A platform for which that release has the package [default: this machine's].
    #[arg(long)]
    platform: Option<hearth_core::Platform>,
    #[command(flatten)]
    publisher: PublisherArguments,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    request: Advisory,
    /// What the log holds. For a version that apt shows, these name a file or a patch.
    advisories: Vec<Advisory>,
}

/// The package and the version of each advisory to publish.
type AdvisoryKeys = BTreeSet<(PackageName, String)>;

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(async {
        let (network, publisher) = arguments.publisher.connect(context)?;
        let channel = require_channel(arguments.channel.clone(), &network.fetch_heads().await?.0)?;
        let client =
            arguments
                .publisher
                .network
                .open_client(context, Some(channel.clone()), None)?;
        let keys = if arguments.undo {
            list_withdrawals(&arguments, &channel, &client, context).await?
        } else {
            list_keys(&list_targets(&arguments, &channel, &client).await?)
        };
        let request = Advisory {
            channel,
            package: arguments.package,
            version: arguments.package_version,
            is_yanked: !arguments.undo,
            issued_at_ms: std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            message: arguments.message.unwrap_or_default(),
        };
        let advisories = Vec::from_iter(keys.into_iter().map(|(package, version)| Advisory {
            package,
            version,
            ..request.clone()
        }));
        for advisory in &advisories {
            publisher
                .publish_advisory(advisory.clone())
                .await
                .map_err(convert_publish_error)?;
        }
        Ok(Report {
            request,
            advisories,
        })
    })?;
    context.print_report(&report, format_report)
}

fn format_report(
    Report {
        request,
        advisories,
    }: &Report,
) -> String {
    let verb = if request.is_yanked {
        "Yanked"
    } else {
        "Restored"
    };
    let mut text = format!(
        "{verb} {} {} on {}",
        request.package, request.version, request.channel
    );
    for advisory in advisories.iter().filter(|each| *each != request) {
        text += &format!("\n  as {} {}", advisory.package, advisory.version);
    }
    text
}

fn list_keys(targets: &[YankTarget]) -> AdvisoryKeys {
    targets
        .iter()
        .flat_map(|target| {
            target
                .yank_versions
                .iter()
                .map(|version| (target.package.clone(), version.clone()))
        })
        .collect()
}

/// Fails if another yank would still cover the version.
async fn list_withdrawals(
    arguments: &Arguments,
    channel: &ChannelName,
    client: &Client,
    context: &Context,
) -> anyhow::Result<AdvisoryKeys> {
    let graph = client
        .fetch_graph_with_recency(Query::new(channel.clone(), []), Recency::RequireConfirmed)
        .await
        .map_err(convert_client_error)?;
    print_graph_freshness(&graph, context);
    let is_named = |yank: &Advisory| {
        yank.package == arguments.package && yank.version == arguments.package_version
    };
    let targets = if graph.advisories.values().any(is_named) {
        vec![create_version_target(arguments)]
    } else {
        list_targets(arguments, channel, client).await?
    };
    let mut keys = list_keys(&targets);
    for yank in graph.advisories.values() {
        let scope = match YankScope::parse(&yank.version) {
            // It was published together with the yank of that patch.
            YankScope::Combination { version, .. } if !is_named(yank) => YankScope::parse(version),
            scope => scope,
        };
        let is_file_yank = matches!(scope, YankScope::File(_));
        let covers_target = targets.iter().any(|each| {
            yank.covers_output(
                &each.package,
                &each.recipe_version,
                each.blob,
                &each.blob_ids,
            )
        });
        // Advisories of different versions can name one file or one patch.
        if covers_target && is_file_yank
            || keys.iter().any(|(package, version)| {
                *package == yank.package && YankScope::parse(version) == scope
            })
        {
            keys.insert((yank.package.clone(), yank.version.clone()));
        } else if covers_target {
            return Err(ExitStatus::Refused.wrap_with_hint(
                anyhow!("another yank covers this version: {}", Yank::from(yank)),
                format!(
                    "withdraw it with `hearth yank --undo {} {}`",
                    yank.package, yank.version
                ),
            ));
        } else if is_file_yank && yank.package == arguments.package {
            context.print_warning(format_args!(
                "the yank of a file remains: {}",
                Yank::from(yank)
            ));
        }
    }
    Ok(keys)
}

fn create_version_target(arguments: &Arguments) -> YankTarget {
    YankTarget {
        package: arguments.package.clone(),
        recipe_version: arguments.package_version.clone(),
        blob: None,
        blob_ids: Vec::new(),
        yank_versions: vec![arguments.package_version.clone()],
    }
}

async fn list_targets(
    arguments: &Arguments,
    channel: &ChannelName,
    client: &Client,
) -> anyhow::Result<Vec<YankTarget>> {
    let Err(version_error) = check_version(arguments, channel, client).await else {
        return Ok(vec![create_version_target(arguments)]);
    };
    let result = hearth_debian::list_yank_targets(
        client,
        channel.clone(),
        arguments.release,
        &arguments.package,
        &arguments.package_version,
        arguments.undo,
    )
    .await;
    Err(
        match result.map_err(anyhow::Error::downcast::<ClientError>) {
            Ok(targets) if !targets.is_empty() => return Ok(targets),
            Err(Ok(error)) => convert_client_error(error),
            Err(Err(error)) if error.is::<AmbiguousVersion>() => ExitStatus::InvalidInput
                .wrap_with_hint(error, "name the release of the patch with --release"),
            Err(Err(error)) if error.is::<UnacceptedBinaries>() => ExitStatus::Refused
                .wrap_with_hint(error, "name the recipe's version, which covers every build"),
            Err(Err(error)) if error.is::<hearth_transfer::FetchError>() => ExitStatus::Unavailable
                .wrap_with_hint(error, "retry, pass --release, or name the recipe's version"),
            // That error also explains why the channel cannot be read as a Debian one.
            _ => version_error,
        },
    )
}

async fn check_version(
    arguments: &Arguments,
    channel: &ChannelName,
    client: &Client,
) -> anyhow::Result<()> {
    let mut query = Query::new(channel.clone(), [arguments.package.clone()]);
    query.release_sequence = arguments.release;
    query.platform = arguments.platform.clone().unwrap_or(query.platform);
    let head_query = Query {
        roots: BTreeSet::new(),
        ..query.clone()
    };
    let head = client.fetch_graph(head_query).await;
    let mut checks = CheckRelease::list_from_release(&head.map_err(convert_client_error)?.release);
    // A promoted replacement and each fallback have their check and their libraries in another release.
    for check in &checks {
        let graph = client.fetch_check_graph(&query, check).await;
        let graph = graph.map_err(convert_client_error)?;
        let package = graph
            .as_ref()
            .and_then(|graph| graph.get_package(&arguments.package));
        if package.is_some_and(|package| package.recipe.version == arguments.package_version) {
            return Ok(());
        }
    }
    if arguments.package == *get_check_name() && !checks.is_empty() {
        let CheckRelease { channel, sequence } = checks.remove(0);
        query.channel = channel;
        query.release_sequence = Some(sequence);
    }
    let graph = client
        .fetch_graph(query)
        .await
        .map_err(convert_client_error)?;
    let Some(other) = graph
        .list_roots()
        .find(|root| root.recipe.version != arguments.package_version)
    else {
        return Ok(());
    };
    if arguments.release.is_none() && !graph.freshness.is_conclusive() {
        let question = format!(
            "whether the latest release of {channel} has {} {:?}",
            arguments.package, arguments.package_version
        );
        return Err(create_not_known_error(&question, graph.cosigned_at));
    }
    let error = anyhow!(
        "{channel} release {} has {} {:?}, not {:?}",
        graph.release.sequence,
        arguments.package,
        other.recipe.version,
        arguments.package_version
    );
    Err(ExitStatus::InvalidInput
        .wrap_with_hint(error, "name a release that has this version with --release"))
}
