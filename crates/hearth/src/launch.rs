//! Replaces this process with a program that sees a profile's packages under `/pkg`.

use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::anyhow;
use hearth_client::{ClientError, Conflict, PACKAGE_DIRECTORY, Store, Variables, View};
use hearth_sandbox::{Mount, enter_host_view};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;

/// Shell scripts redirect the descriptors below 10, and shells use the next few themselves.
const MIN_PIN_DESCRIPTOR: i32 = 100;

/// Executes `command` with `view` under `/pkg`, and returns only an error. The program inherits
/// `pin`, which also stops a `hearth gc` that cannot see its process. No other thread may exist.
pub(crate) fn execute_in_view(
    mut command: Command,
    variables: Variables,
    view: &View,
    store: &Store,
    pin: Option<impl AsFd>,
) -> anyhow::Result<()> {
    let mut mounts = Vec::new();
    for (index, package) in view.packages.iter().enumerate() {
        if store.contains(package.compute_tree_id()) {
            mounts.push(Mount {
                name: package.name.to_string(),
                path: store.get_path(package.compute_tree_id()),
            });
        } else if index < view.primary_count || view.primary_count == 0 {
            let error = ClientError::MissingTree(package.name.clone());
            return Err(convert_client_error(error));
        }
    }
    if !mounts.iter().all(is_visible) {
        enter_host_view(&mounts).map_err(|error| {
            let hint = "`hearth link` sets up a real /pkg, which needs no namespace; it shows \
                        the packages of one profile that agree on their dependencies";
            ExitStatus::CannotExecute.wrap_with_hint(error, hint)
        })?;
    }
    for (name, value) in variables {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    // Under a lower limit on open files, `hearth gc` still finds the process.
    let pin = pin.and_then(|pin| rustix::io::fcntl_dupfd_cloexec(pin, MIN_PIN_DESCRIPTOR).ok());
    if let Some(pin) = &pin {
        rustix::io::fcntl_setfd(pin, rustix::io::FdFlags::empty())?;
    }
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
