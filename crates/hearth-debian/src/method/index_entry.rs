//! The stanzas of one file in a channel's index.

use hearth_core::ChannelName;

use crate::control::Control;
use crate::deb::compute_revised_size;
use crate::version::VersionLabel;

pub(super) struct IndexEntry<'a> {
    /// As it was built.
    pub control: Control,
    /// The file's name, without the label and the extension.
    pub stem: String,
    pub label: VersionLabel,
    /// See [`crate::version::format_alias`].
    pub alias: Option<String>,
    /// The archive's stanzas of the binary's other installed architectures.
    pub instances: Vec<&'a Control>,
}

impl IndexEntry<'_> {
    pub(super) fn get_base_version(&self) -> &str {
        self.label
            .provided_versions
            .last()
            .map_or(self.control.get_value("Version"), String::as_str)
    }

    /// Returns the version that apt compares.
    pub(super) fn get_listed_version(&self) -> &str {
        self.alias.as_deref().unwrap_or(&self.label.version)
    }

    /// Returns the control fields that dpkg gets: for amd64, and then for each of `instances`.
    pub(super) fn list_controls(&self) -> Vec<Control> {
        let mut controls = vec![self.control.clone().apply_label(&self.label)];
        for &instance in &self.instances {
            let mut instance = instance.clone();
            instance.adopt_versions(&controls[0]);
            controls.push(instance);
        }
        controls
    }

    pub(super) fn format_stanzas(&self, channel: &ChannelName) -> anyhow::Result<String> {
        let native_name = format!("{}={}.deb", self.stem, self.label);
        let native_size = compute_revised_size(self.control.get_value("Size").parse()?);
        let mut files = vec![(native_name.clone(), native_size)];
        for instance in &self.instances {
            let [name, architecture, version, size] =
                ["Package", "Architecture", "Version", "Size"].map(|key| instance.get_value(key));
            files.push((
                format!("foreign_{name}:{architecture}_{version}_{native_name}"),
                compute_revised_size(size.parse::<u64>()? + native_size),
            ));
        }
        let mut text = String::new();
        for (mut control, (file_name, size)) in self.list_controls().into_iter().zip(files) {
            if let Some(alias) = &self.alias {
                control.apply_alias(alias);
            }
            control.set_value("Size", size.to_string());
            text += &format!("{control}Filename: {channel}/{file_name}\n\n");
        }
        Ok(text)
    }
}
