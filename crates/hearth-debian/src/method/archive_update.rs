//! Reads Debian's archive through apt, which verifies it. [`super::offers`] selects the files.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, bail};

use super::archive_lists::{ArchiveListing, summarize_lists};
use super::message::Message;
use super::privileges::run_program;
use super::setup::read_apt_path;
use super::worker::hash_file;
use crate::ARCHITECTURE;
use crate::control::Control;
use crate::index::split_stanzas;
use crate::version::parse_version;

/// apt does not upgrade to a version of a lower priority, such as a backport.
const MIN_PRIORITY: i32 = 500;
/// The running update may replace a list between two runs of `apt-cache`.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Sends a query to the parent process, which has [`answer_cache_query`] answer it.
pub(super) type QuerySender<'a> = dyn FnMut(Message) -> anyhow::Result<Message> + 'a;

/// Returns the stanza of the archive's highest version of each of `names`. The name of a binary of
/// another architecture is `NAME:ARCHITECTURE`.
pub(super) fn fetch_archive_stanzas(
    names: &BTreeSet<String>,
    send_query: &mut QuerySender<'_>,
) -> anyhow::Result<HashMap<String, Control>> {
    if names.is_empty() {
        return Ok(HashMap::new());
    }
    (1..MAX_ATTEMPT_COUNT)
        .find_map(|_| query_archive_stanzas(names, send_query).ok())
        .map_or_else(|| query_archive_stanzas(names, send_query), Ok)
}

fn query_archive_stanzas(
    names: &BTreeSet<String>,
    send_query: &mut QuerySender<'_>,
) -> anyhow::Result<HashMap<String, Control>> {
    let mut query_cache = |operation: &str, arguments: Vec<String>| {
        run_cache_query(operation, &arguments.join(" "), send_query)
    };
    let policies = split_policies(&query_cache("policy", names.iter().cloned().collect())?);
    let has_several_priorities = policies.iter().any(|(_, policy)| {
        parse_version_table(policy)
            .windows(2)
            .any(|pair| pair[0].priority != pair[1].priority)
    });
    let index_table = if has_several_priorities {
        query_cache("policy", Vec::new())?
    } else {
        String::new()
    };
    let arguments = Vec::from_iter(policies.iter().filter_map(|(name, policy)| {
        let version = list_archive_versions(policy, &index_table)
            .into_iter()
            .max_by_key(|version| parse_version(version))?;
        names.contains(name).then(|| format!("{name}={version}"))
    }));
    let mut stanzas = HashMap::new();
    if arguments.is_empty() {
        return Ok(stanzas);
    }
    for text in split_stanzas(&query_cache("show", arguments)?) {
        let control = Control::parse(text)?;
        // The installed build may have the same version. Its stanza has no hash.
        if ["SHA256", "SHA512"]
            .iter()
            .all(|key| control.get_value(key).is_empty())
        {
            continue;
        }
        let control = control.remove_location_fields();
        let name = match ["Package", "Architecture"].map(|key| control.get_value(key)) {
            [name, "all" | ARCHITECTURE] => name.to_owned(),
            parts => parts.join(":"),
        };
        stanzas.entry(name).or_insert(control);
    }
    Ok(stanzas)
}

pub(super) fn fetch_archive_listing(
    send_query: &mut QuerySender<'_>,
) -> anyhow::Result<ArchiveListing> {
    Ok(ArchiveListing::parse(&run_cache_query(
        "summary", "", send_query,
    )?))
}

fn run_cache_query(
    operation: &str,
    argument: &str,
    send_query: &mut QuerySender<'_>,
) -> anyhow::Result<String> {
    let fields = [("Operation", operation), ("Argument", argument)];
    let answer = send_query(Message::new("900 Cache Query", &fields))?;
    serde_json::from_str::<Result<String, String>>(answer.get_field("Result")?)?
        .map_err(anyhow::Error::msg)
}

/// Reads apt's lists for a worker, whose user may be unable to read apt's sources and preferences.
pub(super) fn answer_cache_query(query: &Message) -> anyhow::Result<Message> {
    let operation = query.get_field("Operation")?;
    let argument = query.get_field("Argument")?;
    let mut command = create_apt_command("apt-cache");
    let arguments = [operation, "--"]
        .into_iter()
        .chain(argument.split_whitespace());
    let result = match operation {
        "show" => run_without_channels(&mut command, arguments),
        "policy" => run_program(command.args(arguments)),
        "summary" => summarize_lists(),
        _ => bail!("invalid cache operation {operation:?}"),
    }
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
    run_without_channels(
        create_apt_command("apt-get").current_dir(&directory),
        ["download", "--", &argument],
    )?;
    let archive_path = fs_err::read_dir(directory.path())?
        .next()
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

/// apt, too, uses /tmp if TMPDIR is unusable.
fn create_temporary_directory() -> std::io::Result<tempfile::TempDir> {
    tempfile::tempdir().or_else(|_| tempfile::tempdir_in("/tmp"))
}

/// Runs the apt `command` without the channels' sources. apt resolves `NAME=VERSION` to the first source
/// that has this version, and a patch may have that of Debian's next upload.
fn run_without_channels<'a>(
    command: &mut Command,
    arguments: impl IntoIterator<Item = &'a str>,
) -> anyhow::Result<String> {
    let directory = create_temporary_directory()?;
    let entries = fs_err::read_dir(read_apt_path("Dir::Etc::sourceparts")?);
    // apt reports or ignores a path that cannot be read.
    for entry in entries.into_iter().flatten() {
        let entry = entry?;
        let is_channel = fs_err::read_to_string(entry.path()).is_ok_and(|text| {
            text.lines()
                .map(str::trim)
                .all(|line| line.is_empty() || line.starts_with('#') || line.contains(" hearth:/"))
        });
        if !is_channel {
            fs_err::os::unix::fs::symlink(entry.path(), directory.path().join(entry.file_name()))?;
        }
    }
    let option = format!("-oDir::Etc::sourceparts={}", directory.path().display());
    run_program(
        command
            .args([&option, "-oAPT::Default-Release="])
            .args(arguments),
    )
}

/// Returns each name in the output of `apt-cache policy NAME...`, with its part of that.
fn split_policies(policies: &str) -> Vec<(String, String)> {
    Vec::from_iter(policies.lines())
        .chunk_by(|_, next| next.starts_with(' '))
        .filter_map(|lines| Some((lines[0].strip_suffix(':')?.to_owned(), lines.join("\n"))))
        .collect()
}

/// A version in an index that is not a channel's.
struct VersionEntry<'a> {
    version: &'a str,
    priority: i32,
    /// That of this index. The version has the highest of its indexes.
    index_priority: Option<i32>,
    uri: &'a str,
    /// `SUITE/COMPONENT`, as apt's sources spell it.
    distribution: &'a str,
}

impl<'a> VersionEntry<'a> {
    /// `index_table` is the output of `apt-cache policy`, which resolves an alias such as `stable`.
    fn find_codename(&self, index_table: &'a str) -> &'a str {
        index_table
            .split_once(&format!(" {} {} ", self.uri, self.distribution))
            .and_then(|(_, rest)| rest.lines().nth(1)?.trim().strip_prefix("release "))
            .and_then(|fields| fields.split(',').find_map(|field| field.strip_prefix("n=")))
            .unwrap_or(self.distribution)
    }
}

fn parse_version_table(policy: &str) -> Vec<VersionEntry<'_>> {
    let mut entries = Vec::new();
    let mut current_version = None;
    for line in policy
        .lines()
        .skip_while(|line| line.trim() != "Version table:")
    {
        match Vec::from_iter(line.split_whitespace().filter(|word| *word != "***"))[..] {
            [version, priority] if !priority.starts_with('/') => {
                current_version = priority.parse().ok().map(|priority| (version, priority));
            }
            [index_priority, uri, ref location @ .., "Packages"] if !uri.starts_with("hearth:") => {
                entries.extend(current_version.map(|(version, priority)| VersionEntry {
                    version,
                    priority,
                    index_priority: index_priority.parse().ok(),
                    uri,
                    distribution: location.first().copied().unwrap_or_default(),
                }));
            }
            _ => {}
        }
    }
    entries
}

/// Returns the versions in `policy` to which another source would upgrade. Only those of the highest
/// priority count, and those of the same release's update suites, which `APT::Default-Release` may omit.
fn list_archive_versions<'a>(policy: &'a str, index_table: &'a str) -> Vec<&'a str> {
    let mut entries = parse_version_table(policy);
    entries.retain(|entry| entry.priority >= MIN_PRIORITY);
    let max_priority = entries.iter().map(|entry| entry.priority).max();
    let is_preferred = |entry: &VersionEntry<'_>| Some(entry.priority) == max_priority;
    let preferred_entries = entries.iter().filter(|entry| is_preferred(entry));
    let max_index_priority = preferred_entries
        .clone()
        .map(|entry| entry.index_priority)
        .max();
    let find_release =
        |entry: &VersionEntry<'a>| entry.find_codename(index_table).split(['-', '/']).next();
    let is_update = |entry: &VersionEntry<'a>| {
        (entry.distribution.contains("security") || entry.distribution.contains("updates"))
            && preferred_entries.clone().any(|other| {
                Some(other.index_priority) == max_index_priority
                    && find_release(other) == find_release(entry)
            })
    };
    entries
        .iter()
        .filter(|entry| is_preferred(entry) || is_update(entry))
        .map(|entry| entry.version)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_version_does_not_make_another_release_preferred() {
        let policy = "tool:\n  Version table:
     1+deb14u1 500\n        500 http://mirror.invalid forky-security/main amd64 Packages
     1 990\n        990 http://mirror.invalid trixie/main amd64 Packages
        500 http://mirror.invalid forky/main amd64 Packages\n";
        assert!(!list_archive_versions(policy, "").contains(&"1+deb14u1"));
    }

    #[test]
    fn update_suite_counts_only_for_the_preferred_release_under_any_alias() {
        let policy = "tool:\n  Version table:
     2+deb14u1 500\n        500 http://mirror.invalid testing-security/main amd64 Packages
     1+deb13u1 500\n        500 http://mirror.invalid trixie-security/main amd64 Packages
     1 990\n        990 http://mirror.invalid stable/main amd64 Packages\n";
        let index_table = " 990 http://mirror.invalid stable/main amd64 Packages
     release v=13,o=Debian,a=stable,n=trixie,c=main\n";
        assert_eq!(
            list_archive_versions(policy, index_table),
            ["1+deb13u1", "1"]
        );
    }

    #[test]
    fn default_release_excludes_other_suites_but_not_security_updates() {
        let policy = "tool:\n  Version table:
     2 500\n        500 http://mirror.invalid testing/main amd64 Packages
     1+deb13u1 500\n        500 http://mirror.invalid trixie-security/main amd64 Packages
     1 990\n        990 http://mirror.invalid trixie/main amd64 Packages\n";
        assert_eq!(list_archive_versions(policy, ""), ["1+deb13u1", "1"]);
    }

    #[test]
    fn only_the_archives_versions_of_normal_priority_are_updates() {
        let policy = "tool:\n  Installed: 3\n  Candidate: 4\n  Version table:
     4 500\n        500 hearth:/home staging/ Packages
 *** 3 500\n        100 /var/lib/dpkg/status
     2 100\n        100 http://mirror.invalid backports/main amd64 Packages
     1+deb13u1 990\n        990 http://mirror.invalid security/main amd64 Packages\n";
        assert_eq!(list_archive_versions(policy, ""), ["1+deb13u1"]);
    }
}
