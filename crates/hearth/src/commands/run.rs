use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context as _, anyhow};
use hearth_client::{
    ClientError, Generation, Manifest, PACKAGE_DIRECTORY, Profile, View, is_program,
};
use hearth_core::PackageName;

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::launch::execute_in_view;

/// Run a program of an installed package.
///
/// The program sees the host's files, and at /pkg/<name> the package's closure and the rest of the
/// profile. $PATH lists the closure's programs, then the profile's, then the host's. The exit
/// status is the program's, or 126 if it cannot be started, or 127 if it does not exist.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Run this program of the closure, the profile or the host [default: the program named like the package,
    /// or its only one].
    #[arg(long, short)]
    program: Option<OsString>,
    #[command(flatten)]
    profile: ProfileArguments,
    /// The package, followed by the program's arguments.
    #[arg(required = true, trailing_var_arg = true, value_names = ["PACKAGE", "ARGUMENTS"], num_args = 1..)]
    command: Vec<OsString>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (name, program_arguments) = arguments
        .command
        .split_first()
        .context("no package is named")?;
    let program_arguments = program_arguments
        .strip_prefix(&["--".into()])
        .unwrap_or(program_arguments);
    let name: PackageName = name
        .to_string_lossy()
        .parse()
        .map_err(|error| ExitStatus::InvalidInput.wrap_error(error))?;
    let profile = arguments.profile.open_profile(context)?;
    let (generation, pin) = arguments.profile.pin_generation(&profile)?;
    let manifest = &generation.manifest;
    if manifest.list_roots_of(&name).next().is_none() {
        let hint = format!("run `hearth install {name}` first");
        let error = ClientError::NotInstalled {
            package: name.into(),
            profile: profile.get_name().clone(),
        };
        return Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint));
    }
    // A read-only home still runs the closure, which needs no launcher.
    if let Err(error) = profile.update_links(&generation) {
        context.print_warning(format_args!(
            "cannot update the profile's launchers: {error}"
        ));
    }
    let program = match arguments.program {
        Some(program) => resolve_program(&profile, manifest, &name, program),
        None => {
            let programs = manifest.list_programs(&profile.get_store(), &name);
            get_program_path(&name, &select_program(&name, &programs)?)
        }
    };
    let mut command = Command::new(program);
    command.args(program_arguments);
    let enclosing = profile.find_enclosing_profile(false);
    run_program(command, None, &profile, &generation, pin, &name, enclosing)
}

/// Executes `command` in the view of `root`, inside the environment of `enclosing`.
pub(super) fn run_program(
    command: Command,
    alias: Option<&Path>,
    profile: &Profile,
    generation: &Generation,
    pin: Option<std::fs::File>,
    root: &PackageName,
    enclosing: Option<Profile>,
) -> anyhow::Result<()> {
    let pin_generation = |enclosing: &Profile| {
        enclosing.export_links(&())?;
        enclosing.pin_current()
    };
    let (enclosing_generation, enclosing_pin) = enclosing
        .as_ref()
        .map(pin_generation)
        .transpose()
        .map_err(convert_client_error)?
        .unzip();
    let manifest = &generation.manifest;
    let view = match &enclosing_generation {
        Some(generation) => {
            View::with_enclosing(manifest, root, &generation.manifest, &profile.get_store())
        }
        None => View::new(manifest, Some(root)),
    };
    let enclosing_environment = enclosing.as_ref().zip(enclosing_generation.as_ref());
    let variables = profile.compute_program_variables(generation, &view, enclosing_environment)?;
    let pins = pin.into_iter().chain(enclosing_pin.flatten());
    let profile = enclosing.as_ref().unwrap_or(profile);
    execute_in_view(command, alias, variables, &view, profile, pins)
}

pub(super) fn get_program_path(package: &PackageName, program: &OsStr) -> PathBuf {
    Path::new(&format!("{PACKAGE_DIRECTORY}/{package}/bin")).join(program)
}

/// Finds `program` in the closure of `root` or else in the profile, whatever the order of `$PATH`.
fn resolve_program(
    profile: &Profile,
    manifest: &Manifest,
    root: &PackageName,
    program: OsString,
) -> PathBuf {
    if program.as_encoded_bytes().contains(&b'/') {
        return program.into();
    }
    let view = View::new(manifest, Some(root));
    let store = profile.get_store();
    let has_program = |directory: PathBuf| is_program(&directory.join(&program));
    let mut closure = view.packages[..view.primary_count].iter();
    match closure.find(|package| {
        view.find_bin_directory(&store, package.name)
            .is_some_and(has_program)
    }) {
        Some(package) => get_program_path(package.name, &program),
        None if has_program(profile.get_bin_path()) => profile.get_bin_path().join(program),
        None => program.into(),
    }
}

/// Returns the one of `programs` that is named like the package, or else the only one.
fn select_program(name: &PackageName, programs: &[OsString]) -> anyhow::Result<OsString> {
    let (error, hint) = match programs {
        _ if programs.contains(&name.as_str().into()) => return Ok(name.as_str().into()),
        [only] => return Ok(only.clone()),
        [] => (
            anyhow!("package {name} has no program"),
            format!("`hearth run --program sh {name}` starts a shell that sees /pkg/{name}"),
        ),
        [first, ..] => (
            anyhow!("package {name} has {} programs", programs.len()),
            format!(
                "choose one, as in `hearth run --program {} {name}`",
                first.display()
            ),
        ),
    };
    Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint))
}
