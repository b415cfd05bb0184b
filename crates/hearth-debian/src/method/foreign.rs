//! The libraries that dpkg has installed for another architecture.
//!
//! All instances of a `Multi-Arch: same` binary must have one version, and a channel has only amd64.
//! To install the channel's file, `apt full-upgrade` would remove the other instance and its dependents.

use std::collections::HashMap;

use anyhow::bail;
use hearth_core::OutputRef;

use crate::control::Control;

/// One other architecture for each name.
#[derive(Default)]
pub(crate) struct ForeignInstances(HashMap<String, String>);

impl ForeignInstances {
    /// `control` describes an installed binary of another architecture.
    pub(crate) fn add_instance(&mut self, control: &Control) {
        if control.get_value("Multi-Arch") == "same" {
            let [name, architecture] =
                ["Package", "Architecture"].map(|key| control.get_value(key).to_owned());
            self.0.insert(name, architecture);
        }
    }

    /// Fails if `binary` cannot be installed without removing another architecture's instance.
    pub(crate) fn check_installable(&self, binary: &OutputRef) -> anyhow::Result<()> {
        let name = binary.output.as_str();
        if let Some(architecture) = self.0.get(name) {
            bail!("{binary} would remove {name}:{architecture}, which must have the same version");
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
                .check_installable(&"source:lib".parse().unwrap());
            assert_eq!(result.is_ok(), is_installable, "{architecture} {state}");
        }
    }
}
