//! The libraries that dpkg has installed for another architecture.
//!
//! All instances of a `Multi-Arch: same` binary must have one version, and a channel has only amd64.
//! To install the channel's file, `apt full-upgrade` would remove the other instance and its dependents.

use std::collections::HashMap;

use anyhow::bail;
use hearth_core::OutputRef;
use hearth_io::fs::ignore_not_found;

use super::message::Message;
use crate::ARCHITECTURE;
use crate::index::{Stanza, split_stanzas};

/// One other architecture for each name.
#[derive(Default)]
pub(super) struct ForeignInstances(HashMap<String, String>);

impl ForeignInstances {
    /// Reads the status file of dpkg that apt's `configuration` names.
    pub(super) fn read(configuration: &Message) -> anyhow::Result<Self> {
        let path = configuration.get_path_option(&["Dir", "Dir::State", "Dir::State::status"]);
        let bytes = match path.is_dir() {
            true => None,
            false => ignore_not_found(fs_err::read(path))?,
        };
        Ok(Self::parse(&String::from_utf8_lossy(
            &bytes.unwrap_or_default(),
        )))
    }

    fn parse(status: &str) -> Self {
        let find_instance = |text: &str| {
            let stanza = Stanza::parse(text).ok()?;
            let architecture = stanza.find_field("Architecture")?;
            let state = stanza.find_field("Status")?.rsplit(' ').next()?;
            let name = stanza.find_field("Package")?;
            (stanza.find_field("Multi-Arch") == Some("same")
                && architecture != ARCHITECTURE
                && !["config-files", "not-installed"].contains(&state))
            .then(|| (name.to_owned(), architecture.to_owned()))
        };
        Self(split_stanzas(status).filter_map(find_instance).collect())
    }

    /// Fails if `binary` cannot be installed without removing another architecture's instance.
    pub(super) fn check_installable(&self, binary: &OutputRef) -> anyhow::Result<()> {
        let name = binary.output.as_str();
        if let Some(architecture) = self.0.get(name) {
            bail!("{binary} would remove {name}:{architecture}, which must have the same version");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_installed_multi_arch_instance_of_another_architecture_conflicts() {
        for (architecture, multi_arch, state, is_installable) in [
            ("i386", "same", "installed", false),
            ("i386", "same", "unpacked", false),
            ("i386", "same", "config-files", true),
            ("i386", "foreign", "installed", true),
            ("amd64", "same", "installed", true),
        ] {
            let instances = ForeignInstances::parse(&format!(
                "Package: other\n\nPackage: lib\nStatus: install ok {state}\nArchitecture: {architecture}\n\
                 Multi-Arch: {multi_arch}\nConffiles:\n /etc/lib 0\n\n"
            ));
            let result = instances.check_installable(&"source:lib".parse().unwrap());
            assert_eq!(result.is_ok(), is_installable, "{architecture} {state}");
        }
    }
}
