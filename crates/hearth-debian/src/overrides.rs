//! The maintainer's settings for single sources, `overrides.toml`. No import changes that file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use hearth_core::MAX_CPU_COUNT;
use hearth_io::WithHint;
use hearth_io::toml_file::TomlFile;
use serde::{Deserialize, Serialize};

use crate::archive::compute_sha256;
use crate::index::{Alternatives, parse_relations};

const FILE_NAME: &str = "overrides.toml";

#[derive(Default)]
pub(crate) struct Overrides {
    sources: BTreeMap<String, SourceOverrides>,
    defaults: SourceOverrides,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct SourceOverrides {
    /// Other sources are built with the archive's binaries of this one.
    pub use_archive: bool,
    extra_dependencies: Vec<String>,
    #[serde(skip)]
    extra_relations: Vec<Alternatives>,
    /// The words of `DEB_BUILD_OPTIONS` besides `parallel`.
    pub build_options: Option<Vec<String>>,
    pub profile: Profile,
    pub cpu_count: Option<u32>,
    /// The recipe's key of this name, which the collection's loader validates.
    pub resources: Option<toml::Table>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Profile {
    #[default]
    Sealed,
    Isolated,
}

impl SourceOverrides {
    fn parse_fields(&mut self) -> anyhow::Result<()> {
        self.extra_relations = parse_relations(self.extra_dependencies.iter().map(String::as_str))?;
        for option in self.build_options.iter().flatten() {
            ensure!(
                !option.is_empty() && option.bytes().all(|byte| byte.is_ascii_graphic()),
                "build_options has {option:?}: expected one word for each option"
            );
        }
        if let Some(cpu_count) = self.cpu_count {
            ensure!(
                (1..=MAX_CPU_COUNT).contains(&cpu_count),
                "cpu_count is {cpu_count}: expected 1 to {MAX_CPU_COUNT}"
            );
            ensure!(
                self.profile == Profile::Sealed,
                "cpu_count has no effect in the `isolated` profile"
            );
        }
        Ok(())
    }

    /// Returns a text that differs exactly if a setting does.
    pub(crate) fn format_fields(&self) -> String {
        serde_json::to_string(self).expect("every key is a string")
    }
}

impl Overrides {
    /// Reads the file in the collection `directory`, if there is one.
    pub(crate) fn read(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        if path.symlink_metadata().is_err() {
            return Ok(Self::default());
        }
        let mut sources: BTreeMap<String, SourceOverrides> = TomlFile::read(&path)?.parse()?;
        for (name, overrides) in &mut sources {
            overrides
                .parse_fields()
                .with_context(|| format!("invalid table [{name}] in {}", path.display()))?;
        }
        Ok(Self {
            sources,
            ..Self::default()
        })
    }

    pub(crate) fn get_source(&self, name: &str) -> &SourceOverrides {
        self.sources.get(name).unwrap_or(&self.defaults)
    }

    pub(crate) fn get_extra_dependencies(&self, name: &str) -> &[Alternatives] {
        &self.get_source(name).extra_relations
    }

    /// Fails for a table that would have no effect.
    pub(crate) fn check_sources(&self, is_imported: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        let names = self.sources.keys().map(String::as_str);
        let unused_names = Vec::from_iter(names.filter(|name| !is_imported(name)));
        unused_names
            .is_empty()
            .then_some(())
            .with_context(|| {
                let names = unused_names.join(", ");
                format!("{FILE_NAME} has tables for sources that are not imported: {names}")
            })
            .with_hint("name each table after a source package, and import that source")
    }

    /// Returns `None` if no source has a table. Comments and layout do not change the digest.
    pub(crate) fn compute_digest(&self) -> Option<String> {
        let text = serde_json::to_string(&self.sources).expect("every key is a string");
        (!self.sources.is_empty()).then(|| compute_sha256(text.as_bytes()))
    }
}
