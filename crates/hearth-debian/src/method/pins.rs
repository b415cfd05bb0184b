//! Asks apt which of the versions that the channel is about to offer its preferences exclude.
//!
//! apt's lists do not have those versions yet, so a temporary index takes the place of the channel's.

use std::collections::{BTreeSet, HashMap};

use super::archive_update::{
    create_apt_command, create_temporary_directory, run_without_channels, split_policies,
};
use crate::ARCHITECTURE;

/// The priority of dpkg's status file.
const INSTALLED_PRIORITY: i32 = 100;

/// Returns the names among `offers`, a list of `NAME=VERSION`, that a pin keeps from that version.
pub(super) fn list_excluded_names(offers: &str) -> anyhow::Result<BTreeSet<String>> {
    let versions: HashMap<_, _> = offers
        .split_whitespace()
        .filter_map(|offer| offer.split_once('='))
        .collect();
    let stanzas = versions.iter().map(|(name, version)| {
        format!("Package: {name}\nVersion: {version}\nArchitecture: {ARCHITECTURE}\n\n")
    });
    let directory = create_temporary_directory()?;
    let path = directory.path().join("Packages");
    fs_err::write(&path, String::from_iter(stanzas))?;
    let policies = run_without_channels(
        create_apt_command("apt-cache")
            .arg("--with-source")
            .arg(path),
        ["policy", "--"].into_iter().chain(versions.keys().copied()),
    )?;
    Ok(split_policies(&policies)
        .into_iter()
        .filter_map(|(name, policy)| is_excluded(&policy, versions.get(&*name)?).then_some(name))
        .collect())
}

/// The priority of a whole suite does not count, because `policy` lacks that of the channel.
fn is_excluded(policy: &str, offered_version: &str) -> bool {
    let rows = Vec::from_iter(policy.lines().map(|line| {
        let is_index = line.starts_with("      ");
        (is_index, Vec::from_iter(line.split_whitespace()))
    }));
    let mut offered_priority = None;
    let mut min_priority = Some(0);
    for rows in rows.chunk_by(|_, (is_index, _)| *is_index) {
        match rows[0].1[..] {
            ["***", _, priority] => {
                let index_priority = rows[1..]
                    .iter()
                    .filter_map(|(_, words)| words.first()?.parse().ok())
                    .max();
                min_priority = priority
                    .parse()
                    .ok()
                    .filter(|priority| Some(*priority) != index_priority)
                    .or(Some(INSTALLED_PRIORITY));
            }
            [version, priority] if version == offered_version => {
                offered_priority = offered_priority.max(priority.parse().ok());
            }
            _ => {}
        }
    }
    offered_priority.is_some() && offered_priority < min_priority.max(Some(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pin_of_the_binary_excludes_an_offered_version() {
        // The priorities of the offered version, and of the installed one and its suite.
        for (offered_priority, installed_priorities, expected) in [
            (500, None, false),
            (1, None, false),
            (-1, None, true),
            (500, Some((500, 500)), false),
            (500, Some((990, 990)), false),
            (500, Some((1001, 1001)), false),
            (500, Some((1001, 500)), true),
            (1001, Some((1001, 500)), false),
            (-1, Some((500, 500)), true),
            (-1, Some((-1, 500)), true),
        ] {
            let mut policy = format!(
                "tool:\n  Version table:\n     2 {offered_priority}\n        500 /tmp/Packages\n"
            );
            if let Some((priority, index_priority)) = installed_priorities {
                policy += &format!(
                    " *** 1 {priority}
       {index_priority:4} http://mirror.invalid trixie/main amd64 Packages
        100 /var/lib/dpkg/status\n"
                );
            }
            assert_eq!(is_excluded(&policy, "2"), expected, "{policy}");
        }
    }
}
