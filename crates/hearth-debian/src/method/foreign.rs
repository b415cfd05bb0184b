//! The libraries that dpkg has installed for another architecture.
//!
//! All instances of a `Multi-Arch: same` binary must have one version, and a channel has only amd64.
//! So the archive's file of the other instance is offered under the same version. Without it,
//! `apt full-upgrade` would remove that instance and its dependents.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::bail;
use hearth_core::OutputRef;

use crate::build_history::Build;
use crate::control::{ARCHIVE_VERSION_KEY, Control};
use crate::version::{is_lower, parse_version};

/// The other architectures of each name.
#[derive(Default)]
pub(crate) struct ForeignInstances(HashMap<String, BTreeMap<String, Instance>>);

struct Instance {
    installed: Control,
    archive_stanza: Option<Control>,
}

impl ForeignInstances {
    /// `control` describes an installed `Multi-Arch: same` binary of another architecture.
    pub(crate) fn add_instance(&mut self, control: &Control) {
        let [name, architecture] =
            ["Package", "Architecture"].map(|key| control.get_value(key).to_owned());
        self.0.entry(name).or_default().insert(
            architecture,
            Instance {
                installed: control.clone(),
                archive_stanza: None,
            },
        );
    }

    /// Returns `NAME:ARCHITECTURE` of each instance.
    pub(super) fn list_names(&self) -> BTreeSet<String> {
        self.0
            .iter()
            .flat_map(|(name, instances)| {
                instances
                    .keys()
                    .map(move |architecture| format!("{name}:{architecture}"))
            })
            .collect()
    }

    pub(super) fn set_archive_stanzas(&mut self, mut stanzas: HashMap<String, Control>) {
        for (name, instances) in &mut self.0 {
            for (architecture, instance) in instances {
                instance.archive_stanza = stanzas.remove(&format!("{name}:{architecture}"));
            }
        }
    }

    pub(crate) fn list_architectures(&self, name: &str) -> Vec<String> {
        Vec::from_iter(
            self.0
                .get(name)
                .into_iter()
                .flat_map(BTreeMap::keys)
                .cloned(),
        )
    }

    /// Returns the archive's stanza of each instance of `name`. It fails if one has no file of
    /// `source_version`.
    pub(crate) fn list_archive_stanzas(
        &self,
        name: &str,
        source_version: &str,
    ) -> Result<Vec<&Control>, String> {
        self.0.get(name).into_iter().flatten()
            .map(|(architecture, instance)| {
                instance.archive_stanza.as_ref().filter(|each| each.get_source_version() == source_version)
                    .ok_or_else(|| format!("would remove {name}:{architecture}, of which the archive has no build of {source_version}"))
            })
            .collect()
    }

    /// Whether the archive has a later file for an instance of `name`. See [`Control::adopt_versions`].
    pub(crate) fn has_pending_rebuild(&self, name: &str) -> bool {
        self.list_instances(name).any(
            |Instance {
                 installed,
                 archive_stanza,
             }| {
                // Earlier methods recorded the archive's version only in `Provides`.
                let installed_version = Some(installed.get_value(ARCHIVE_VERSION_KEY))
                    .filter(|version| !version.is_empty())
                    .or(installed.list_provided_versions().next())
                    .unwrap_or(installed.get_value("Version"));
                archive_stanza
                    .as_ref()
                    .is_some_and(|stanza| is_lower(installed_version, stanza.get_value("Version")))
            },
        )
    }

    /// Returns the highest version above `native_version` of the archive's builds of `source_version` for
    /// the instances of `name`. apt's candidates would then differ, so it would upgrade no instance.
    pub(crate) fn find_higher_rebuild(
        &self,
        name: &str,
        source_version: &str,
        native_version: &str,
    ) -> Option<&str> {
        self.list_instances(name)
            .filter_map(|instance| instance.archive_stanza.as_ref())
            .filter(|stanza| stanza.get_source_version() == source_version)
            .map(|stanza| stanza.get_value("Version"))
            .max_by_key(|version| parse_version(version))
            .filter(|version| is_lower(native_version, version))
    }

    fn list_instances(&self, name: &str) -> impl Iterator<Item = &Instance> {
        self.0.get(name).into_iter().flat_map(BTreeMap::values)
    }

    /// Fails if `binary` has an instance that apt was not offered together with `build`.
    pub(super) fn check_installable(
        &self,
        binary: &OutputRef,
        build: Option<&Build>,
    ) -> anyhow::Result<()> {
        let name = binary.output.as_str();
        let offer = build.and_then(|build| build.offer.as_ref());
        for architecture in self.list_architectures(name) {
            if offer.is_none_or(|offer| !offer.foreign_architectures.contains(&architecture)) {
                bail!(
                    "{binary} would remove {name}:{architecture}, which must have the same version; run `apt update`"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::installed::InstalledBinaries;

    #[test]
    fn only_an_installed_multi_arch_instance_of_another_architecture_conflicts() {
        for (architecture, multi_arch, state, is_installable) in [
            ("i386", "same", "installed", false),
            ("i386", "same", "unpacked", false),
            ("i386", "same", "config-files", true),
            ("i386", "foreign", "installed", true),
            ("amd64", "same", "installed", true),
        ] {
            let installed = InstalledBinaries::parse(&format!(
                "Package: other\n\nPackage: lib\nStatus: install ok {state}\nArchitecture: {architecture}\n\
                 Multi-Arch: {multi_arch}\nConffiles:\n /etc/lib 0\n\n"
            ));
            let result = installed
                .foreign_instances
                .check_installable(&"source:lib".parse().unwrap(), None);
            assert_eq!(result.is_ok(), is_installable, "{architecture} {state}");
        }
    }
}
