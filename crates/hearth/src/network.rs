//! How maintainers' commands reach the log.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use hearth_api::log::{LogState, Rejection};
use hearth_api::{LogClient, LogError, UrlOverrides, read_trust_file};
use hearth_client::{Client, Directories, Settings, create_log_client};
use hearth_core::{ChannelName, Charter};
use hearth_io::{ClientOptions, HttpClient, build_client};

use crate::client::{convert_client_error, open_client, override_policy};
use crate::context::Context;
use crate::exit::ExitStatus;

/// How long a command retries across replicas. It covers a leader election.
const LOG_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub(crate) struct NetworkArguments {
    /// The network's trust file [default: the one that `init` stored].
    #[arg(
        long,
        global = true,
        env = "HEARTH_TRUST_FILE",
        hide_env_values = true,
        value_name = "FILE"
    )]
    trust_file: Option<PathBuf>,
}

pub(crate) struct Network {
    pub(crate) genesis: Charter,
    pub(crate) http: HttpClient,
    pub(crate) log: LogClient,
}

impl NetworkArguments {
    pub(crate) fn from_trust_file(path: PathBuf) -> Self {
        Self {
            trust_file: Some(path),
        }
    }

    /// Opens the client of the selected network. If `init` set up another network or none, its
    /// settings do not apply, and `channel` or else the only channel is used.
    pub(crate) fn open_client(
        &self,
        context: &Context,
        channel: Option<ChannelName>,
        policy: Option<&str>,
    ) -> anyhow::Result<Client> {
        let directories = context.get_directories()?;
        let genesis = self
            .trust_file
            .as_deref()
            .map(read_trust_file)
            .transpose()?;
        let Some(genesis) = genesis.filter(|genesis| !is_initialized_for(genesis, &directories))
        else {
            return open_client(context, policy);
        };
        let channel = channel.map_or_else(|| require_channel(None, &genesis), Ok)?;
        let client = Client::new(&directories, genesis, Settings::new(channel));
        override_policy(client.map_err(convert_client_error)?, policy)
    }

    /// Opens a client that uses the mirrors and the target policy of `charter`, whatever the user's
    /// settings are, so that what a publisher signs depends only on the network.
    pub(crate) fn open_publisher_client(
        &self,
        context: &Context,
        channel: &ChannelName,
        charter: &Charter,
    ) -> anyhow::Result<Client> {
        let genesis = self.connect(context)?.genesis;
        let client = Client::new(
            &context.get_directories()?,
            genesis,
            Settings::new(channel.clone()),
        );
        Ok(client
            .map_err(convert_client_error)?
            .with_policy(charter.services.target_policy.into()))
    }

    /// Unlike [`Self::connect`], this also takes a pinned URL. Call it outside of an async runtime.
    pub(crate) fn load_genesis(&self, context: &Context) -> anyhow::Result<Charter> {
        match &self.trust_file {
            Some(source) => crate::trust_source::load_genesis(source, context),
            None => Ok(self.connect(context)?.genesis),
        }
    }

    pub(crate) fn is_configured(&self, context: &Context) -> bool {
        self.trust_file.is_some()
            || context
                .get_directories()
                .is_ok_and(|directories| directories.get_trust_path().exists())
    }

    /// Reads the trust file. It sends nothing yet.
    pub(crate) fn connect(&self, context: &Context) -> anyhow::Result<Network> {
        let path = match &self.trust_file {
            Some(path) => path.clone(),
            None => context.get_directories()?.get_trust_path(),
        };
        let genesis = read_trust_file(&path).map_err(|error| match error.hint {
            Some(_) => error,
            None => error
                .with_hint("pass --trust-file FILE, or run `hearth init --trust-file FILE` once"),
        })?;
        let http = build_client(&ClientOptions::default())?;
        let log = match context.get_directories() {
            Ok(directories) => create_log_client(http.clone(), &genesis, &directories),
            Err(_) => LogClient::new(http.clone(), &genesis, UrlOverrides::default()),
        };
        let log = log.with_timeout(LOG_TIMEOUT);
        Ok(Network { genesis, http, log })
    }
}

impl Network {
    /// Returns the current charter and the heads of the log's chains.
    pub(crate) async fn fetch_heads(&self) -> anyhow::Result<(Charter, LogState)> {
        self.log
            .fetch_charter_and_state()
            .await
            .map_err(convert_log_error)
    }

    /// Returns `channel`, or else the channel that `init` set for this network, or else the only one.
    pub(crate) fn select_channel(
        &self,
        channel: Option<ChannelName>,
        charter: &Charter,
        context: &Context,
    ) -> anyhow::Result<ChannelName> {
        let read_configured_channel = || {
            let directories = context.get_directories().ok()?;
            let is_same_network = is_initialized_for(&self.genesis, &directories);
            Some(
                Settings::read(&directories)
                    .ok()
                    .filter(|_| is_same_network)?
                    .channel,
            )
        };
        require_channel(channel.or_else(read_configured_channel), charter)
    }
}

fn is_initialized_for(genesis: &Charter, directories: &Directories) -> bool {
    read_trust_file(&directories.get_trust_path()).is_ok_and(|stored| stored == *genesis)
}

/// Returns `channel` if the charter lists it. `None` stands for the charter's only channel.
pub(crate) fn require_channel(
    channel: Option<ChannelName>,
    charter: &Charter,
) -> anyhow::Result<ChannelName> {
    let names: Vec<_> = charter.channels.keys().collect();
    let error = match (channel, &names[..]) {
        (Some(channel), _) if names.contains(&&channel) => return Ok(channel),
        (None, [only]) => return Ok((*only).clone()),
        (Some(channel), _) => anyhow!("the network has no channel named {channel}"),
        (None, _) => anyhow!("the network has {} channels", names.len()),
    };
    let names: Vec<_> = names.iter().map(|name| name.as_str()).collect();
    let hint = format!("pass --channel with one of: {}", names.join(", "));
    Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint))
}

/// Adds the exit status and the hint that fit `error`.
pub(crate) fn convert_log_error(error: LogError) -> anyhow::Error {
    let (status, hint) = match error {
        LogError::Unavailable { .. } => (
            ExitStatus::Unavailable,
            "`hearth replica status` shows what the replicas wait for. After most of them were down, start all of them or run `hearth replica declare-lost`. A retry is safe",
        ),
        LogError::Rejected(Rejection::RateLimited) => (
            ExitStatus::Unavailable,
            "retry in a minute, or in a day for a channel's amendment",
        ),
        // The source was uploaded just before, so a replica that held it has failed since.
        LogError::Rejected(Rejection::MissingBlob(_)) => {
            (ExitStatus::Unavailable, "a retry uploads the source again")
        }
        LogError::Rejected(_) => (
            ExitStatus::Refused,
            "check the key, and that the trust file is this network's",
        ),
        _ => (
            ExitStatus::Failure,
            "check that the trust file is this network's",
        ),
    };
    status.wrap_with_hint(error, hint)
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobRef;

    use super::*;
    use crate::exit::get_exit_status;

    #[test]
    fn a_source_that_the_replicas_lost_is_unavailable_and_not_refused() {
        let rejection = Rejection::MissingBlob(BlobRef::from_nar(b"source").id);
        let error = convert_log_error(rejection.into());
        assert_eq!(get_exit_status(&error), ExitStatus::Unavailable);
    }
}
