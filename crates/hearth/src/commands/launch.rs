use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context as _, anyhow};
use hearth_client::{Manifest, Profile};
use hearth_core::PackageName;

use super::run::{get_program_path, run_program};
use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;

/// Run the program that a launcher in a profile's `bin` directory stands for.
#[derive(clap::Args)]
#[command(hide = true)]
pub(crate) struct Arguments {
    /// The launcher's path, followed by the program's arguments.
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true, num_args = 1..)]
    command: Vec<OsString>,
}

pub(crate) fn run(arguments: Arguments, _: &Context) -> anyhow::Result<()> {
    let (invoked_path, program_arguments) = arguments
        .command
        .split_first()
        .context("no launcher is named")?;
    // The path alone selects the profile, so the caller's environment cannot select another.
    let path = fs_err::canonicalize(Path::new(invoked_path))?;
    let (profile, program) = Profile::from_launcher_path(&path)
        .zip(path.file_name())
        .with_context(|| {
            format!("the launcher {path:?} is outside a profile; use a symlink, not a copy")
        })?;
    let (generation, pin) = profile.pin_current().map_err(convert_client_error)?;
    profile
        .check_shared_project(&generation)
        .map_err(convert_client_error)?;
    let manifest = &generation.manifest;
    let Some(owner) = manifest.find_program_owner(&profile.get_store(), program) else {
        let error = anyhow!("profile {} has no program {program:?}", profile.get_name());
        let hint = "install its package, or run `hearth upgrade` to fetch what the store lacks";
        return Err(ExitStatus::ProgramNotFound.wrap_with_hint(error, hint));
    };
    let (mut command, alias) =
        create_command(&profile, manifest, owner, program, invoked_path.as_ref());
    command.args(program_arguments);
    let enclosing = profile.find_enclosing_profile(true);
    run_program(
        command,
        alias.as_deref(),
        &profile,
        &generation,
        pin,
        owner,
        enclosing,
    )
}

/// Returns a command that starts `program` under the file name of `invoked_path`, and its alias.
fn create_command(
    profile: &Profile,
    manifest: &Manifest,
    owner: &PackageName,
    program: &OsStr,
    invoked_path: &Path,
) -> (Command, Option<PathBuf>) {
    let path = get_program_path(owner, program);
    let Some(name) = invoked_path.file_name().filter(|name| *name != program) else {
        return (Command::new(path), None);
    };
    if let Ok(alias) = profile.create_alias(manifest, owner, program, name) {
        return (Command::new(&alias), Some(alias));
    }
    // The home is read-only or full, or the package has another program named `name`.
    let mut command = Command::new(&path);
    command.arg0(path.with_file_name(name));
    (command, None)
}
