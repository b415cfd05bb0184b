mod hidden_regressions;
mod replacement;

use std::collections::BTreeSet;

use futures::future::OptionFuture;
use hearth_api::status::StatusClient;
use hearth_collection::{Publication, PublishError, PublishOptions};
use hearth_core::ChannelName;
use hearth_verify::{ReplacedPackage, ReplacementTrailer};
use serde::Serialize;

use self::replacement::ReplacementPromotion;
use super::publish::{ReleaseArguments, convert_publish_error, warn_of_removals};
use crate::collection::require_current_signer;
use crate::context::Context;
use crate::format::{format_count, format_names};
use crate::network::convert_log_error;
use crate::replacement::{
    ChannelFixes, PackageSet, RevertedFix, find_trusted_release, keep_untrusted_fixes,
};

/// Publish the packages of one channel's latest release on another channel. It builds nothing.
///
/// It refuses, with exit status 3, if FROM has a package with an output that is installable only on TO,
/// has a package that is yanked only on FROM, or lacks a package of TO. While FROM rebuilds after a fix
/// with `replaces`, the first call promotes only that replacement, and TO keeps its packages.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The channel that has the packages, such as `staging`.
    from: ChannelName,
    /// The channel to publish on, such as `stable`.
    to: ChannelName,
    /// Fail unless this is the sequence number of the latest release of FROM.
    #[arg(long = "release", value_name = "SEQUENCE")]
    expected_sequence: Option<u64>,
    /// Promote even if some packages would no longer be installable.
    #[arg(long)]
    allow_regressions: bool,
    #[command(flatten)]
    release: ReleaseArguments,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    publication: Publication,
    /// If there are any, only their replacement was promoted.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    replaced_packages: BTreeSet<ReplacedPackage>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(promote_channel(&arguments, context))?;
    warn_of_removals(&report.publication, context);
    context.print_report(&report, |report| format_report(report, &arguments))
}

async fn promote_channel(arguments: &Arguments, context: &Context) -> anyhow::Result<Report> {
    let Arguments {
        from, to, release, ..
    } = arguments;
    let (network, publisher) = release.publisher.connect(context)?;
    let (charter, roster, state) = network.log.fetch_heads().await.map_err(convert_log_error)?;
    require_current_signer(&charter, &state, from)?;
    release.warn_if_reference_operator_is_dropped((&charter, &state), to, context);
    let [source, latest] = [from, to].map(|channel| {
        state
            .releases
            .get(channel)
            .map(|(_, release)| &release.body)
    });
    let target = find_trusted_release(&charter, &state, to)
        .filter(|target| source.is_some_and(|source| source.domain == target.domain));
    let platforms = roster
        .operators
        .iter()
        .flat_map(|operator| operator.weights.keys().cloned())
        .collect();
    // The trailer holds only for these two releases.
    let expected_sequence = arguments
        .expected_sequence
        .or(source.map(|source| source.sequence));
    let mut options = PublishOptions {
        previous_sequence: Some(latest.map_or(0, |latest| latest.sequence)),
        ..release.to_options(to.clone())
    };
    let client;
    let mut replacement = None;
    let mut hidden_regressions = None;
    if let Some(source) = source.filter(|source| Some(source.sequence) == expected_sequence)
        && latest
            .into_iter()
            .chain([source])
            .any(|release| ReplacementTrailer::from_release(release).is_some())
    {
        let network_arguments = &release.publisher.network;
        client = network_arguments.open_publisher_client(context, to, &charter)?;
        let fetch_fixes = |release| ChannelFixes::fetch(&client, release, &platforms);
        let replacement = replacement.insert(ReplacementPromotion {
            client: &client,
            status: StatusClient::new(network.http.clone(), &network.genesis, &charter),
            platforms: &platforms,
            source: fetch_fixes(source).await?,
            target: OptionFuture::from(target.map(fetch_fixes))
                .await
                .transpose()?,
            target_channel: to,
            allows_regressions: arguments.allow_regressions,
            context,
        });
        replacement.plan_packages(&mut options).await?;
        if let Some(latest) = latest.filter(|_| target.is_none()) {
            let successor = (
                PackageSet::Release(from, source.sequence),
                &mut options.trailer,
            );
            keep_untrusted_fixes(&client, latest, &platforms, successor, context)
                .await?
                .map_err(RevertedFix::into_refusal)?;
        }
        hidden_regressions = replacement.find_hidden_regressions().await?;
    }
    let result = match hidden_regressions {
        Some(regressions) => Err(PublishError::Regressed {
            channel: to.clone(),
            regressions,
        }),
        None => {
            publisher
                .promote_release(
                    from,
                    expected_sequence,
                    arguments.allow_regressions,
                    &options,
                )
                .await
        }
    };
    let error = match result {
        Ok(publication) => {
            return Ok(Report {
                publication,
                replaced_packages: BTreeSet::new(),
            });
        }
        Err(error) => error,
    };
    let (PublishError::Regressed { regressions, .. }, Some(replacement), Some(target)) =
        (&error, replacement, target)
    else {
        return Err(convert_publish_error(error));
    };
    let replaced_packages = replacement
        .plan_replacement(regressions, &mut options)
        .await?;
    if replaced_packages.is_empty() {
        return Err(convert_publish_error(error));
    }
    let publication = publisher
        .republish_release(target, &options)
        .await
        .map_err(convert_publish_error)?;
    context.print_warning(format_args!(
        "{to} keeps its packages, because {} of {from} would not be installable; promote again after the rebuild",
        format_count(regressions.count, "package")
    ));
    Ok(Report {
        publication,
        replaced_packages,
    })
}

fn format_report(report: &Report, Arguments { from, to, .. }: &Arguments) -> String {
    let sequence = report.publication.release.sequence;
    let names = Vec::from_iter(report.replaced_packages.iter().map(|package| &package.name));
    if !names.is_empty() {
        format!(
            "Promoted only the replacement of {} from {from} to {to} release {sequence}",
            format_names(&names)
        )
    } else if report.publication.is_new {
        format!("Promoted {from} to {to} release {sequence}")
    } else {
        format!("Unchanged: {to} release {sequence} already has the packages of {from}")
    }
}
