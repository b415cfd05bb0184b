//! Scans apt's lists of the archive's binaries, to find the few that need a query of apt's policy.
//!
//! Each run of `apt-cache` rebuilds apt's cache, which takes over ten times as long as this scan.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use hearth_io::fs::ignore_not_found;

use super::privileges::run_program;
use crate::control::Control;
use crate::index::split_stanzas;
use crate::version::is_lower;

/// It decompresses every format in which apt stores a list.
const APT_HELPER_PATH: &str = "/usr/lib/apt/apt-helper";
const BOUNDED_KEYS: [&str; 3] = ["Replaces", "Breaks", "Conflicts"];

/// A summary of all suites and architectures in apt's sources, without the channels.
#[derive(Default)]
pub(super) struct ArchiveListing {
    versions: HashMap<String, Vec<String>>,
    /// The name, the version and [`BOUNDED_KEYS`] of each binary with a bound that a revision may exceed.
    pub bounded_relations: Vec<Control>,
}

impl ArchiveListing {
    /// `summary` is the result of [`summarize_lists`].
    pub(super) fn parse(summary: &str) -> Self {
        let mut listing = Self::default();
        for control in split_stanzas(summary).filter_map(|text| Control::parse(text).ok()) {
            let [name, version] =
                ["Package", "Version"].map(|key| control.get_value(key).to_owned());
            listing.versions.entry(name).or_default().push(version);
            if control.get_value("Replaces").contains('=')
                || control.list_bounded_names().next().is_some()
            {
                listing.bounded_relations.push(control);
            }
        }
        listing
    }

    pub(super) fn list_versions(&self, name: &str) -> &[String] {
        self.versions.get(name).map_or(&[], Vec::as_slice)
    }

    /// Whether no suite has the base version of `installed`, and one has a lower version.
    pub(super) fn is_above_archive(&self, installed: &Control) -> bool {
        let base_version = installed.get_base_version();
        let versions = self.list_versions(installed.get_value("Package"));
        versions.iter().all(|version| version != base_version)
            && versions
                .iter()
                .any(|version| is_lower(version, base_version))
    }
}

/// Returns the stanzas of apt's lists, with only the fields that [`ArchiveListing`] needs.
pub(super) fn summarize_lists() -> anyhow::Result<String> {
    let mut summary = String::new();
    for path in list_index_paths()? {
        match run_program(Command::new(APT_HELPER_PATH).arg("cat-file").arg(&path)) {
            Ok(text) => append_summary(&mut summary, &text),
            // The running update has removed it.
            Err(_) if !path.try_exists()? => {}
            Err(error) => return Err(error),
        }
    }
    Ok(summary)
}

fn append_summary(summary: &mut String, stanzas: &str) {
    let mut is_selected = false;
    for line in stanzas.lines() {
        if !line.starts_with([' ', '\t']) {
            let key = line.split_once(':').map_or(line, |(key, _)| key);
            is_selected = ["", "Package", "Version"]
                .iter()
                .chain(&BOUNDED_KEYS)
                .any(|selected_key| key.eq_ignore_ascii_case(selected_key));
        }
        if is_selected {
            summary.extend([line, "\n"]);
        }
    }
    summary.push('\n');
}

/// Returns the lists that apt has downloaded. A compressed one has an extension that apt does not print.
fn list_index_paths() -> anyhow::Result<Vec<PathBuf>> {
    let targets = run_program(Command::new("apt-get").args([
        "indextargets",
        "--no-release-info",
        "--format=$(URI)\t$(FILENAME)",
        "Created-By: Packages",
    ]))?;
    let target_paths = Vec::from_iter(
        targets
            .lines()
            .filter(|line| !line.starts_with("hearth:"))
            .filter_map(|line| Some(Path::new(line.split_once('\t')?.1))),
    );
    let Some(directory) = target_paths.first().and_then(|path| path.parent()) else {
        return Ok(Vec::new());
    };
    let mut paths = Vec::new();
    for entry in ignore_not_found(fs_err::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let path = entry?.path();
        let is_compressed_list = target_paths.contains(&&*path.with_extension(""))
            && path
                .extension()
                .is_some_and(|extension| extension != "diff_Index");
        if is_compressed_list || target_paths.contains(&&*path) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_has_every_version_and_only_the_bounded_relations() {
        let mut summary = String::new();
        append_summary(
            &mut summary,
            "Package: tool\nDescription: text\n Version: 9\nVersion: 1\nBreaks: a (<< 1)",
        );
        append_summary(
            &mut summary,
            "Package: tool\nVersion: 2\nBreaks: a,\n b (>> 2)\n\n",
        );
        let listing = ArchiveListing::parse(&summary);
        assert_eq!(listing.list_versions("tool"), ["1", "2"]);
        let [control] = &listing.bounded_relations[..] else {
            panic!("expected one stanza in {summary}");
        };
        assert_eq!(Vec::from_iter(control.list_bounded_names()), ["b"]);
    }
}
