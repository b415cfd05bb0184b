//! The options that select a client's release, policy and sources for one command.

use anyhow::anyhow;
use hearth_client::{Client, Discovery, Settings};
use hearth_core::ChannelName;
use hearth_io::SourceLocation;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::NetworkArguments;

#[derive(clap::Args)]
pub(crate) struct QueryArguments {
    /// Use this channel instead of the configured one.
    #[arg(long)]
    pub(crate) channel: Option<ChannelName>,
    /// Use the release with this sequence number instead of the latest.
    #[arg(long, value_name = "SEQUENCE")]
    pub(crate) release: Option<u64>,
    /// Use this policy instead of the configured one: `default`, `three` or a policy file.
    #[arg(long)]
    pub(crate) policy: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct SourceArguments {
    /// The URL or directory of a mirror or cache, asked before the network's mirrors. Repeatable.
    #[arg(long = "source", value_name = "SOURCE")]
    sources: Vec<String>,
    /// Use only the sources that --source names.
    #[arg(long, requires = "sources")]
    no_mirrors: bool,
    /// Look for peers that run `hearth share`. They learn which outputs this client fetches.
    #[arg(long, value_delimiter = ',', value_name = "METHOD")]
    peers: Vec<PeerMethod>,
}

/// Everything that selects the evidence for a command which needs no profile.
#[derive(clap::Args)]
pub(crate) struct ReleaseArguments {
    #[command(flatten)]
    pub(crate) query: QueryArguments,
    #[command(flatten)]
    sources: SourceArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

impl ReleaseArguments {
    /// Opens a client whose settings have the selected channel and sources.
    pub(crate) fn open_client(&self, context: &Context) -> anyhow::Result<Client> {
        let QueryArguments {
            channel, policy, ..
        } = &self.query;
        let mut client = self
            .network
            .open_client(context, channel.clone(), policy.as_deref())?;
        let settings = client.get_settings_mut();
        self.sources.apply_to(settings)?;
        if let Some(channel) = channel {
            settings.channel = channel.clone();
        }
        Ok(client)
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PeerMethod {
    /// Use no peers, which is the default.
    None,
    /// Browse the local network.
    Mdns,
    /// Ask the mirrors.
    Hints,
}

impl SourceArguments {
    /// Replaces the sources of `settings`, if any are given.
    pub(crate) fn apply_to(&self, settings: &mut Settings) -> anyhow::Result<()> {
        let resolve_source = |text: &String| match text.parse() {
            Ok(SourceLocation::Directory(path)) if path.is_dir() => {
                Ok(SourceLocation::Directory(std::path::absolute(path)?))
            }
            Ok(SourceLocation::Directory(path)) => Err(ExitStatus::InvalidInput.wrap_error(
                anyhow!("source {path:?} is neither an http:// or https:// URL nor a directory"),
            )),
            result => result.map_err(|error| ExitStatus::InvalidInput.wrap_error(anyhow!(error))),
        };
        if !self.sources.is_empty() {
            settings.sources = self
                .sources
                .iter()
                .map(resolve_source)
                .collect::<Result<_, _>>()?;
            settings.use_mirrors &= !self.no_mirrors;
        }
        let convert_method = |method: &PeerMethod| match method {
            PeerMethod::None => None,
            PeerMethod::Mdns => Some(Discovery::Mdns),
            PeerMethod::Hints => Some(Discovery::Hints),
        };
        if !self.peers.is_empty() {
            settings.peers = self.peers.iter().filter_map(convert_method).collect();
        }
        Ok(())
    }
}

/// [`convert_client_error`] for an error that may also be a failed download, or of any other type.
pub(crate) fn convert_fetch_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(hearth_transfer::FetchError::Unavailable { .. }) => {
            ExitStatus::Unavailable.wrap_with_hint(error, "retry, or add a source with --source")
        }
        _ => error
            .downcast()
            .map_or_else(std::convert::identity, convert_client_error),
    }
}
