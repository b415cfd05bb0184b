//! The maintainer's settings for single sources, `overrides.toml`. No import changes that file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_core::MAX_CPU_COUNT;
use hearth_io::WithHint;
use hearth_io::toml_file::TomlFile;
use serde::{Deserialize, Serialize};

use crate::archive::compute_sha256;
use crate::buildinfo::BuildInfo;
use crate::index::{Alternatives, Index, parse_relations};
use crate::recipe::{
    compute_short_digest, find_value, get_source_name, list_references, quote_text,
};
use crate::test_suite::remove_test_suite;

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
    pub extra_relations: Vec<Alternatives>,
    /// The words of `DEB_BUILD_OPTIONS` besides `parallel`.
    pub build_options: Option<Vec<String>>,
    /// Whether a separate action runs the test suite. The default is to do so if the source has a patch.
    check: Option<bool>,
    /// The path of a `.buildinfo` file, relative to the collection.
    buildinfo: Option<PathBuf>,
    #[serde(skip_deserializing)]
    pub recorded_build: Option<BuildInfo>,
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
    /// `directory` is that of the collection.
    fn parse_fields(&mut self, directory: &Path) -> anyhow::Result<()> {
        if let Some(path) = &self.buildinfo {
            ensure!(
                self.extra_dependencies.is_empty() && self.build_options.is_none(),
                "buildinfo sets the root and the build options, so the table can set neither"
            );
            let text = fs_err::read_to_string(directory.join(path))?;
            let build =
                BuildInfo::parse(&text).with_context(|| format!("cannot use {}", path.display()));
            self.recorded_build = Some(build?);
            // The build may make only some of the source's binaries.
            self.use_archive = true;
        }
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

    fn to_build_fields(&self) -> serde_json::Value {
        let mut fields = serde_json::to_value(self).expect("every key is a string");
        fields["check"].take();
        fields
    }

    /// Returns a text that differs exactly if a setting of the source's own build does.
    pub(crate) fn format_fields(&self) -> String {
        self.to_build_fields().to_string()
    }

    /// Returns a digest of the settings that only a new recipe can apply, unless all are the defaults.
    fn compute_recipe_digest(&self) -> Option<String> {
        let format_fields = |overrides: &Self| {
            let mut fields = overrides.to_build_fields();
            fields["use_archive"].take();
            fields.to_string()
        };
        let text = format_fields(self);
        (text != format_fields(&Self::default())).then(|| compute_short_digest(&text))
    }

    /// Whether the generated file `text` has these settings, as far as it shows them. Its root has `base` too.
    pub(crate) fn matches_recipe(&self, text: &str, index: &Index, base: &BTreeSet<usize>) -> bool {
        let text = remove_test_suite(text);
        let fields: [(&str, Option<toml::Value>); 4] = [
            ("resources", self.resources.clone().map(Into::into)),
            ("seal.cpu_count", self.cpu_count.map(Into::into)),
            (
                "profile",
                (self.profile == Profile::Isolated).then(|| "isolated".into()),
            ),
            (
                "arguments.build_options",
                self.build_options
                    .as_ref()
                    .map(|words| quote_text(words.join(" "))),
            ),
        ];
        let has_field = |(key, value): &(&str, Option<toml::Value>)| {
            let value = value.as_ref().map(ToString::to_string);
            find_value(text, key) == value.as_deref().map(|value| value.trim_matches('"'))
        };
        let is_in_root = |binary: &usize| {
            let mut names = list_references(text).filter_map(|input| input.rsplit(':').next());
            base.contains(binary)
                || names.any(|name| get_source_name(name) == index.binaries[*binary].name)
        };
        let has_dependency = |relations: &Alternatives| {
            let candidates = index.list_candidates(relations);
            candidates.is_empty() || candidates.iter().any(is_in_root)
        };
        fields.iter().all(has_field)
            && self.extra_relations.iter().all(has_dependency)
            && self.buildinfo.is_some()
                == find_value(text, "arguments.buildinfo_variables").is_some()
    }

    /// Returns the build options of the test suite's package, if the source needs one.
    pub(crate) fn format_check_options(&self, is_patched: bool) -> Option<String> {
        let is_check_option = |option: &&str| *option != "nocheck";
        let options = self.build_options.iter().flatten().map(String::as_str);
        let is_checked_by_build = match &self.recorded_build {
            Some(build) => !build.variables.concat().contains("nocheck"),
            None => {
                self.build_options.is_some()
                    && options.clone().all(|option| is_check_option(&option))
            }
        };
        self.check
            .unwrap_or(is_patched && !is_checked_by_build)
            .then(|| Vec::from_iter(options.filter(is_check_option)).join(" "))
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
                .parse_fields(directory)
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

    /// Returns the name and the version of each binary in the root of a `.buildinfo`.
    pub(crate) fn list_recorded_binaries(&self) -> impl Iterator<Item = (&str, &str)> {
        let builds = self
            .sources
            .values()
            .flat_map(|source| &source.recorded_build);
        let binaries = builds.flat_map(|build| &build.installed_versions);
        binaries.map(|(name, version)| (&**name, &**version))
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

    /// Returns a digest for each source with a setting that only a new recipe can apply.
    pub(crate) fn compute_recipe_digests(&self) -> BTreeMap<String, String> {
        let sources = self.sources.iter();
        sources
            .filter_map(|(name, source)| Some((name.clone(), source.compute_recipe_digest()?)))
            .collect()
    }

    /// Returns `None` if no source has a table. Comments and layout do not change the digest.
    pub(crate) fn compute_digest(&self) -> Option<String> {
        let text = serde_json::to_string(&self.sources).expect("every key is a string");
        (!self.sources.is_empty()).then(|| compute_sha256(text.as_bytes()))
    }
}
