//! Offers an installed library again after the channel has dropped its source.
//!
//! The archive's rebuild for another architecture needs a higher version, and dpkg requires the same one
//! for amd64. With the archive's amd64 file, the machine would lose its patch without a security update.

use std::collections::BTreeSet;

use hearth_core::OutputRef;

use crate::channel::Binary;
use crate::installed::InstalledBinaries;
use crate::release::ReleaseReader;
use crate::version::ChannelHistory;

/// Returns a revision of each installed build that hides such a rebuild and may still be installed.
/// `binaries` are those of the latest release.
pub(crate) async fn fetch_dropped_builds(
    reader: &ReleaseReader<'_>,
    binaries: &[Binary],
    installed: &InstalledBinaries,
    history: &mut ChannelHistory,
) -> anyhow::Result<Vec<Binary>> {
    let current_names = BTreeSet::from_iter(binaries.iter().map(|binary| &binary.output.output));
    let mut dropped_binaries = Vec::new();
    for (package, histories) in history {
        for (name, history) in histories {
            let Some(control) = installed.controls.get(name.as_str()) else {
                continue;
            };
            let version = control.get_value("Version");
            let instances = &installed.foreign_instances;
            if current_names.contains(name) || !instances.has_hidden_rebuild(name.as_str(), version)
            {
                continue;
            }
            let Some(mut build) = history.record_installed_version(version).cloned() else {
                continue;
            };
            let Some(offer) = build.offer.as_ref().filter(|offer| {
                instances
                    .list_archive_stanzas(name.as_str(), offer.get_source_version())
                    .is_ok()
            }) else {
                continue;
            };
            let reader = ReleaseReader {
                sequence: offer.sequence,
                platform: reader.platform.clone(),
                ..*reader
            };
            let packages = reader
                .fetch_existing_packages(std::slice::from_ref(package))
                .await?;
            if reader.fetch_states(packages).await?.iter().any(|state| {
                state
                    .find_offerable_blob(name, reader.head)
                    .is_ok_and(|blob| blob.id == build.blob_id)
            }) {
                build.sequence = reader.sequence;
                history.raise_build(&mut build, version);
                dropped_binaries.push(Binary {
                    output: OutputRef {
                        package: package.clone(),
                        output: name.clone(),
                    },
                    refusal: None,
                    build: Some(build),
                });
            }
        }
    }
    Ok(dropped_binaries)
}
