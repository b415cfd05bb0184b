//! Offers an installed library again after the channel has dropped its source.
//!
//! The archive's rebuild for another architecture needs a higher version, and dpkg requires the same one
//! for amd64. With the archive's amd64 file, the machine would lose its patch without a security update.

use std::collections::BTreeSet;

use hearth_core::OutputRef;

use crate::build_history::ChannelHistory;
use crate::channel::{Binary, offer_build};
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::release::ReleaseReader;

/// Returns a revision of each installed build that has such a rebuild and may still be installed.
/// `binaries` are those of the latest release.
pub(crate) async fn fetch_dropped_builds(
    reader: &ReleaseReader<'_>,
    binaries: &[Binary],
    installed: &InstalledBinaries,
    history: &mut ChannelHistory,
) -> anyhow::Result<Vec<Binary>> {
    let current_names = BTreeSet::from_iter(binaries.iter().map(|binary| &binary.output.output));
    let instances = &installed.foreign_instances;
    let mut dropped_binaries = Vec::new();
    for (package, histories) in history {
        for (name, history) in histories {
            if current_names.contains(name) || !instances.has_pending_rebuild(name.as_str()) {
                continue;
            }
            let control = &installed.controls[name.as_str()];
            let version = control.get_value("Version");
            let Some(build) = history.record_installed_version(version).cloned() else {
                continue;
            };
            let Some(offer) = build.offer.as_ref().filter(|_| {
                instances
                    .list_archive_stanzas(name.as_str(), build.get_source_version())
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
            let states = reader.fetch_states(packages).await?;
            let Some(state) = states.iter().find(|state| {
                state
                    .find_offerable_blob(name, reader.head)
                    .is_ok_and(|blob| blob.id == build.blob_id)
            }) else {
                continue;
            };
            let stanza = Control::parse(&build.stanza)?;
            let base_version = state.find_base_version(&stanza);
            history.record_build(build.blob_id, build.sequence, &stanza, base_version);
            dropped_binaries.push(Binary {
                output: OutputRef {
                    package: package.clone(),
                    output: name.clone(),
                },
                refusal: None,
                build: offer_build(history, state, name, installed),
            });
        }
    }
    Ok(dropped_binaries)
}
