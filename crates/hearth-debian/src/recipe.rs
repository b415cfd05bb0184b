//! The text of the recipe files of sources and of pinned binaries.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{Job, Package};

use crate::archive::compute_sha256;
use crate::index::{ArchiveFile, Binary, Index, Source};
use crate::link::{Layer, Origin};
use crate::overrides::Profile;
use crate::patch::PATCH_MARKER;
use crate::plan::Plan;
use crate::recipe_size::{can_list_inputs, group_inputs};
use crate::resolve::Resolver;
use crate::template::{PATCH_SCRIPT, format_install_command, format_template};
use crate::test_suite::remove_test_suite;
use crate::version::{strip_epoch, strip_recipe_suffixes};
use crate::version_order::Version;

/// Debian's names have no `_`, so generated names cannot collide with a source's.
pub(crate) const PINNED_SUFFIX: &str = "_archive";
pub(crate) const BOOTSTRAP_NAME: &str = "debian_bootstrap";
/// The apt method offers only packages whose root is [`BOOTSTRAP_NAME`], and so no stage 1.
pub(crate) const STAGE1_BOOTSTRAP_NAME: &str = "debian_bootstrap_stage1";
pub(crate) const STAGE1_SUFFIX: &str = "_stage1";
pub(crate) const PREVIOUS_PATCH_SUFFIX: &str = "_previous";
/// Ends the name of a copy of an earlier import's package, which a retained source needs.
pub(crate) const FROZEN_SUFFIX: &str = "_frozen";
pub(crate) const PACKAGE_HEADER: &str = "[[package]]\n";
const PATCH_PATH_KEY: &str = "sources.versionless_patch.path";
/// The source with the versions that a patched build must give its binaries.
pub(crate) const VERSIONS_KEY: &str = "sources.versions";
/// The number of omitted inputs that a description names.
const MAX_OMITTED_NAME_COUNT: usize = 8;
pub(crate) const INPUT_GROUP_INFIX: &str = "_inputs";
/// The name of the template if the policy keeps no recipes.
pub(crate) const TEMPLATE_NAME: &str = "debian";
/// Starts the name of each file that the importer writes to `sources`.
pub(crate) const DATA_FILE_PREFIX: &str = "generated-";
/// The output of a package whose only purpose is its runtime dependencies.
const INPUT_GROUP_TEXT: &str = "A group of the inputs of a Debian root.\n";
/// The descriptions of a pinned binary and of a group of inputs start with these.
const PINNED_DESCRIPTION: &str = "The archive's binary of";
const INPUT_GROUP_DESCRIPTION: &str = "Inputs of";
/// dh-r omits a dependency on an R package unless `apt-cache dumpavail` lists it.
const R_HELPER_NAME: &str = "dh-r";
const R_PACKAGE_PREFIX: &str = "r-";

/// Whether a package is a pinned binary, a private build or a group of inputs, which exist only for other packages.
pub fn is_generated_input(Package { recipe, metadata }: &Package) -> bool {
    let name = recipe.name.as_str();
    if let Job::Command(job) = &recipe.job {
        return job.root.as_str() == STAGE1_BOOTSTRAP_NAME;
    }
    let description = &metadata.description;
    name == STAGE1_BOOTSTRAP_NAME
        || name.ends_with(PINNED_SUFFIX) && description.starts_with(PINNED_DESCRIPTION)
        || name.contains(INPUT_GROUP_INFIX) && description.starts_with(INPUT_GROUP_DESCRIPTION)
}

/// Returns the source from which the package `name` is generated.
pub(crate) fn get_source_name(name: &str) -> &str {
    name.split('_').next().unwrap_or(name)
}

pub(crate) fn quote_text(text: impl ToString) -> toml::Value {
    toml::Value::String(text.to_string())
}

/// Formats a list of dependencies, one on each line.
pub(crate) fn format_inputs<'a>(inputs: impl IntoIterator<Item = &'a String>) -> String {
    let lines = inputs
        .into_iter()
        .flat_map(|input| ["  \"", input, "\",\n"]);
    format!("[\n{}]", String::from_iter(lines))
}

/// Formats the source `key`, whose `path` is relative to the recipe file. Its files come from the
/// archive or were named as a patch, so they are public even if Git ignores them.
pub(crate) fn format_local_path(key: &str, path: &str) -> String {
    let path = quote_text(path);
    format!("{key}.path = {path}\n{key}.allow.ignored = [\"*\"]\n")
}

fn format_download(file: &ArchiveFile) -> String {
    let url = quote_text(&file.url);
    format!("{{ url = {url}, sha256 = {} }}", quote_text(&file.sha256))
}

pub(crate) fn compute_short_digest(text: &str) -> String {
    format!("{:.12}", compute_sha256(text.as_bytes()))
}

pub(crate) fn compute_data_file_name(text: &str) -> String {
    format!("{DATA_FILE_PREFIX}{}", compute_short_digest(text))
}

/// Returns the name in `sources` of the copy of the patch with the version suffix `suffix`.
pub(crate) fn format_patch_copy_name(suffix: &str) -> String {
    format!("{DATA_FILE_PREFIX}{}", suffix.trim_start_matches('+'))
}

fn format_patch_copy_path(suffix: &str) -> String {
    format!("../sources/{}", format_patch_copy_name(suffix))
}

/// Formats the sources that apply the patch of `source`. A comment refers to a copy of the patch,
/// which outlasts a change of the maintainer's file.
pub(crate) fn format_patch_sources(source: &str, suffix: &str, binary_versions: &str) -> String {
    let versions_path = format!("../sources/{}", compute_data_file_name(binary_versions));
    let functions_path = format!("../sources/{}", compute_data_file_name(&PATCH_SCRIPT));
    format!("# copy.path = \"{}\"\n", format_patch_copy_path(suffix))
        + &format_local_path(
            "sources.versionless_patch",
            &format!("../../patches/{source}.patch"),
        )
        + &format_local_path("sources.functions", &functions_path)
        + &format_local_path(VERSIONS_KEY, &versions_path)
}

/// Returns what a description says about `omitted_names`.
fn format_omitted_inputs(omitted_names: &BTreeSet<String>) -> String {
    let names = omitted_names.iter().take(MAX_OMITTED_NAME_COUNT);
    let names = Vec::from_iter(names.map(String::as_str)).join(", ");
    match omitted_names.len() {
        0 => String::new(),
        1..=MAX_OMITTED_NAME_COUNT => format!(" [built with a fallback for {names}]"),
        _ => format!(" [built with a fallback for {names} and others]"),
    }
}

/// Returns the stanzas that `apt-cache dumpavail` prints in the build of an R package.
fn format_available_packages(index: &Index) -> String {
    let binaries = index.binaries.iter();
    binaries
        .filter(|binary| binary.is_default && binary.name.starts_with(R_PACKAGE_PREFIX))
        .map(|binary| format!("Package: {}\nVersion: {}\n\n", binary.name, binary.version))
        .collect()
}

/// Returns a line `NAME VERSION` for each binary that has the version of `source`, with any epoch.
/// Another version may depend on the root.
pub(crate) fn format_binary_versions(index: &Index, source: &Source) -> String {
    let source_version = source.version.to_string();
    let format_line =
        |binary: &usize| format_binary_version(&index.binaries[*binary], &source_version);
    source.binaries.iter().filter_map(format_line).collect()
}

/// Returns the line of [`format_binary_versions`] for `binary`, if it has one.
pub(crate) fn format_binary_version(binary: &Binary, source_version: &str) -> Option<String> {
    let version = binary.version.to_string();
    let version = strip_recipe_suffixes(&version);
    (strip_epoch(version) == strip_epoch(source_version))
        .then(|| format!("{} {version}\n", binary.name))
}

/// Gives each download in the file `text` of `source` a URL that `index` has for it, if there is one.
pub(crate) fn update_urls(text: &str, index: &Index, source: &Source) -> String {
    let binary_files = source
        .binaries
        .iter()
        .map(|binary| &index.binaries[*binary].file);
    let files = source.files.iter().chain(binary_files);
    let update_line = |line: &str| {
        let (key, download) = line.split_once(" = { url = ")?;
        let sha256 = download.rsplit('"').nth(1)?;
        let file = files.clone().find(|file| file.sha256 == sha256)?;
        Some(format!("{key} = {}\n", format_download(file)))
    };
    text.split_inclusive('\n')
        .map(|line| update_line(line).map_or(Cow::Borrowed(line), Cow::Owned))
        .collect()
}

pub(crate) struct Formatter<'a> {
    pub resolver: &'a Resolver<'a>,
    pub plan: &'a Plan,
    /// The name of each binary's import.
    pub pinned_names: Vec<String>,
    pub template_name: String,
    /// The content of each file in `sources` that a recipe may name.
    pub data_files: BTreeMap<String, Vec<u8>>,
    available_file_name: String,
}

impl<'a> Formatter<'a> {
    pub(crate) fn new(resolver: &'a Resolver<'a>, plan: &'a Plan) -> Self {
        let keeps_recipes = plan.policy.keeps_recipes();
        let format_pinned_name = |binary: &Binary| {
            if binary.is_default && !keeps_recipes {
                format!("{}{PINNED_SUFFIX}", binary.name)
            } else {
                let digest = compute_short_digest(&binary.file.sha256);
                format!("{}_{digest}{PINNED_SUFFIX}", binary.name)
            }
        };
        let pinned_names = Vec::from_iter(resolver.index.binaries.iter().map(format_pinned_name));
        let mut template_name = TEMPLATE_NAME.to_owned();
        if keeps_recipes {
            let text = format_template(TEMPLATE_NAME, resolver, plan, &pinned_names);
            template_name = format!("{TEMPLATE_NAME}_{}", compute_short_digest(&text));
        }
        let available_text = format_available_packages(resolver.index);
        let available_file_name = compute_data_file_name(&available_text);
        let texts = [
            available_text,
            INPUT_GROUP_TEXT.to_owned(),
            PATCH_SCRIPT.clone(),
        ];
        let patch_copies = plan.patches.values().map(|patch| {
            let name = format_patch_copy_name(&patch.version_suffix);
            (name, patch.bytes.clone())
        });
        let index = resolver.index;
        let patched_sources = plan
            .patches
            .keys()
            .filter_map(|name| index.find_source(name));
        let version_texts =
            patched_sources.map(|source| format_binary_versions(index, &index.sources[source]));
        let texts = texts.into_iter().chain(version_texts);
        let data_files = texts.map(|text| (compute_data_file_name(&text), text.into_bytes()));
        Self {
            resolver,
            plan,
            pinned_names,
            template_name,
            available_file_name,
            data_files: patch_copies.chain(data_files).collect(),
        }
    }

    fn get_binary(&self, binary: usize) -> &Binary {
        &self.resolver.index.binaries[binary]
    }

    /// Returns the dependency that supplies `binary`.
    pub(crate) fn format_input(&self, binary: usize, origin: Origin) -> String {
        match origin.format_package_name(self.resolver.index) {
            Some(package_name) => format!("{package_name}:{}", self.get_binary(binary).name),
            None => self.pinned_names[binary].clone(),
        }
    }

    pub(crate) fn format_template(&self) -> String {
        format_template(
            &self.template_name,
            self.resolver,
            self.plan,
            &self.pinned_names,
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
            "[[package]]\nname = \"{}\"\nversion = {}\n\
             description = \"{PINNED_DESCRIPTION} {name}\"\nimport = {}\n",
            self.pinned_names[binary],
            quote_text(version),
            format_download(file),
        )
    }

    /// Formats the package of `source`, followed by the private ones that it needs.
    pub(crate) fn format_source(&self, source: usize, epoch: u64) -> String {
        let layers = &self.plan.layers[&source];
        let mut text = self.format_build(source, "", &layers.final_build, epoch);
        if let Some(layers) = &layers.stage1 {
            text += "\n";
            text += &self.format_build(source, STAGE1_SUFFIX, layers, epoch);
        }
        text
    }

    /// Formats the build of `source` with its previous patch. It replaces the stage 1 too, if there is one.
    pub(crate) fn format_previous_build(&self, source: usize, epoch: u64) -> String {
        let layers = &self.plan.layers[&source];
        let layers = layers.stage1.as_ref().unwrap_or(&layers.final_build);
        self.format_build(source, PREVIOUS_PATCH_SUFFIX, layers, epoch)
    }

    /// Formats a build of `source`, which is private unless `name_suffix` is empty.
    fn format_build(
        &self,
        source: usize,
        name_suffix: &str,
        layers: &[Layer],
        epoch: u64,
    ) -> String {
        let omitted_names = &self.plan.layers[&source].omitted_names;
        let source = &self.resolver.index.sources[source];
        let package_name = &[&source.name, name_suffix].concat();
        let patch_suffix = if name_suffix == PREVIOUS_PATCH_SUFFIX {
            self.plan.fallbacks.previous_patches.get(&source.name)
        } else {
            let patch = self.plan.patches.get(&source.name);
            patch.map(|patch| &patch.version_suffix)
        };
        let overrides = self.plan.overrides.get_source(&source.name);
        let outputs = match &overrides.recorded_build {
            Some(build) => build.list_binaries(self.resolver.index, source),
            None => source.binaries.clone(),
        };
        let binaries = Vec::from_iter(outputs.iter().map(|binary| self.get_binary(*binary)));
        let recorded_build = overrides.recorded_build.as_ref();
        let rebuild = find_rebuild(&binaries)
            .filter(|_| recorded_build.is_none_or(|build| build.is_rebuild_of(source)));
        let archive_version = format_archive_version(self.resolver.index, source, &outputs);
        let version = archive_version.clone() + patch_suffix.map_or("", String::as_str);
        let main_binary = binaries
            .iter()
            .find(|binary| binary.name == source.name)
            .unwrap_or(&binaries[0]);
        let mut text = format!(
            "[[package]]\nname = \"{package_name}\"\nversion = {}\ndescription = {}\nhomepage = {}\n",
            quote_text(&version),
            quote_text(main_binary.description.clone() + &format_omitted_inputs(omitted_names)),
            quote_text(&source.homepage),
        );
        if let Some(resources) = &overrides.resources {
            text += &format!("resources = {}\n", toml::Value::from(resources.clone()));
        }
        text.extend(
            binaries
                .iter()
                .map(|binary| format!("outputs.\"{0}\" = [\"{0}\"]\n", binary.name)),
        );
        text += &format!(
            "\n[package.command]\ntemplate = \"{}\"\n",
            self.template_name
        );
        if !name_suffix.is_empty() {
            text += &format!("root = \"{STAGE1_BOOTSTRAP_NAME}\"\n");
        }
        text += &match overrides.profile {
            Profile::Sealed => format!("seal.epoch = {epoch}\n"),
            Profile::Isolated => "profile = \"isolated\"\n".to_owned(),
        };
        if let Some(cpu_count) = overrides.cpu_count {
            text += &format!("seal.cpu_count = {cpu_count}\n");
        }
        if let Some(options) = &overrides.build_options {
            text += &format!(
                "arguments.build_options = {}\n",
                quote_text(options.join(" "))
            );
        }
        let get_build_type = |binary: &&Binary| {
            if binary.is_architecture_independent {
                "all"
            } else {
                "any"
            }
        };
        let mut directory = format!("{}-{}", source.name, source.version.parts.upstream_version);
        if let Some(build) = &overrides.recorded_build {
            // JSON's escapes keep the value on one line.
            let variables = serde_json::Value::from(build.variables.join("\n") + "\n");
            text += &format!("arguments.buildinfo_variables = {variables}\n");
            if let Some((parent, name)) = &build.build_path {
                text += &format!("arguments.parent_directory = {}\n", quote_text(parent));
                directory.clone_from(name);
            }
        }
        let (file_prefix, file_suffixes) = source.split_file_names();
        let build_types = Vec::from_iter(BTreeSet::from_iter(binaries.iter().map(get_build_type)));
        text += &format!(
            "arguments.binaries = \"{}\"\narguments.build_types = \"{}\"\n\
             arguments.directory = {}\narguments.file_prefix = {}\narguments.files = {}\n",
            self.resolver.index.join_names(&outputs),
            // A binary-only rebuild leaves the version of `all` unchanged, so that is a separate build.
            build_types.join(if rebuild.is_some() { " " } else { "," }),
            quote_text(directory),
            quote_text(file_prefix),
            quote_text(file_suffixes.join(" ")),
        );
        if let Some((_, binary)) = rebuild {
            text += &format!(
                "arguments.rebuild_version = {}\n",
                quote_text(&archive_version)
            );
            text += &format!("sources.changelog = {}\n", format_download(&binary.file));
        }
        for (position, file) in source.files.iter().enumerate() {
            text += &format!("sources.file{position} = {}\n", format_download(file));
        }
        if let Some(suffix) = patch_suffix {
            let binary_versions = format_binary_versions(self.resolver.index, source);
            text += &format_patch_sources(&source.name, suffix, &binary_versions);
            if name_suffix == PREVIOUS_PATCH_SUFFIX {
                text = use_patch_copy(&text);
            }
        }
        let mut inputs = layers.iter().flat_map(|layer| layer.inputs.keys());
        if inputs.any(|binary| self.get_binary(*binary).name == R_HELPER_NAME) {
            let path = format!("../sources/{}", self.available_file_name);
            text += &format_local_path("sources.available", &path);
        }
        text + &self.format_layers(source, package_name, layers)
    }

    /// Formats the root layers of the package `package_name`. If its recipe cannot list their inputs,
    /// it depends on packages that have them as runtime dependencies, and these follow.
    fn format_layers(&self, source: &Source, package_name: &str, layers: &[Layer]) -> String {
        let list_inputs = |layer: &Layer| {
            Vec::from_iter(
                layer
                    .inputs
                    .iter()
                    .map(|(binary, origin)| self.format_input(*binary, *origin)),
            )
        };
        let mut layer_inputs = Vec::from_iter(layers.iter().map(list_inputs));
        let mut groups = Vec::new();
        let all_inputs = layer_inputs.iter().flatten();
        if !can_list_inputs(self.resolver.index, source, &self.plan.base, all_inputs) {
            let path = format!("../sources/{}", compute_data_file_name(INPUT_GROUP_TEXT));
            let mut add_group = |inputs: &[String]| {
                let name = format!("{package_name}{INPUT_GROUP_INFIX}{}", groups.len() + 1);
                groups.push(format!(
                    "\n[[package]]\nname = \"{name}\"\ndescription = \"{INPUT_GROUP_DESCRIPTION} {package_name}\"\n\
                     {}runtime_dependencies = {}\n",
                    format_local_path("import", &path),
                    format_inputs(inputs),
                ));
                name
            };
            for inputs in &mut layer_inputs {
                *inputs = group_inputs(inputs).map(&mut add_group).collect();
            }
        }
        let format_layer = |(layer, inputs): (&Layer, &Vec<String>)| {
            format!(
                "\n[[package.command.root_layers]]\nscript = \"{}{}\"\ndependencies = {}\n",
                if layer.is_shared { "bytecode=1 " } else { "" },
                format_install_command(self.resolver, &layer.inputs.keys().copied().collect()),
                format_inputs(inputs),
            )
        };
        layers
            .iter()
            .zip(&layer_inputs)
            .map(format_layer)
            .chain(groups)
            .collect()
    }
}

/// Returns the lines of the generated file `text` that its action depends on, each split at its URL.
pub(crate) fn list_recipe_fields(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let ignored_prefixes = ["#", "description = ", "homepage = ", "resources = "];
    remove_test_suite(text)
        .lines()
        .filter(move |line| {
            !ignored_prefixes
                .iter()
                .any(|prefix| line.starts_with(prefix))
        })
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

/// Returns a digest of the [`list_recipe_fields`] of `text`.
pub(crate) fn compute_recipe_digest(text: &str) -> String {
    let fields = list_recipe_fields(text).flat_map(|(key, value)| [key, value, "\n"]);
    compute_sha256(String::from_iter(fields).as_bytes())
}

/// Returns each name in the generated file `text` that another file may define: of a dependency, a
/// root, a template or a file in `sources`.
pub(crate) fn list_references(text: &str) -> impl Iterator<Item = &str> {
    text.lines()
        .filter_map(|line| Some(split_reference(line)?.1))
}

/// Returns the reference in `line`, with the text before and after it.
pub(crate) fn split_reference(line: &str) -> Option<(&str, &str, &str)> {
    let prefixes = ["  \"", "root = \"", "template = \""];
    let value = prefixes
        .iter()
        .find_map(|prefix| line.strip_prefix(prefix))
        .or_else(|| Some(line.split_once(".path = \"../sources/")?.1))?;
    let (reference, suffix) = value.split_at(value.find('"')?);
    Some((&line[..line.len() - value.len()], reference, suffix))
}

/// Returns what the patch of the generated file `text` adds to its version.
pub(crate) fn find_patch_suffix(text: &str) -> Option<&str> {
    let version = find_value(text, "version").filter(|_| text.contains("patch.path = "))?;
    Some(&version[version.rfind(PATCH_MARKER)?..])
}

/// Makes the package `text` apply the copy of its patch, if it has one.
pub(crate) fn use_patch_copy(text: &str) -> String {
    match find_patch_suffix(text).zip(find_value(text, PATCH_PATH_KEY)) {
        Some((suffix, path)) => text.replace(path, &format_patch_copy_path(suffix)),
        None => text.to_owned(),
    }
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
    let suffix = find_patch_suffix(text).unwrap_or_default();
    version.strip_suffix(suffix)?.parse().ok()
}

/// Returns the version of `source`, with the number of a binary-only rebuild of its `binaries`.
pub(crate) fn format_archive_version(index: &Index, source: &Source, binaries: &[usize]) -> String {
    let binaries = Vec::from_iter(binaries.iter().map(|binary| &index.binaries[*binary]));
    match find_rebuild(&binaries) {
        Some((number, _)) => format!("{}+b{number}", source.version),
        None => source.version.to_string(),
    }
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
