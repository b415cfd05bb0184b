//! Writes the files that make apt use a channel.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use hearth_core::ChannelName;
use hearth_io::fs::{ignore_not_found, replace_symlink, write_durable};

use super::message::Message;
use super::privileges::run_program;

/// The priority that `APT::Default-Release` gives to Debian's files.
const DEFAULT_RELEASE_PRIORITY: u32 = 990;

/// Returns `/var/lib/hearth-apt`, or the same path in the root that apt is configured for.
pub fn get_default_apt_home() -> anyhow::Result<PathBuf> {
    Ok(read_apt_path("Dir::State")?.with_file_name("hearth-apt"))
}

/// Makes apt run `program` as the method for `channel` of the client `home`. Returns the source's file.
pub fn set_up_apt(home: &Path, channel: &ChannelName, program: &Path) -> anyhow::Result<PathBuf> {
    let home_text = home.display().to_string();
    ensure!(
        home_text
            .chars()
            .all(|each| each.is_ascii_alphanumeric() || "/._+-".contains(each)),
        "apt needs a --home of ASCII letters, digits and `/._+-`, not {home_text:?}"
    );
    fs_err::create_dir_all(home.join("methods"))?;
    replace_symlink(&home.join("methods/hearth"), program)?;
    write_durable(
        &home.join("refresh"),
        include_bytes!("../scripts/refresh.sh"),
    )?;
    write_durable(&home.join("refresh.conf"), b"#clear APT::Update;\n")?;
    // apt must keep working after `program` is removed, or replaced by a version without the hook.
    let method = format!("{home_text}/methods/hearth");
    let configuration = format!(
        "Dir::Bin::Methods::hearth \"{method}\";\n\
         APT::Update::Post-Invoke-Success {{ \"[ ! -f {home_text}/refresh ] || sh {home_text}/refresh || true\"; }};\n\
         DPkg::Pre-Install-Pkgs {{ \"if {method} debian apt-hook --help >/dev/null 2>&1; then {method} --home {home_text} debian apt-hook {channel}; fi\"; }};\n"
    );
    write_durable(
        &read_apt_path("Dir::Etc::parts")?.join("50hearth"),
        configuration.as_bytes(),
    )?;

    // Versions decide between the channel and Debian only if both have the same priority.
    let pin_path = read_apt_path("Dir::Etc::preferencesparts")?.join("hearth");
    if read_apt_option("APT::Default-Release")?.is_empty() {
        ignore_not_found(fs_err::remove_file(pin_path))?;
    } else {
        let pin = format!(
            "Package: *\nPin: release o=Hearth\nPin-Priority: {DEFAULT_RELEASE_PRIORITY}\n"
        );
        write_durable(&pin_path, pin.as_bytes())?;
    }
    // After a correction of the clock, the date of `Release` stays in the future.
    let source_path = read_apt_path("Dir::Etc::sourceparts")?.join("00-hearth.list");
    write_durable(
        &source_path,
        format!("deb [trusted=yes check-date=no] hearth:{home_text} {channel}/\n").as_bytes(),
    )?;
    // `apt modernize-sources` may have converted the source of an earlier setup.
    ignore_not_found(fs_err::remove_file(source_path.with_extension("sources")))?;
    Ok(source_path)
}

pub(super) fn read_apt_path(name: &str) -> anyhow::Result<PathBuf> {
    Ok(std::path::absolute(read_apt_option(&format!("{name}/d"))?)?)
}

/// Returns the options of apt's configuration files, as apt sends them to a method.
pub(super) fn read_apt_configuration() -> anyhow::Result<Message> {
    let format = "--format=Config-Item: %F=%V%n";
    let items = run_program(Command::new("apt-config").args(["dump", "--no-empty", format]))?;
    Message::read(&mut format!("601 Configuration\n{items}\n").as_bytes())?
        .context("apt-config printed no options")
}

/// Returns an empty text for an option that is not set.
pub(super) fn read_apt_option(name: &str) -> anyhow::Result<String> {
    let assignment = run_program(Command::new("apt-config").args(["shell", "value", name]))?;
    let value = assignment
        .strip_prefix("value='")
        .and_then(|text| text.strip_suffix("'\n"));
    Ok(value.unwrap_or_default().replace(r"'\''", "'"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hook_updates_the_source_in_either_format() {
        for name in ["00-hearth.list", "00-hearth.sources"] {
            let directory = tempfile::tempdir().unwrap();
            for path in [name, "main_dists_Release"] {
                fs_err::write(directory.path().join(path), "").unwrap();
            }
            let functions = "apt-config() { echo lists=./ sources=./; }; apt-get() { echo \"$@\" >arguments; }\n";
            Command::new("bash")
                .arg("-c")
                .args([
                    &[functions, include_str!("../scripts/refresh.sh")].concat(),
                    "./refresh",
                ])
                .current_dir(directory.path())
                .status()
                .unwrap();
            let arguments = fs_err::read_to_string(directory.path().join("arguments")).unwrap();
            assert!(
                arguments.ends_with(&format!("sourcelist=./{name}\n")),
                "{arguments}"
            );
        }
    }
}
