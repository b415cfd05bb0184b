use std::io::ErrorKind;
use std::path::Path;

use anyhow::anyhow;
use hearth_client::{PACKAGE_DIRECTORY, quote_shell_word};

use crate::client::ProfileArguments;
use crate::context::Context;
use crate::exit::ExitStatus;

/// Make /pkg a symlink to a profile, so that its programs run without a namespace.
///
/// Use it once in a container, on a host that forbids user namespaces, or for programs such as
/// `ssh` and `sudo` that must see root's files as root's. The link follows changes to the profile.
/// Without permission to create it, this prints the command for root. `rm /pkg` undoes it.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let target = arguments.profile.export_profile(context)?.get_view_path();
    let link = Path::new(PACKAGE_DIRECTORY);
    if !link.read_link().is_ok_and(|existing| existing == target)
        && let Err(error) = std::os::unix::fs::symlink(&target, link)
    {
        let hint = match error.kind() {
            ErrorKind::AlreadyExists => {
                format!("remove {PACKAGE_DIRECTORY} if nothing else uses it")
            }
            _ => format!(
                "run `sudo ln -sT {} {PACKAGE_DIRECTORY}`",
                String::from_utf8_lossy(&quote_shell_word(target.as_os_str()))
            ),
        };
        let error = anyhow!("cannot create {PACKAGE_DIRECTORY}: {error}");
        return Err(ExitStatus::Failure.wrap_with_hint(error, hint));
    }
    let report = serde_json::json!({"link": link, "target": target.to_string_lossy()});
    context.print_report(&report, |_| {
        format!("Linked {PACKAGE_DIRECTORY} to {}", target.display())
    })
}
