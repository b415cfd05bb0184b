//! Offers an update from Debian's archive that a raised version would hide.
//!
//! A machine that has installed `1+local1` gets the build that replaces it as `1+local1+~rN`. No
//! version is both above the first and below the archive's `1+deb13u1`, so that file is raised too.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::message::Message;
use super::privileges::run_program;
use super::worker::{hash_file, write_revised_file};
use crate::control::Control;
use crate::index::split_stanzas;
use crate::version::{ARCHIVE_REVISION, Build, find_raised_candidate, parse_version};

/// apt does not upgrade to a version of a lower priority, such as a backport.
const MIN_PRIORITY: i32 = 500;

/// Returns the stanza of the archive's file that only a raised version of `installed` or `offered`
/// outranks, and the version under which to offer it. `send_query` reaches [`answer_cache_query`].
pub(super) fn find_hidden_update(
    name: &str,
    installed: Option<&Control>,
    offered: Option<&Build>,
    mut send_query: impl FnMut(Message) -> anyhow::Result<Message>,
) -> anyhow::Result<Option<(Control, String)>> {
    let Some((shown_version, built_version)) = find_raised_candidate(installed, offered) else {
        return Ok(None);
    };
    let mut query_cache = |operation: &str, argument: &str| {
        let fields = [("Operation", operation), ("Argument", argument)];
        let answer = send_query(Message::new("900 Cache Query", &fields))?;
        serde_json::from_str::<Result<String, String>>(answer.get_field("Result")?)?
            .map_err(anyhow::Error::msg)
    };
    let policy = query_cache("policy", name)?;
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
    let stanzas = query_cache("show", &format!("{name}={version}"))?;
    let control = Control::parse_stanza(split_stanzas(&stanzas).next().unwrap_or_default())?;
    Ok(Some((
        control,
        format!("{shown_version}{ARCHIVE_REVISION}"),
    )))
}

/// Runs `apt-cache` for a worker, whose user may be unable to read apt's sources and preferences.
pub(super) fn answer_cache_query(query: &Message) -> anyhow::Result<Message> {
    let (operation, argument) = (query.get_field("Operation")?, query.get_field("Argument")?);
    ensure!(
        ["policy", "show"].contains(&operation),
        "invalid apt-cache operation {operation:?}"
    );
    let result = run_program(create_apt_command("apt-cache").args([operation, "--", argument]))
        .map_err(|error| format!("{error:#}"));
    Ok(Message::new(
        "901 Cache Result",
        &[("Result", &serde_json::to_string(&result)?)],
    ))
}

/// Has apt download and verify the archive's file, and writes its revision to `path`. `stem` is
/// `BINARY_ARCHIVE-VERSION=VERSION`. Returns the SHA-256 of the archive's file.
///
/// apt needs root's privileges to read its credentials, and then becomes `sandbox_user` by itself.
pub(super) fn fetch_archive_binary(
    stem: &str,
    path: &Path,
    sandbox_user: Option<&str>,
) -> anyhow::Result<String> {
    let (name, (archive_version, version)) = (stem.split_once('_'))
        .and_then(|(name, versions)| Some((name, versions.split_once('=')?)))
        .with_context(|| format!("expected BINARY_VERSION=VERSION, got {stem}"))?;
    let directory = tempfile::tempdir_in(path.with_file_name("."))?;
    if let Some(user) = sandbox_user.filter(|_| rustix::process::geteuid().is_root()) {
        run_program(
            Command::new("chown")
                .args(["-h", "--", user])
                .arg(directory.path()),
        )?;
    }
    let argument = format!("{name}={archive_version}");
    run_program(
        create_apt_command("apt-get")
            .args(["download", "--", &argument])
            .current_dir(&directory),
    )?;
    let archive_path = (fs_err::read_dir(directory.path())?.next())
        .with_context(|| format!("apt-get did not download {argument}"))??
        .path();
    write_revised_file(&archive_path, version, path)?;
    hash_file(&archive_path)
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
