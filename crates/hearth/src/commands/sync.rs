use hearth_client::{LockMode, Project};

use super::install::ChangeArguments;
use super::upgrade::require_latest;
use crate::client::convert_client_error;
use crate::context::Context;

/// Install exactly the packages of `hearth.toml`, from the release in `hearth.lock`.
///
/// The project has its own profile, which `--project` selects in `shell`, `env` and `run`. If the
/// store has the locked packages, no network connection is used.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Move the lock file to the latest release.
    #[arg(long)]
    update: bool,
    /// Fail instead of creating or changing the lock file.
    #[arg(long, conflicts_with = "update")]
    locked: bool,
    /// Use this policy instead of the configured one: `default`, `three` or a policy file.
    #[arg(long)]
    policy: Option<String>,
    #[command(flatten)]
    change: ChangeArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let project = Project::find_enclosing(".".as_ref()).map_err(convert_client_error)?;
    let mode = match (arguments.update, arguments.locked) {
        (true, _) => LockMode::Update,
        (_, true) => LockMode::Require,
        _ => LockMode::KeepRelease,
    };
    let report = arguments.change.change_profile(
        Default::default(),
        arguments.policy.as_deref(),
        context,
        async |client, options, reporter| {
            client.sync_project(&project, mode, options, reporter).await
        },
    )?;
    match mode {
        LockMode::Update => require_latest(&report),
        _ => Ok(()),
    }
}
