//! Replaces this process with a program that sees a profile's packages under `/pkg`.

use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::anyhow;
use hearth_client::{ClientError, Conflict, PACKAGE_DIRECTORY, Profile, Variables, View};
use hearth_sandbox::{Mount, enter_host_view, extend_host_view};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::inherited_signals::restore_ignored_signals;

/// Shell scripts redirect the descriptors below 10, and shells use the next few themselves.
const MIN_PIN_DESCRIPTOR: i32 = 100;

/// Executes `command` with `view` under `/pkg`, and returns only an error. The program inherits
/// `pins`, which also stop a `hearth gc` that cannot see its process. `profile` is the one whose
/// environment it runs in. `alias` comes from [`Profile::create_alias`]. No other thread may exist.
pub(crate) fn execute_in_view(
    mut command: Command,
    alias: Option<&Path>,
    variables: Variables,
    view: &View,
    profile: &Profile,
    pins: impl IntoIterator<Item = impl AsFd>,
) -> anyhow::Result<()> {
    let store = profile.get_store();
    let mut mounts = Vec::new();
    for (index, package) in view.packages.iter().enumerate() {
        let paths = package.list_stored_paths(&store);
        if !paths.is_empty() {
            mounts.extend(paths.into_iter().map(|path| Mount {
                name: package.name.to_string(),
                path,
            }));
        } else if index < view.primary_count || view.primary_count == 0 {
            let error = ClientError::MissingTree(package.name.clone());
            return Err(convert_client_error(error));
        }
    }
    // Such a link may have the same trees now, and others while the program runs.
    let follows_other_profile = Path::new(PACKAGE_DIRECTORY).is_symlink() && !profile.is_linked();
    if mounts
        .iter()
        .any(|mount| follows_other_profile || !is_visible(mount))
    {
        enter_host_view(&mounts, alias).map_err(|error| {
            let hint = "`hearth link` sets up a real /pkg, which needs no namespace; it shows \
                        the packages of one profile that agree on their dependencies";
            ExitStatus::CannotExecute.wrap_with_hint(error, hint)
        })?;
    } else if let Some(alias) = alias {
        extend_host_view(alias).map_err(|error| ExitStatus::CannotExecute.wrap_error(error))?;
    }
    for (name, value) in variables {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    // Under a lower limit on open files, `hearth gc` still finds the process.
    let pins: Vec<_> = pins
        .into_iter()
        .filter_map(|pin| rustix::io::fcntl_dupfd_cloexec(pin, MIN_PIN_DESCRIPTOR).ok())
        .collect();
    for pin in &pins {
        rustix::io::fcntl_setfd(pin, rustix::io::FdFlags::empty())?;
    }
    restore_ignored_signals(&mut command);
    let error = command.exec();
    let status = match error.kind() {
        std::io::ErrorKind::NotFound => ExitStatus::ProgramNotFound,
        _ => ExitStatus::CannotExecute,
    };
    Err(status.wrap_error(anyhow!("cannot run {:?}: {error}", command.get_program())))
}

/// Returns whether a real `/pkg`, or the namespace of a parent program, has this tree already.
fn is_visible(mount: &Mount) -> bool {
    let get_identity = |path: &Path| path.metadata().map(|each| (each.dev(), each.ino())).ok();
    let visible = get_identity(&Path::new(PACKAGE_DIRECTORY).join(&mount.name));
    visible.is_some() && visible == get_identity(&mount.path)
}

pub(crate) fn warn_of_conflicts(conflicts: &[Conflict], context: &Context) {
    for conflict in conflicts {
        context.print_warning(format_args!(
            "{} needs another build of {} than {}: its programs run, but its libraries are not \
             in the profile's environment until both come from one release",
            conflict.package, conflict.dependency, conflict.other_package
        ));
    }
}
