//! What the commands that inspect one package share.

use anyhow::anyhow;
use hearth_client::Client;
use hearth_core::{ChannelName, OperatorName, PackageName};
use hearth_fetch::Fetcher;
use hearth_inspect::ArtifactError;
use hearth_io::hint::add_hint;
use hearth_verify::{Detail, PackageReport, Query, Status, VerifiedGraph};

use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::exit::ExitStatus;

/// The number of operators that a line of text names.
const MAX_SHOWN_OPERATOR_COUNT: usize = 6;

#[derive(clap::Args)]
pub(crate) struct PackageArguments {
    /// The name of the package.
    package: PackageName,
    /// Use this channel instead of the configured one.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// Use the release with this sequence number instead of the latest.
    #[arg(long, value_name = "SEQUENCE")]
    release: Option<u64>,
    /// Use this policy instead of the configured one: `default`, `three` or a policy file.
    #[arg(long)]
    policy: Option<String>,
}

/// A package's verified build graph, with every record of the package itself.
pub(crate) struct Inspection {
    pub(crate) client: Client,
    pub(crate) graph: VerifiedGraph,
    name: PackageName,
    /// The options that select this release and policy, each after a space.
    options: String,
}

impl PackageArguments {
    pub(crate) async fn inspect_package(self, context: &Context) -> anyhow::Result<Inspection> {
        let options = format_release_options(self.channel.as_ref(), self.release)
            + &self
                .policy
                .iter()
                .map(|policy| format!(" --policy {policy}"))
                .collect::<String>();
        let client = open_client(context, self.policy.as_deref())?;
        let channel = self
            .channel
            .unwrap_or_else(|| client.get_settings().channel.clone());
        let query = Query {
            release_sequence: self.release,
            detail: Detail::Roots,
            ..Query::new(channel, [self.package.clone()])
        };
        let graph = client
            .fetch_graph(query)
            .await
            .map_err(convert_client_error)?;
        Ok(Inspection {
            client,
            graph,
            name: self.package,
            options,
        })
    }
}

/// The options, each after a space, with which a suggested command stays on the same release.
pub(crate) fn format_release_options(
    channel: Option<&ChannelName>,
    sequence: Option<u64>,
) -> String {
    let channel = channel.map(|channel| format!(" --channel {channel}"));
    channel
        .into_iter()
        .chain(sequence.map(|sequence| format!(" --release {sequence}")))
        .collect()
}

impl Inspection {
    /// Formats a suggestion to run `command` on `package` in the same release.
    pub(crate) fn format_command(&self, command: &str, package: &PackageName) -> String {
        format!("`hearth {command} {package}{}`", self.options)
    }

    pub(crate) fn get_package(&self) -> &PackageReport {
        self.graph
            .get_package(&self.name)
            .expect("a verified graph holds its roots")
    }

    /// Fails if the package is blocked, because its action and its records are then unknown.
    pub(crate) fn get_resolved_package(&self) -> anyhow::Result<&PackageReport> {
        let package = self.get_package();
        if let Status::Blocked { .. } = package.status {
            let error = anyhow!("{} is {}", self.name, package.status);
            let hint = format!(
                "{} shows the cause; a policy with a waiver sees past a dispute",
                self.format_command("why", &self.name)
            );
            return Err(ExitStatus::Refused.wrap_error(add_hint(error, hint)));
        }
        Ok(package)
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
    let hint = "mirrors keep unaccepted outputs and logs only while they have room; try another operator's";
    match error {
        ArtifactError::Fetch(hearth_fetch::FetchError::Unavailable { .. }) => {
            ExitStatus::Unavailable.wrap_error(add_hint(error, hint))
        }
        ArtifactError::TooLarge { .. } | ArtifactError::NotAFile(_) => {
            ExitStatus::Refused.wrap_error(error)
        }
        _ => error.into(),
    }
}

/// Formats `a, b, c`, or `a, b and 7 more`.
pub(crate) fn format_operators(operators: &[OperatorName]) -> String {
    let names: Vec<_> = operators
        .iter()
        .take(MAX_SHOWN_OPERATOR_COUNT)
        .map(OperatorName::as_str)
        .collect();
    match operators.len() - names.len() {
        0 => names.join(", "),
        hidden_count => format!("{} and {hidden_count} more", names.join(", ")),
    }
}
