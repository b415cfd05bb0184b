//! The options that select a client's release, policy and sources for one command.

use anyhow::anyhow;
use hearth_client::{Discovery, Settings};
use hearth_core::ChannelName;
use hearth_io::SourceLocation;

use crate::exit::ExitStatus;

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
