//! Opens a client that keeps working after the process has become apt's sandbox user.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use hearth_client::{Client, Directories};
use hearth_io::{SourceLocation, build_client};

use super::http_options::read_http_options;
use super::message::Message;

pub(super) fn get_state_directory(home: &Path) -> PathBuf {
    home.join("apt")
}

/// Opens the client of `home` under apt's `configuration`, with its state in `home/apt`. That becomes the working directory,
/// because the sandbox user may be unable to traverse `home`, and must not write to the rest of it.
pub(super) fn open_client(home: &Path, configuration: &Message) -> anyhow::Result<Client> {
    let own_directories = Directories::under(home);
    let client = Client::open(&Directories {
        config: own_directories.config,
        ..Directories::under(Path::new("."))
    })?
    .with_http(
        build_client(&read_http_options(configuration))
            .context("cannot apply apt's HTTP options")?,
    );
    let state_directory = get_state_directory(home);
    if !state_directory.try_exists()? {
        // The method starts from what this client has verified, so that no answer goes backward.
        let staging = tempfile::tempdir_in(home)?;
        let networks = own_directories.data.join("networks");
        let data = staging.path().join("apt/data");
        fs_err::create_dir_all(&data)?;
        if networks.try_exists()? {
            run_program(Command::new("cp").arg("-R").args([networks, data]))?;
        }
        fs_err::rename(staging.path().join("apt"), &state_directory)?;
    }
    std::env::set_current_dir(&state_directory)
        .with_context(|| format!("cannot enter {}", state_directory.display()))?;
    Ok(client)
}

/// Gives the working directory to `user`, and becomes that user if the process is root. Returns a
/// warning if `user` cannot read a source of `client`.
pub(super) fn drop_privileges(client: &Client, user: &str) -> anyhow::Result<Option<String>> {
    if !rustix::process::geteuid().is_root() {
        return Ok(None);
    }
    run_program(Command::new("chown").args(["-R", "--", &format!("{user}:"), "."]))?;
    let metadata = fs_err::metadata(".")?;
    let user_id = metadata.uid();
    let group_id = metadata.gid();
    let settings = client.get_settings();
    let mut warning = None;
    for source in &settings.sources {
        let SourceLocation::Directory(path) = source else {
            continue;
        };
        let path = client.get_directories().config.join(path);
        let mut command = Command::new("test");
        command.arg("-r").arg(&path).uid(user_id).gid(group_id);
        if path.exists() && run_program(&mut command).is_err() {
            warning = Some(format!("the user {user} cannot read {}", path.display()));
        }
    }
    // SAFETY: `setgroups` reads one id. The C library applies each call to every thread.
    let is_dropped = unsafe {
        libc::setgroups(1, &raw const group_id) == 0
            && libc::setgid(group_id) == 0
            && libc::setuid(user_id) == 0
    };
    ensure!(
        is_dropped,
        "cannot become the user {user}: {}",
        std::io::Error::last_os_error()
    );
    Ok(warning)
}

/// Returns the program's stdout, with U+FFFD for invalid UTF-8.
pub(super) fn run_program(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command
        .output()
        .with_context(|| format!("cannot run {program}"))?;
    ensure!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
