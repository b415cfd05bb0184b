//! The text of the recipe files.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use anyhow::ensure;
use hearth_core::MAX_PACKAGE_BYTES;

use crate::index::{ArchiveFile, Binary, Index, Source};
use crate::patch::{PATCH_MARKER, Patch};
use crate::plan::Plan;
use crate::resolve::Resolver;
use crate::version_order::Version;

static BASE_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/base.sh")));
static BUILD_SCRIPT: LazyLock<String> = LazyLock::new(|| {
    remove_comments(concat!(
        include_str!("scripts/patch.sh"),
        include_str!("scripts/build.sh")
    ))
});
static INSTALL_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/install.sh")));
/// Where the base layer leaves [`INSTALL_SCRIPT`] for the next one.
const INSTALL_SCRIPT_PATH: &str = "/var/install-packages";
/// Debian's names have no `_`, so generated names cannot collide with a source's.
pub(crate) const PINNED_SUFFIX: &str = "_archive";
pub(crate) const BOOTSTRAP_NAME: &str = "debian_bootstrap";
/// A bound on the encoded size of the metadata and the other small fields.
const FIXED_RECIPE_BYTES: usize = 4096;

/// Comments would count against each recipe's size limit.
fn remove_comments(script: &str) -> String {
    script
        .split_inclusive('\n')
        .filter(|line| !line.trim_start().starts_with('#'))
        .collect()
}

/// Fails if the recipe may exceed the format's limit, which would make the whole collection invalid.
pub(crate) fn check_size(
    index: &Index,
    source: &Source,
    base: &BTreeSet<usize>,
    root: &BTreeSet<usize>,
) -> anyhow::Result<()> {
    let inputs = base
        .iter()
        .chain(root)
        .map(|binary| &index.binaries[*binary]);
    let byte_count = FIXED_RECIPE_BYTES
        + BASE_SCRIPT.len()
        + BUILD_SCRIPT.len()
        + INSTALL_SCRIPT.len()
        + inputs
            .map(|each| 7 + each.name.len() + each.source_name.len().max(PINNED_SUFFIX.len()))
            .chain(
                source
                    .binaries
                    .iter()
                    .map(|each| 9 + 3 * index.binaries[*each].name.len()),
            )
            .chain(
                source
                    .files
                    .iter()
                    .map(|file| 89 + get_file_name(file).len()),
            )
            .sum::<usize>();
    ensure!(
        byte_count <= MAX_PACKAGE_BYTES,
        "its recipe with {} inputs needs up to {byte_count} bytes, and the limit is {MAX_PACKAGE_BYTES}",
        base.len() + root.len()
    );
    Ok(())
}

fn get_file_name(file: &ArchiveFile) -> &str {
    file.url.rsplit('/').next().unwrap_or_default()
}

fn quote_text(text: impl ToString) -> toml::Value {
    toml::Value::String(text.to_string())
}

pub(crate) struct Formatter<'a> {
    pub resolver: &'a Resolver<'a>,
    pub plan: &'a Plan,
}

impl Formatter<'_> {
    fn get_binary(&self, binary: usize) -> &Binary {
        &self.resolver.index.binaries[binary]
    }

    fn format_names<'a>(&self, binaries: impl IntoIterator<Item = &'a usize>) -> String {
        Vec::from_iter(
            binaries
                .into_iter()
                .map(|each| self.get_binary(*each).name.as_str()),
        )
        .join(" ")
    }

    fn format_download(&self, file: &ArchiveFile) -> String {
        let url = quote_text(&file.url);
        format!("{{ url = {url}, sha256 = {} }}", quote_text(&file.sha256))
    }

    fn format_inputs(&self, inputs: impl Iterator<Item = (usize, Option<usize>)>) -> String {
        let format_input = |(binary, source): (usize, Option<usize>)| {
            let name = &self.get_binary(binary).name;
            match source {
                Some(source) => format!(
                    "  \"{}:{name}\",\n",
                    self.resolver.index.sources[source].name
                ),
                None => format!("  \"{name}{PINNED_SUFFIX}\",\n"),
            }
        };
        format!(
            "dependencies = [\n{}]\n",
            String::from_iter(inputs.map(format_input))
        )
    }

    fn format_install_command(&self, layer: &BTreeSet<usize>) -> String {
        let stages = self.resolver.list_early_stages(layer);
        let arguments = stages
            .iter()
            .map(|stage| format!(" '{}'", self.format_names(stage)));
        format!(
            "sh -eu {INSTALL_SCRIPT_PATH}{}",
            String::from_iter(arguments)
        )
    }

    /// Formats what all sources share. `bootstrap_path` is relative to this file.
    pub(crate) fn format_template(&self, bootstrap_path: &str) -> String {
        let Plan {
            essential, base, ..
        } = self.plan;
        let base_script = format!(
            "essential='{}'\n{}cat >{INSTALL_SCRIPT_PATH} <<'END'\n{}END\ninstalled=$essential {}\n",
            self.format_names(essential),
            *BASE_SCRIPT,
            *INSTALL_SCRIPT,
            self.format_install_command(&(base - essential)),
        );
        format!(
            "[[package]]\nname = \"{BOOTSTRAP_NAME}\"\n\
             description = \"dpkg and a shell, unpacked from the archive's binaries\"\n\
             import.path = {}\n\n\
             [template.debian]\nroot = \"{BOOTSTRAP_NAME}\"\n\
             parameters = {{ binaries = \"\", build_types = \"\", directory = \"\", files = \"\", rebuild_version = \"\" }}\n\
             script = {}\n\n\
             [[template.debian.root_layers]]\nscript = {}\n{}",
            quote_text(bootstrap_path),
            quote_text(&*BUILD_SCRIPT),
            quote_text(base_script),
            self.format_inputs(base.iter().map(|binary| (*binary, None))),
        )
    }

    pub(crate) fn format_binary(&self, binary: usize) -> String {
        let Binary {
            name,
            version,
            file,
            ..
        } = self.get_binary(binary);
        format!(
            "[[package]]\nname = \"{name}{PINNED_SUFFIX}\"\nversion = {}\n\
             description = \"The archive's binary of {name}\"\nimport = {}\n",
            quote_text(version),
            self.format_download(file),
        )
    }

    pub(crate) fn format_source(&self, source: usize, epoch: u64, patch: Option<&Patch>) -> String {
        let layers = &self.plan.layers[&source];
        let source = &self.resolver.index.sources[source];
        let binaries = Vec::from_iter(
            source
                .binaries
                .iter()
                .map(|binary| self.get_binary(*binary)),
        );
        let rebuild = find_rebuild(&binaries);
        let archive_version = match rebuild {
            Some((number, _)) => format!("{}+b{number}", source.version),
            None => source.version.to_string(),
        };
        // An entry that is for another version of the source, or not an upgrade, is left out.
        let has_own_version = patch.is_some_and(|patch| {
            patch
                .old_version
                .as_ref()
                .is_none_or(|version| *version == source.version)
                && patch.new_version > archive_version.parse().ok()
        });
        let rebuild = rebuild.filter(|_| !has_own_version);
        let version = archive_version.clone() + patch.map_or("", |patch| &patch.version_suffix);
        let main_binary = binaries
            .iter()
            .find(|each| each.name == source.name)
            .unwrap_or(&binaries[0]);
        let mut text = format!(
            "[[package]]\nname = \"{}\"\nversion = {}\ndescription = {}\nhomepage = {}\n",
            source.name,
            quote_text(&version),
            quote_text(&main_binary.description),
            quote_text(&source.homepage),
        );
        text.extend(
            binaries
                .iter()
                .map(|each| format!("outputs.\"{0}\" = [\"{0}\"]\n", each.name)),
        );

        let get_build_type = |binary: &&Binary| {
            if binary.is_architecture_independent {
                "all"
            } else {
                "any"
            }
        };
        let build_types = Vec::from_iter(BTreeSet::from_iter(binaries.iter().map(get_build_type)));
        text += &format!(
            "\n[package.command]\ntemplate = \"debian\"\nseal.epoch = {epoch}\n\
             arguments.binaries = \"{}\"\narguments.build_types = \"{}\"\n\
             arguments.directory = {}\narguments.files = {}\n",
            self.format_names(&source.binaries),
            // A binary-only rebuild leaves the version of `all` unchanged, so that is a separate build.
            build_types.join(if rebuild.is_some() { " " } else { "," }),
            quote_text(format!(
                "{}-{}",
                source.name, source.version.parts.upstream_version
            )),
            quote_text(Vec::from_iter(source.files.iter().map(get_file_name)).join(" ")),
        );
        if let Some((_, binary)) = rebuild {
            text += &format!(
                "arguments.rebuild_version = {}\n",
                quote_text(&archive_version)
            );
            text += &format!(
                "sources.changelog = {}\n",
                self.format_download(&binary.file)
            );
        }
        for (position, file) in source.files.iter().enumerate() {
            text += &format!("sources.file{position} = {}\n", self.format_download(file));
        }
        if patch.is_some() {
            let name = if has_own_version {
                "patch"
            } else {
                "versionless_patch"
            };
            text += &format!(
                "sources.{name}.path = \"../../patches/{}.patch\"\n",
                source.name
            );
        }
        for layer in layers {
            text += &format!(
                "\n[[package.command.root_layers]]\nscript = \"{}\"\n{}",
                self.format_install_command(&layer.keys().copied().collect()),
                self.format_inputs(layer.iter().map(|(binary, source)| (*binary, *source))),
            );
        }
        text
    }
}

/// Returns the lines of the generated file `text` that its action depends on, each split at its URL.
pub(crate) fn list_recipe_fields(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.lines()
        .filter(|line| !line.starts_with("description = ") && !line.starts_with("homepage = "))
        .map(|line| {
            match (
                line.split_once(" = { url = "),
                line.rsplit_once(", sha256 = "),
            ) {
                (Some((key, _)), Some((_, digest))) => (key, digest),
                _ => (line, ""),
            }
        })
}

/// Returns the unquoted value of `key` in the generated file `text`.
pub(crate) fn find_value<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    text.lines().find_map(|line| {
        Some(
            line.strip_prefix(key)?
                .strip_prefix(" = ")?
                .trim_matches('"'),
        )
    })
}

/// Returns the archive's version from which the file `text` was generated.
pub(crate) fn parse_archive_version(text: &str) -> Option<Version> {
    let version = find_value(text, "version")?;
    let marker = version
        .rsplit_once(PATCH_MARKER)
        .filter(|_| text.contains("patch.path = "));
    marker.map_or(version, |(version, _)| version).parse().ok()
}

/// Returns the number of a binary-only rebuild (`+bN`), and a binary that should have its changelog
/// entry. One that depends on a sibling may have only a symlink to that one's documentation.
fn find_rebuild<'a>(binaries: &[&'a Binary]) -> Option<(u32, &'a Binary)> {
    let rank_binary = |binary: &Binary| {
        let relations = binary.depends.iter().flatten();
        let siblings = relations
            .filter_map(|relation| binaries.iter().find(|each| each.name == relation.name));
        (
            siblings.map(|each| !each.is_architecture_independent).max(),
            binary.file.size,
        )
    };
    binaries
        .iter()
        .filter(|each| !each.is_architecture_independent && each.version != each.source_version)
        .filter_map(|each| {
            Some((
                each.version.to_string().rsplit_once("+b")?.1.parse().ok()?,
                *each,
            ))
        })
        .min_by_key(|(_, binary)| rank_binary(binary))
}
