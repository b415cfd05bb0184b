//! Reads Debian's archive through apt, which verifies it. [`super::archive_offers`] selects the files.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::message::Message;
use super::privileges::run_program;
use super::worker::hash_file;
use crate::ARCHITECTURE;
use crate::control::Control;
use crate::index::split_stanzas;
use crate::version::parse_version;

/// apt does not upgrade to a version of a lower priority, such as a backport.
const MIN_PRIORITY: i32 = 500;

/// Returns the stanza of the archive's highest version of each of `names`. The name of a binary of
/// another architecture is `NAME:ARCHITECTURE`. `send_query` reaches [`answer_cache_query`].
pub(super) fn fetch_archive_stanzas(
    names: &BTreeSet<String>,
    mut send_query: impl FnMut(Message) -> anyhow::Result<Message>,
) -> anyhow::Result<HashMap<String, Control>> {
    let mut query_cache = |operation: &str, arguments: Vec<String>| {
        if arguments.is_empty() {
            return Ok(String::new());
        }
        run_cache_query(operation, &arguments.join(" "), &mut send_query)
    };
    let policies = query_cache("policy", names.iter().cloned().collect())?;
    let lines = Vec::from_iter(policies.lines());
    let arguments = lines
        .chunk_by(|_, next| next.starts_with(' '))
        .filter_map(|lines| {
            let (name, policy) = (lines[0].strip_suffix(':')?, lines.join("\n"));
            let version = (list_archive_versions(&policy).into_iter())
                .max_by_key(|version| parse_version(version))?;
            names.contains(name).then(|| format!("{name}={version}"))
        });
    let mut stanzas = HashMap::new();
    for text in split_stanzas(&query_cache("show", arguments.collect())?) {
        let control = Control::parse(text)?.remove_location_fields();
        let name = match ["Package", "Architecture"].map(|key| control.get_value(key)) {
            [name, "all" | ARCHITECTURE] => name.to_owned(),
            parts => parts.join(":"),
        };
        stanzas.entry(name).or_insert(control);
    }
    Ok(stanzas)
}

/// Returns `Package` and `Replaces` of each of apt's candidates that replaces some versions of a binary.
pub(super) fn fetch_replacers(
    send_query: impl FnMut(Message) -> anyhow::Result<Message>,
) -> anyhow::Result<Vec<Control>> {
    split_stanzas(&run_cache_query("dumpavail", "", send_query)?)
        .map(Control::parse)
        .collect()
}

fn run_cache_query(
    operation: &str,
    argument: &str,
    mut send_query: impl FnMut(Message) -> anyhow::Result<Message>,
) -> anyhow::Result<String> {
    let fields = [("Operation", operation), ("Argument", argument)];
    let answer = send_query(Message::new("900 Cache Query", &fields))?;
    serde_json::from_str::<Result<String, String>>(answer.get_field("Result")?)?
        .map_err(anyhow::Error::msg)
}

fn select_replacers(stanzas: &str) -> String {
    let format_replacer = |text: &str| {
        let control = Control::parse(text).ok()?;
        let [name, relations] = ["Package", "Replaces"].map(|key| control.get_value(key));
        relations
            .contains('=')
            .then(|| format!("Package: {name}\nReplaces: {relations}\n\n"))
    };
    (split_stanzas(stanzas).filter(|text| text.contains("\nReplaces:")))
        .filter_map(format_replacer)
        .collect()
}

/// Runs `apt-cache` for a worker, whose user may be unable to read apt's sources and preferences.
pub(super) fn answer_cache_query(query: &Message) -> anyhow::Result<Message> {
    let (operation, argument) = (query.get_field("Operation")?, query.get_field("Argument")?);
    ensure!(
        ["policy", "show", "dumpavail"].contains(&operation),
        "invalid apt-cache operation {operation:?}"
    );
    let result = run_program(
        create_apt_command("apt-cache")
            .args([operation, "--"])
            .args(argument.split_whitespace()),
    )
    .map(|text| {
        if operation == "dumpavail" {
            select_replacers(&text)
        } else {
            text
        }
    })
    .map_err(|error| format!("{error:#}"));
    Ok(Message::new(
        "901 Cache Result",
        &[("Result", &serde_json::to_string(&result)?)],
    ))
}

/// Has apt download and verify the archive's file beside `path`, and passes its path and SHA-256 to `convert_file`.
/// Returns its SHA-256.
///
/// apt needs root's privileges to read its credentials, and then becomes `sandbox_user` by itself.
pub(super) fn fetch_archive_binary(
    name: &str,
    archive_version: &str,
    path: &Path,
    sandbox_user: Option<&str>,
    convert_file: impl FnOnce(&Path, &str) -> anyhow::Result<()>,
) -> anyhow::Result<String> {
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
    let sha256 = hash_file(&archive_path)?;
    convert_file(&archive_path, &sha256)?;
    Ok(sha256)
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
/// Only those of the highest priority count, and those of update suites, which `APT::Default-Release` may omit.
fn list_archive_versions(policy: &str) -> Vec<&str> {
    let (mut versions, mut current_version) = (Vec::new(), None);
    for line in policy
        .lines()
        .skip_while(|line| line.trim() != "Version table:")
    {
        match Vec::from_iter(line.split_whitespace().filter(|word| *word != "***"))[..] {
            [version, priority] if !priority.starts_with('/') => {
                current_version = (priority.parse::<i32>().ok())
                    .filter(|priority| *priority >= MIN_PRIORITY)
                    .map(|priority| (version, priority));
            }
            [_, uri, ref location @ .., "Packages"] if !uri.starts_with("hearth:") => {
                let is_update = (location.first())
                    .is_some_and(|suite| suite.contains("security") || suite.contains("updates"));
                versions.extend(
                    current_version.map(|(version, priority)| (version, priority, is_update)),
                )
            }
            _ => {}
        }
    }
    let max_priority = versions.iter().map(|(_, priority, _)| *priority).max();
    (versions.into_iter())
        .filter(|(_, priority, is_update)| *is_update || Some(*priority) == max_priority)
        .map(|(version, ..)| version)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_release_excludes_other_suites_but_not_security_updates() {
        let policy = "tool:\n  Version table:
     2 500\n        500 http://mirror.invalid testing/main amd64 Packages
     1+deb13u1 500\n        500 http://mirror.invalid trixie-security/main amd64 Packages
     1 990\n        990 http://mirror.invalid trixie/main amd64 Packages\n";
        assert_eq!(list_archive_versions(policy), ["1+deb13u1", "1"]);
    }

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
