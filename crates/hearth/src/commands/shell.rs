use std::ffi::OsString;
use std::process::Command;

use hearth_client::View;

use crate::client::ProfileArguments;
use crate::context::Context;
use crate::launch::{execute_in_view, warn_of_conflicts};

/// Start a shell, or a command, with the variables of `hearth env` and the profile at /pkg.
///
/// The exit status is the command's.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// The command and its arguments [default: $SHELL].
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.export_profile(context)?;
    let (generation, pin) = arguments.profile.pin_generation(&profile)?;
    let view = View::new(&generation.manifest, None);
    warn_of_conflicts(&view.conflicts, context);
    let mut words = arguments.command.into_iter();
    let shell = std::env::var_os("SHELL").filter(|shell| !shell.is_empty());
    let mut command = Command::new(words.next().or(shell).unwrap_or("/bin/sh".into()));
    command.args(words);
    // The variables change exactly if `/pkg` does.
    let variables =
        profile.compute_shell_variables((!profile.is_linked()).then_some(&generation))?;
    execute_in_view(command, None, variables, &view, &profile, pin)
}
