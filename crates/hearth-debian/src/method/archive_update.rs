//! Offers an update from Debian's archive that a raised version would hide.
//!
//! A machine that has installed `1+local1` gets the build that replaces it as `1+local1+~rN`. No
//! version is both above the first and below the archive's `1+deb13u1`, so that file is raised too.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

use super::privileges::run_program;
use crate::control::Control;
use crate::index::split_stanzas;
use crate::version::{ARCHIVE_REVISION, Build, parse_version, strip_revisions};

/// apt does not upgrade to a version of a lower priority, such as a backport.
const MIN_PRIORITY: i32 = 500;

/// Returns the stanza of the archive's file that only a raised version of `installed` or `offered`
/// outranks, and the version under which to offer it.
pub(super) fn find_hidden_update(
    installed: &Control,
    offered: Option<&Build>,
) -> anyhow::Result<Option<(Control, String)>> {
    let name = installed.get_value("Package");
    let (mut shown_version, mut built_version) = (
        installed.get_value("Version"),
        installed.get_built_version(),
    );
    if let Some(build) =
        offered.filter(|build| parse_version(&build.apt_version) > parse_version(shown_version))
    {
        (shown_version, built_version) = (&build.apt_version, &build.built_version);
    }
    if strip_revisions(shown_version) == built_version {
        return Ok(None);
    }
    let policy = run_program(create_apt_command("apt-cache").args(["policy", name]))?;
    let Some(version) = (list_archive_versions(&policy).into_iter())
        .max_by_key(|version| parse_version(version))
        .filter(|version| {
            [built_version, version, shown_version]
                .map(parse_version)
                .is_sorted_by(|left, right| left < right)
        })
    else {
        return Ok(None);
    };
    let stanzas =
        run_program(create_apt_command("apt-cache").args(["show", &format!("{name}={version}")]))?;
    let control = Control::parse_stanza(split_stanzas(&stanzas).next().unwrap_or_default())?;
    Ok(Some((
        control,
        format!("{shown_version}{ARCHIVE_REVISION}"),
    )))
}

/// Has apt download and verify the archive's file into the empty `directory`, and returns its path.
pub(super) fn download_archive_file(
    name: &str,
    version: &str,
    directory: &Path,
) -> anyhow::Result<PathBuf> {
    let argument = format!("{name}={version}");
    run_program(
        create_apt_command("apt-get")
            .args(["download", "--", &argument])
            .current_dir(directory),
    )?;
    let entry = fs_err::read_dir(directory)?.next();
    Ok(entry
        .with_context(|| format!("apt-get did not download {argument}"))??
        .path())
}

/// The command leaves the cache of the running apt alone.
fn create_apt_command(program: &str) -> Command {
    let mut command = Command::new(program);
    command
        .env("LC_ALL", "C")
        .args(["-oDir::Cache::pkgcache=", "-oDir::Cache::srcpkgcache="]);
    command
}

/// Returns the versions in the output of `apt-cache policy` to which another source would upgrade.
fn list_archive_versions(policy: &str) -> Vec<&str> {
    let (mut versions, mut current_version) = (Vec::new(), None);
    for line in policy
        .lines()
        .skip_while(|line| line.trim() != "Version table:")
    {
        match Vec::from_iter(line.split_whitespace().filter(|word| *word != "***"))[..] {
            [version, priority] if !priority.starts_with('/') => {
                current_version = (priority.parse().is_ok_and(|each: i32| each >= MIN_PRIORITY))
                    .then_some(version);
            }
            [_, uri, .., "Packages"] if !uri.starts_with("hearth:") => {
                versions.extend(current_version)
            }
            _ => {}
        }
    }
    versions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_archives_versions_of_normal_priority_are_updates() {
        let policy = "tool:\n  Installed: 3\n  Candidate: 4\n  Version table:
     4 500\n        500 hearth:/home staging/ Packages
 *** 3 500\n        100 /var/lib/dpkg/status
     2 100\n        100 http://mirror.invalid backports/main amd64 Packages
     1+deb13u1 990\n        990 http://mirror.invalid security/main amd64 Packages\n";
        assert_eq!(list_archive_versions(policy), ["1+deb13u1"]);
    }
}
