//! What the commands that inspect one package share.

use anyhow::anyhow;
use hearth_client::{Client, Manifest};
use hearth_core::{OutputRef, Platform};
use hearth_evidence::Recency;
use hearth_inspect::{ArtifactError, ResultGroup};
use hearth_transfer::Fetcher;
use hearth_verify::{Detail, OutputReport, PackageReport, Query, Status, VerifiedGraph};

use crate::client::{convert_client_error, open_client, warn_of_old_format};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_operators, format_release_options};
use crate::freshness::{create_not_known_error, print_graph_freshness};
use crate::selection::{QueryArguments, ReleaseArguments};

#[derive(clap::Args)]
pub(crate) struct PackageArguments {
    /// The name of the package, or PACKAGE:OUTPUT for another output than `out`.
    // The group lets a command flatten this type as an `Option`.
    #[arg(group = "PackageArguments")]
    package: OutputRef,
    /// The platform of the package [default: this machine's].
    #[arg(long)]
    platform: Option<Platform>,
    #[command(flatten)]
    release: ReleaseArguments,
}

/// A package's verified build graph, with every record of the package itself.
pub(crate) struct Inspection {
    pub(crate) client: Client,
    pub(crate) query: Query,
    pub(crate) graph: VerifiedGraph,
    pub(crate) name: OutputRef,
    /// The options that select this release and policy, each after a space.
    options: String,
}

impl PackageArguments {
    pub(crate) async fn inspect_package(self, context: &Context) -> anyhow::Result<Inspection> {
        self.inspect_installed(&Manifest::default(), context).await
    }

    /// [`Self::inspect_package`] with the waived variants of `manifest`, if the policy permits them.
    pub(crate) async fn inspect_installed(
        self,
        manifest: &Manifest,
        context: &Context,
    ) -> anyhow::Result<Inspection> {
        let client = self.release.open_client(context)?;
        Inspection::fetch_with_client(
            client,
            self.package,
            self.platform,
            self.release.query,
            manifest,
            context,
        )
        .await
    }
}

impl Inspection {
    pub(crate) async fn fetch(
        name: impl Into<OutputRef>,
        arguments: QueryArguments,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let client = open_client(context, arguments.policy.as_deref())?;
        Self::fetch_with_client(
            client,
            name.into(),
            None,
            arguments,
            &Manifest::default(),
            context,
        )
        .await
    }

    async fn fetch_with_client(
        client: Client,
        name: OutputRef,
        platform: Option<Platform>,
        arguments: QueryArguments,
        manifest: &Manifest,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let QueryArguments {
            channel,
            release,
            policy,
        } = arguments;
        let mut options = format_release_options(channel.as_ref(), release);
        options.extend(policy.iter().map(|policy| format!(" --policy {policy}")));
        options.extend(
            platform
                .iter()
                .map(|platform| format!(" --platform {platform}")),
        );
        let channel = channel.unwrap_or_else(|| client.get_settings().channel.clone());
        let query = Query {
            release_sequence: release,
            detail: Detail::Roots,
            platform: platform.unwrap_or_else(Platform::get_host),
            roots: [name.clone()].into(),
            installed_variants: manifest.list_waived_variants(),
            ..Query::new(channel, [])
        };
        let graph = client
            .fetch_graph_with_recency(query.clone(), Recency::RequireConfirmed)
            .await
            .map_err(convert_client_error)?;
        if let Some(refusal) = graph.find_refusal().filter(|each| !each.status.is_known()) {
            return Err(convert_client_error(Box::new(refusal).into()));
        }
        print_graph_freshness(&graph, context);
        if graph.release.domain.is_none() {
            warn_of_old_format(&graph.release.channel, graph.release.sequence, context);
        }
        Ok(Self {
            client,
            query,
            graph,
            name,
            options,
        })
    }

    /// Formats a suggestion to run `command` on `package` in the same release.
    pub(crate) fn format_command(&self, command: &str, package: &impl std::fmt::Display) -> String {
        format!("`hearth {command} {package}{}`", self.options)
    }

    pub(crate) fn get_package(&self) -> &PackageReport {
        self.graph
            .get_package(&self.name.package)
            .expect("a verified graph holds its roots")
    }

    pub(crate) fn get_output(&self) -> &OutputReport {
        self.graph
            .get_output(&self.name)
            .expect("a verified graph holds its roots")
    }

    /// Fails if the package is blocked, because its action and its records are then unknown.
    pub(crate) fn get_resolved_package(&self) -> anyhow::Result<&PackageReport> {
        let package = self.get_package();
        if let Status::Blocked { .. } = package.status {
            let error = anyhow!("{} is {}", self.name, package.status);
            let hint = format!("{} shows the cause", self.format_command("why", &self.name));
            return Err(ExitStatus::Refused.wrap_with_hint(error, hint));
        }
        Ok(package)
    }

    /// Fails if a source may have withheld a vote that answers `question`.
    pub(crate) fn require_all_votes(&self, question: &str) -> anyhow::Result<()> {
        if self.graph.has_all_votes {
            Ok(())
        } else {
            Err(create_not_known_error(question, self.graph.cosigned_at))
        }
    }

    pub(crate) fn create_fetcher(&self) -> Fetcher {
        Fetcher::new(
            self.client.get_http().clone(),
            self.client.list_blob_sources(&self.graph.charter),
        )
    }
}

/// Adds the exit status and the hint that fit `error`.
pub(crate) fn convert_artifact_error(error: ArtifactError) -> anyhow::Error {
    let hint = "mirrors keep unaccepted outputs and logs only while they have space; try another operator's";
    match error {
        ArtifactError::Fetch(hearth_transfer::FetchError::Unavailable { .. }) => {
            ExitStatus::Unavailable.wrap_with_hint(error, hint)
        }
        ArtifactError::TooLarge { .. } | ArtifactError::NotAFile(_) => {
            ExitStatus::Refused.wrap_error(error)
        }
        _ => error.into(),
    }
}

/// Formats a variant or a failure log with the operators that reported it.
pub(crate) fn format_group(group: &ResultGroup) -> String {
    let operators = format_operators(&group.operators);
    match group.blob {
        Some(blob) => format!("{:.16} by {operators}", blob.id),
        None => format!("no files by {operators}"),
    }
}
