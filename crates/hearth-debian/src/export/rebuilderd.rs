//! The answer to rebuilderd's `GET api/v0/pkgs/list`, as a static file.

use std::collections::BTreeMap;

use hearth_io::fs::write_durable;
use serde::Serialize;

use super::ExportOptions;
use super::pool::ExportedFile;
use crate::control::Control;
use crate::{ChannelIndex, Comparison, Verdict};

const FILE_PATH: &str = "api/v0/pkgs/list";

#[derive(Serialize)]
struct PackageStatus<'a> {
    name: String,
    version: String,
    status: &'static str,
    distro: &'static str,
    suite: &'a str,
    architecture: String,
    artifact_url: String,
    build_id: Option<u32>,
    built_at: Option<String>,
    has_diffoscope: bool,
    has_attestation: bool,
}

/// Lists each of `files`, and the archive's binary for each of `comparisons` unless its build has a patch.
/// `comparisons` is empty or has one element for each binary of `index`.
pub(super) fn write_status_list(
    options: &ExportOptions<'_>,
    files: &BTreeMap<String, ExportedFile>,
    index: &ChannelIndex,
    comparisons: &[Comparison],
) -> anyhow::Result<()> {
    let create_status = |stanza: &str, status| {
        let control = Control::parse(stanza)?;
        let [name, version, architecture, artifact_url] =
            ["Package", "Version", "Architecture", "Filename"]
                .map(|key| control.get_value(key).to_owned());
        anyhow::Ok(PackageStatus {
            name,
            version,
            status,
            distro: "debian",
            suite: options.channel.as_str(),
            architecture,
            artifact_url,
            build_id: None,
            built_at: None,
            has_diffoscope: false,
            has_attestation: false,
        })
    };
    let mut statuses = Vec::new();
    for file in files.values() {
        let status = file.waived_by.as_ref().map_or("GOOD", |_| "BAD");
        statuses.push(create_status(&file.stanza, status)?);
    }
    for (binary, comparison) in index.binaries.iter().zip(comparisons) {
        let file = files.get(binary.output.output.as_str());
        let is_waived = file.is_some_and(|file| file.waived_by.is_some());
        let status = match comparison.verdict {
            Verdict::Identical { .. } if !is_waived => "GOOD",
            Verdict::Identical { .. } | Verdict::Different { .. } => "BAD",
            Verdict::NotInArchive { .. } | Verdict::NotInstallable { .. } => continue,
        };
        if let Some(build) = binary.build.as_ref().filter(|build| !build.is_patched()) {
            statuses.push(create_status(&build.stanza, status)?);
        }
    }
    let path = options.directory.join(FILE_PATH);
    Ok(write_durable(&path, &serde_json::to_vec(&statuses)?)?)
}
