//! The TOML form of recipes, and the checks that need only one package.

mod template;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use hearth_core::{
    BlobRef, CommandJob, DependencyKind, Job, Metadata, NondeterminismCause, NondeterminismKind,
    OutputName, OutputRef, Package, PackageName, Platform, Recipe, Resources, SandboxProfile,
    SealParameters, SourceName, SyntheticJob,
};
use hearth_io::{HttpUrl, TomlFile};
use hearth_verify::CHECK_NAME;
use serde::Deserialize;
use toml::Spanned;

use self::template::ParameterName;
pub(crate) use self::template::{Template, check_template_sizes};
use self::values::{OutputPath, Size};
use crate::path_source::{AllowTable, PathOrigin, Pattern};
use crate::replacement::Declaration;
use crate::source::{Sha256Digest, SourceOrigin};

const DOC_PATHS: &[&str] = &["share/doc", "share/gtk-doc", "share/info", "share/man"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RecipeFile {
    #[serde(default)]
    pub(crate) package: Vec<PackageTable>,
    #[serde(default)]
    pub(crate) template: BTreeMap<Spanned<String>, Template>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PackageTable {
    pub(crate) name: Spanned<PackageName>,
    #[serde(default)]
    pub(crate) version: String,
    #[serde(default)]
    description: String,
    #[serde(default)]
    license: String,
    #[serde(default)]
    homepage: String,
    demand: Option<u64>,
    #[serde(default)]
    resources: ResourcesTable,
    outputs: Option<Spanned<BTreeMap<OutputName, BTreeSet<OutputPath>>>>,
    #[serde(default)]
    skip_serial: bool,
    platform: Option<Platform>,
    #[serde(default)]
    retry: u32,
    #[serde(default)]
    build_dependencies: Vec<Spanned<OutputRef>>,
    #[serde(default)]
    runtime_dependencies: Vec<Spanned<OutputRef>>,
    pub(crate) replaces: Option<Box<Declaration>>,
    command: Option<CommandTable>,
    import: Option<SourceTable>,
    synthetic: Option<SyntheticTable>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct RootLayerTable {
    unpack_script: Option<Spanned<String>>,
    script: Spanned<String>,
    #[serde(default)]
    dependencies: Vec<Spanned<OutputRef>>,
}

impl RootLayerTable {
    fn list_scripts(&self) -> impl Iterator<Item = &Spanned<String>> {
        self.unpack_script.iter().chain([&self.script])
    }

    fn join_scripts(&self) -> String {
        let unpack_script = self.unpack_script.as_ref().map(|text| &**text.get_ref());
        hearth_core::join_root_script(unpack_script, self.script.get_ref())
    }
}

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ResourcesTable {
    memory: Size,
    disk: Size,
    cpu_count: u32,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommandTable {
    template: Option<Spanned<String>>,
    #[serde(default)]
    arguments: BTreeMap<ParameterName, Spanned<String>>,
    root: Option<Spanned<PackageName>>,
    #[serde(default)]
    root_layers: Vec<RootLayerTable>,
    script: Option<Spanned<String>>,
    #[serde(default)]
    profile: ProfileName,
    seal: Option<Spanned<SealTable>>,
    #[serde(default)]
    environment: BTreeMap<String, Spanned<String>>,
    #[serde(default)]
    sources: BTreeMap<SourceName, SourceTable>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ProfileName {
    #[default]
    Sealed,
    Isolated,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct SealTable {
    epoch: Option<u64>,
    seed: Option<u64>,
    cpu_count: Option<u32>,
    /// Accepted and ignored: every program sees file times change.
    #[serde(default, rename = "real_file_time_programs")]
    _real_file_time_programs: BTreeSet<String>,
}

impl SealTable {
    fn to_parameters(&self) -> SealParameters {
        let defaults = SealParameters::default();
        SealParameters {
            epoch: self.epoch.unwrap_or(defaults.epoch),
            seed: self.seed.unwrap_or(defaults.seed),
            cpu_count: self.cpu_count.unwrap_or(defaults.cpu_count),
            ..defaults
        }
    }
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SourceTable {
    path: Option<Spanned<PathBuf>>,
    url: Option<Spanned<HttpUrl>>,
    pub(crate) sha256: Option<Spanned<Sha256Digest>>,
    #[serde(default)]
    exclude: Vec<Spanned<Pattern>>,
    allow: Option<Box<AllowTable>>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct SyntheticTable {
    cpu_ms: u64,
    output_bytes: Spanned<u64>,
    nondeterminism_probability: Option<Spanned<f64>>,
    nondeterminism_kind: Option<NondeterminismKind>,
    #[serde(default)]
    nondeterminism_cause: NondeterminismCause,
    embedded_dependencies: Option<BTreeSet<PackageName>>,
}

/// A span, a message and a hint.
pub(crate) type Defect = (Range<usize>, String, &'static str);

impl PackageTable {
    /// Checks a table whose template is applied.
    pub(crate) fn validate(&self) -> Result<(), Defect> {
        let name = self.name.get_ref();
        match (&self.command, &self.import, &self.synthetic) {
            (Some(command), None, None) => command.validate(&self.name)?,
            (None, Some(_), None) => {}
            (None, None, Some(synthetic)) => synthetic.validate()?,
            _ => {
                let message = format!("package {name} must have exactly one job");
                let hint =
                    "give it one [package.command], [package.import] or [package.synthetic] table";
                return Err((self.name.span(), message, hint));
            }
        }
        self.validate_dependencies()?;
        self.validate_replacement()
            .map_err(|(message, hint)| (self.name.span(), message, hint))?;
        if let Some(outputs) = &self.outputs {
            let hint = "write, for example, outputs = { dev = [\"include\"] }";
            self.to_package(|_| BlobRef::from_nar(&[]))
                .recipe
                .validate_outputs()
                .map_err(|message| (outputs.span(), message, hint))?;
        }
        for source in self.list_sources() {
            match (&source.path, &source.url, &source.sha256) {
                (Some(path), None, _) => source.validate_exclude(path.get_ref())?,
                (None, Some(url), _) if !source.exclude.is_empty() || source.allow.is_some() => {
                    let message = "`exclude` and `allow` need a source with `path`".to_owned();
                    return Err((
                        url.span(),
                        message,
                        "remove them; a download is published whole",
                    ));
                }
                (None, Some(_), Some(_)) => {}
                (None, Some(url), None) => {
                    let message = "a source with `url` needs `sha256`".to_owned();
                    return Err((
                        url.span(),
                        message,
                        "add the digest that `sha256sum FILE` prints",
                    ));
                }
                _ => {
                    let message =
                        format!("a source of {name} must have exactly one of `path` and `url`");
                    let span = source.get_span().unwrap_or(self.name.span());
                    return Err((
                        span,
                        message,
                        "use `path` for local files and `url` for downloads",
                    ));
                }
            }
        }
        Ok(())
    }

    /// An error has a message and a hint.
    fn validate_replacement(&self) -> Result<(), (String, &'static str)> {
        let name = self.name.get_ref();
        match &self.replaces {
            _ if name.as_str() == CHECK_NAME => Err((
                format!("the name {name} is reserved for the check of `replaces`"),
                "rename the package",
            )),
            Some(replaces) if replaces.versions.is_empty() => Err((
                format!("`replaces.versions` of {name} is empty"),
                "list the versions that it fixes",
            )),
            Some(replaces) if replaces.versions.contains(&self.version) => Err((
                format!("{name} replaces its own version {:?}", self.version),
                "give the fix a new `version`, so that users and yanks can tell them apart",
            )),
            Some(replaces)
                if replaces
                    .tests
                    .values()
                    .any(|command| command.contains('\0')) =>
            {
                Err((
                    format!("`replaces.tests` of {name} contains a NUL character"),
                    "remove the \\u0000 escape",
                ))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_platform(&self) -> Platform {
        self.platform.clone().unwrap_or_else(Platform::get_host)
    }

    /// Returns every mention of a dependency, including the command's `root`.
    pub(crate) fn list_dependencies(
        &self,
    ) -> impl Iterator<Item = (Spanned<OutputRef>, DependencyKind)> {
        let root = self
            .command
            .iter()
            .flat_map(|command| &command.root)
            .map(|root| Spanned::new(root.span(), root.get_ref().clone().into()));
        let layers =
            (0..=u8::MAX).zip(self.command.iter().flat_map(|command| &command.root_layers));
        let lists = layers
            .map(|(index, layer)| (&layer.dependencies, DependencyKind::Root(index)))
            .chain([
                (&self.build_dependencies, DependencyKind::Build),
                (&self.runtime_dependencies, DependencyKind::Runtime),
            ]);
        root.map(|root| (root, DependencyKind::Build)).chain(
            lists.flat_map(|(outputs, kind)| {
                outputs.iter().map(move |output| (output.clone(), kind))
            }),
        )
    }

    /// Checks that a dependency of a root layer is listed nowhere else.
    fn validate_dependencies(&self) -> Result<(), Defect> {
        let mut kinds = BTreeMap::new();
        for (output, kind) in self.list_dependencies() {
            if let Some(other) = kinds
                .insert(output.get_ref().clone(), kind)
                .filter(|other| *other != kind)
                && [kind, other]
                    .iter()
                    .any(|kind| matches!(kind, DependencyKind::Root(_)))
            {
                let message = format!(
                    "{output} is a dependency of a root layer, and is listed elsewhere too"
                );
                return Err((output.span(), message, "keep it in one list"));
            }
        }
        Ok(())
    }

    fn list_outputs(&self) -> BTreeMap<OutputName, BTreeSet<String>> {
        let defaults: &[(&str, &[&str])] = match (&self.outputs, &self.command, &self.synthetic) {
            (Some(outputs), ..) => {
                let convert = |(name, paths): (&OutputName, &BTreeSet<OutputPath>)| {
                    (
                        name.clone(),
                        paths.iter().map(|path| path.0.clone()).collect(),
                    )
                };
                return outputs.get_ref().iter().map(convert).collect();
            }
            (_, Some(_), _) => &[("doc", DOC_PATHS), ("debug", &["lib/debug"])],
            (.., Some(job)) if job.nondeterminism_cause == NondeterminismCause::Documentation => {
                &[("doc", DOC_PATHS)]
            }
            _ => &[],
        };
        let convert = |(name, paths): &(&str, &[&str])| {
            (
                name.parse().expect("the name is valid"),
                paths.iter().map(ToString::to_string).collect(),
            )
        };
        defaults.iter().map(convert).collect()
    }

    pub(crate) fn list_sources(&self) -> impl Iterator<Item = &SourceTable> {
        self.command
            .iter()
            .flat_map(|command| command.sources.values())
            .chain(&self.import)
    }

    /// Converts a validated table. `get_blob` resolves each of [`Self::list_sources`].
    pub(crate) fn to_package(&self, get_blob: impl Fn(&SourceTable) -> BlobRef) -> Package {
        let job = match (&self.command, &self.import, &self.synthetic) {
            (Some(command), _, _) => Job::Command(CommandJob {
                script: command
                    .script
                    .clone()
                    .expect("validation requires a script")
                    .into_inner(),
                environment: command
                    .environment
                    .iter()
                    .map(|(name, value)| (name.clone(), value.get_ref().clone()))
                    .collect(),
                sources: command
                    .sources
                    .iter()
                    .map(|(name, source)| (name.clone(), get_blob(source)))
                    .collect(),
                root: command
                    .root
                    .clone()
                    .expect("validation requires a root")
                    .into_inner(),
                root_scripts: Vec::from_iter(
                    command.root_layers.iter().map(RootLayerTable::join_scripts),
                ),
                profile: command.to_profile(),
            }),
            (_, Some(source), _) => Job::Import(get_blob(source)),
            (_, _, Some(synthetic)) => Job::Synthetic(synthetic.to_job()),
            (None, None, None) => unreachable!("validation requires a job"),
        };
        let recipe = Recipe {
            platform: self.get_platform(),
            retry: self.retry,
            dependencies: self
                .list_dependencies()
                .map(|(output, kind)| (output.into_inner(), kind))
                .collect(),
            outputs: self.list_outputs(),
            skips_serial: self.skip_serial,
            ..Recipe::new(self.name.get_ref().clone(), &self.version, job)
        };
        let get_digest = |source: &SourceTable| {
            source
                .url
                .as_ref()
                .and(source.sha256.as_ref())
                .map(|each| each.get_ref().0)
        };
        let mut source_digests = Vec::from_iter(self.list_sources().map(get_digest));
        if source_digests.iter().all(Option::is_none) {
            source_digests.clear();
        }
        let metadata = Metadata {
            source_digests,
            description: self.description.clone(),
            license: self.license.clone(),
            homepage: self.homepage.clone(),
            demand: self.demand.unwrap_or(Metadata::default().demand),
            resources: Resources {
                memory_bytes: self.resources.memory.0,
                disk_bytes: self.resources.disk.0,
                cpu_count: self.resources.cpu_count,
            },
        };
        Package {
            recipe: recipe.into(),
            metadata,
        }
    }
}

impl CommandTable {
    fn to_profile(&self) -> SandboxProfile {
        match (self.profile, &self.seal) {
            (ProfileName::Isolated, _) => SandboxProfile::ISOLATED,
            (ProfileName::Sealed, None) => SandboxProfile::default(),
            (ProfileName::Sealed, Some(seal)) => {
                SandboxProfile::Sealed(seal.get_ref().to_parameters())
            }
        }
    }

    fn validate(&self, name: &Spanned<PackageName>) -> Result<(), Defect> {
        for (key, is_present) in [
            ("root", self.root.is_some()),
            ("script", self.script.is_some()),
        ] {
            if !is_present {
                return Err((
                    name.span(),
                    format!("the command of {name} has no `{key}`"),
                    "add that key, or name a `template` that has it",
                ));
            }
        }
        if let Some(seal) = &self.seal {
            if self.profile == ProfileName::Isolated {
                let message = "`seal` has no effect in the `isolated` profile".to_owned();
                return Err((seal.span(), message, "remove `seal` or `profile`"));
            }
            seal.get_ref()
                .to_parameters()
                .validate(SystemTime::now())
                .map_err(|message| (seal.span(), message, "omit the key to use its default"))?;
        }
        if let Some(layer) = self.root_layers.get(usize::from(u8::MAX) + 1) {
            let message = format!(
                "the command has {} root layers, and the limit is 256",
                self.root_layers.len()
            );
            return Err((layer.script.span(), message, "merge some layers"));
        }
        let root_scripts = self
            .root_layers
            .iter()
            .flat_map(RootLayerTable::list_scripts);
        let mut texts = self
            .environment
            .values()
            .chain(&self.script)
            .chain(root_scripts);
        if let Some(text) = texts.find(|text| text.get_ref().contains('\0')) {
            let message = "a script or an environment value contains a NUL character".to_owned();
            return Err((text.span(), message, "remove the \\u0000 escape"));
        }
        let mut variables = self.environment.iter();
        match variables.find(|(name, _)| name.is_empty() || name.contains(['=', '\0'])) {
            Some((name, value)) => {
                let message = format!("invalid environment variable name {name:?}");
                Err((
                    value.span(),
                    message,
                    "a name is not empty and has no `=` or NUL",
                ))
            }
            None => Ok(()),
        }
    }
}

impl SourceTable {
    fn validate_exclude(&self, path: &Path) -> Result<(), Defect> {
        let mut patterns = self.exclude.iter();
        match patterns.find(|pattern| pattern.get_ref().repeats_source_path(path)) {
            Some(pattern) => Err((
                pattern.span(),
                format!(
                    "the pattern starts with the source's path {path:?}, but is relative to the source"
                ),
                "remove that prefix, or start with `/` if the source has such a subdirectory",
            )),
            None => Ok(()),
        }
    }

    /// Returns the span of `path` or `url`.
    pub(crate) fn get_span(&self) -> Option<Range<usize>> {
        self.path
            .as_ref()
            .map(Spanned::span)
            .or(self.url.as_ref().map(Spanned::span))
    }

    /// Converts a validated table. A path is relative to the directory of `file`.
    pub(crate) fn to_origin(&self, file: &TomlFile) -> SourceOrigin {
        let sha256 = self.sha256.as_ref().map(|digest| *digest.get_ref());
        match (&self.path, &self.url, sha256) {
            (Some(path), _, _) => {
                let directory = file.path.parent().unwrap_or(&file.path);
                SourceOrigin::Path(Box::new(PathOrigin {
                    path: directory.join(path.get_ref()),
                    sha256,
                    exclude: self
                        .exclude
                        .iter()
                        .cloned()
                        .map(Spanned::into_inner)
                        .collect(),
                    allow: self.allow.as_deref().cloned().unwrap_or_default(),
                }))
            }
            (_, Some(url), Some(sha256)) => SourceOrigin::Url {
                url: url.get_ref().clone(),
                sha256,
            },
            _ => unreachable!("validation requires a path, or a URL with a digest"),
        }
    }
}

impl SyntheticTable {
    fn validate(&self) -> Result<(), Defect> {
        let output_bytes = *self.output_bytes.get_ref();
        if output_bytes >= hearth_blob::MAX_BLOB_BYTES {
            let limit = hearth_blob::MAX_BLOB_BYTES;
            let message =
                format!("output_bytes={output_bytes} is not below the blob limit of {limit}");
            return Err((self.output_bytes.span(), message, "split the package"));
        }
        match &self.nondeterminism_probability {
            Some(probability) if !(0.0..=1.0).contains(probability.get_ref()) => {
                let message = format!("nondeterminism_probability={probability} is outside 0 to 1");
                Err((
                    probability.span(),
                    message,
                    "write a fraction, such as 0.05 for 5%",
                ))
            }
            _ => Ok(()),
        }
    }

    fn to_job(&self) -> SyntheticJob {
        let probability = self
            .nondeterminism_probability
            .as_ref()
            .map(|value| *value.get_ref());
        let (probability, nondeterminism_kind) = match (probability, self.nondeterminism_kind) {
            (None, None) | (_, Some(NondeterminismKind::None)) => (0.0, NondeterminismKind::None),
            (probability, kind) => (
                probability.unwrap_or(1.0),
                kind.unwrap_or(NondeterminismKind::Unique),
            ),
        };
        SyntheticJob {
            cpu_ms: self.cpu_ms,
            output_bytes: *self.output_bytes.get_ref(),
            nondeterminism_ppm: (probability * 1e6).round() as u32,
            nondeterminism_kind,
            nondeterminism_cause: self.nondeterminism_cause,
            embedded_dependencies: self.embedded_dependencies.clone(),
        }
    }
}
