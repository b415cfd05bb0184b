//! What dpkg has installed on this machine.

use std::collections::HashMap;
use std::path::Path;

use hearth_io::fs::ignore_not_found;

use crate::control::Control;
use crate::index::split_stanzas;
use crate::method::ForeignInstances;

#[derive(Default)]
pub(crate) struct InstalledBinaries {
    /// The binaries of the channel's architectures, by name. A `Multi-Arch: same` library without such an
    /// instance has that of another architecture here, since it gets the channel's versions too.
    pub controls: HashMap<String, Control>,
    pub foreign_instances: ForeignInstances,
    /// The binaries of other architectures that are not `Multi-Arch: same`.
    foreign_programs: Vec<Control>,
}

impl InstalledBinaries {
    /// Reads dpkg's status file `path`.
    pub(crate) fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = if path.is_dir() {
            None
        } else {
            ignore_not_found(fs_err::read(path))?
        };
        Ok(Self::parse(&String::from_utf8_lossy(
            &bytes.unwrap_or_default(),
        )))
    }

    pub(crate) fn parse(status: &str) -> Self {
        let mut binaries = Self::default();
        for control in split_stanzas(status).filter_map(|text| Control::parse(text).ok()) {
            let state = control.get_value("Status").rsplit(' ').next();
            if matches!(state, Some("" | "config-files" | "not-installed")) {
                continue;
            }
            let name = control.get_value("Package").to_owned();
            if control.is_native() {
                binaries.controls.insert(name, control);
            } else if control.get_value("Multi-Arch") == "same" {
                binaries.foreign_instances.add_instance(&control);
                binaries.controls.entry(name).or_insert(control);
            } else {
                binaries.foreign_programs.push(control);
            }
        }
        binaries
    }

    /// Returns one instance of each installed binary.
    pub(crate) fn list_controls(&self) -> impl Iterator<Item = &Control> {
        self.controls.values().chain(&self.foreign_programs)
    }
}
