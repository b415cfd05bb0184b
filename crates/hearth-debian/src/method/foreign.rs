//! The libraries that dpkg has installed for another architecture.
//!
//! All instances of a `Multi-Arch: same` binary must have one version, and a channel has only amd64.
//! So the archive's file of the other instance is offered under the same version. Without it,
//! `apt full-upgrade` would remove that instance and its dependents.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::bail;
use hearth_core::OutputRef;

use crate::control::{ARCHIVE_VERSION_KEY, Control};
use crate::version::{BinaryHistory, Build, parse_version};
use crate::version_order::Version;

/// The other architectures of each name.
#[derive(Default)]
pub(crate) struct ForeignInstances(HashMap<String, BTreeMap<String, Instance>>);

struct Instance {
    installed: Control,
    archive_stanza: Option<Control>,
    /// The archive's version of the same binary for amd64.
    native_archive_version: Option<Version>,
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
                native_archive_version: None,
            },
        );
    }

    /// Returns `NAME:ARCHITECTURE` and `NAME` of each instance.
    pub(super) fn list_names(&self) -> BTreeSet<String> {
        self.0
            .iter()
            .flat_map(|(name, instances)| {
                instances
                    .keys()
                    .map(move |each| format!("{name}:{each}"))
                    .chain([name.clone()])
            })
            .collect()
    }

    pub(super) fn set_archive_stanzas(&mut self, mut stanzas: HashMap<String, Control>) {
        for (name, instances) in &mut self.0 {
            for (architecture, instance) in instances {
                instance.archive_stanza = stanzas.remove(&format!("{name}:{architecture}"));
                instance.native_archive_version = stanzas
                    .get(name)
                    .and_then(|stanza| parse_version(stanza.get_value("Version")));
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

    /// Whether an instance of `name` is installed as `version`, which hides a later file of the
    /// archive. See [`Control::adopt_versions`].
    pub(crate) fn has_hidden_rebuild(&self, name: &str, version: &str) -> bool {
        self.0
            .get(name)
            .into_iter()
            .flat_map(BTreeMap::values)
            .any(|instance| {
                instance.archive_stanza.as_ref().is_some_and(|stanza| {
                    let installed_version = instance.installed.get_value(ARCHIVE_VERSION_KEY);
                    let archive_version = parse_version(stanza.get_value("Version"));
                    instance.installed.get_value("Version") == version
                        && !installed_version.is_empty()
                        && parse_version(installed_version) < archive_version
                        && archive_version < parse_version(version)
                })
            })
    }

    /// Returns the highest version of the archive's rebuilds that apt prefers to `build` only for another
    /// architecture. Its candidates for `name` then differ, so it upgrades no instance.
    fn find_higher_rebuild(&self, name: &str, build: &Build) -> Option<&str> {
        let source_version = build.offer.as_ref()?.get_source_version();
        let offered_version = parse_version(&build.apt_version);
        self.0
            .get(name)?
            .values()
            .filter(|instance| instance.native_archive_version < offered_version)
            .filter_map(|instance| instance.archive_stanza.as_ref())
            .filter(|stanza| stanza.get_source_version() == source_version)
            .map(|stanza| stanza.get_value("Version"))
            .max_by_key(|version| parse_version(version))
            .filter(|version| parse_version(version) > offered_version)
    }

    /// Raises the offered `build` of `name` above [`Self::find_higher_rebuild`], unless it is below the
    /// `installed` version. Otherwise it gets another revision if [`Self::has_hidden_rebuild`].
    pub(crate) fn raise_above_rebuilds(
        &self,
        name: &str,
        installed: Option<&Control>,
        build: &mut Build,
        history: &mut BinaryHistory,
    ) {
        let version = build.apt_version.clone();
        let is_native_candidate = installed.is_some_and(|control| {
            control.is_native()
                && parse_version(control.get_value("Version")) <= parse_version(&version)
        });
        if is_native_candidate && let Some(rebuild_version) = self.find_higher_rebuild(name, build)
        {
            history.raise_build(build, rebuild_version);
        } else if self.has_hidden_rebuild(name, &version) {
            history.raise_build(build, &version);
        }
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
