//! Recipes: how to build one package, with dependencies by name.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash_in_format;
use crate::{
    BlobRef, Format, MAX_OUTPUT_COUNT, ObjectId, OutputName, OutputRef, PackageName, Platform,
    SandboxProfile, SourceName, TriePath, TrustDomain, v1,
};

/// The log records no build times, so the expected time is a guess from the size of the sources.
const SOURCE_BYTES_PER_SECOND: u64 = 64 << 10;
const MIN_COMMAND_SECONDS: u64 = 5;

/// Every field is part of the action id.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Recipe {
    pub format: RecipeFormat,
    pub name: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub platform: Platform,
    /// Raising it makes a new action, with a new draw, from an otherwise equal recipe.
    pub retry: u32,
    /// Outputs of packages of the same platform. Those of one package are mounted together.
    pub dependencies: BTreeMap<OutputRef, DependencyKind>,
    /// The paths, relative to `/pkg/<name>`, of each output besides `out`.
    pub outputs: BTreeMap<OutputName, BTreeSet<String>>,
    /// Whether a disputed output becomes local without a round at [`crate::Level::Serial`].
    pub skips_serial: bool,
    pub job: Job,
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RecipeFormat {
    /// Only a decoder makes this variant. The id of a version 1 recipe covers its description.
    V1 {
        description: String,
    },
    V2,
    /// Through the recipe's id, the domain is part of each derivation id and action id.
    V3 {
        domain: TrustDomain,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DependencyKind {
    /// Mounted during the build.
    Build,
    /// Mounted during the build, and installed with each output.
    Runtime,
    /// Mounted only for the script with this index in [`CommandJob::root_scripts`].
    Root(u8),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    Command(CommandJob),
    /// The output `out` is this source tree, unchanged. It bootstraps a toolchain.
    Import(BlobRef),
    Synthetic(SyntheticJob),
}

/// A shell script that runs in the sandbox and fills `/pkg/<package name>`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct CommandJob {
    pub script: String,
    pub environment: BTreeMap<String, String>,
    pub sources: BTreeMap<SourceName, BlobRef>,
    /// The dependency whose output `out` supplies the root file system, including `/bin/sh`.
    pub root: PackageName,
    /// Scripts that compose the root from many blobs before `script` runs. Each runs in the sandbox
    /// on a writable copy of the root before it, with its [`DependencyKind::Root`] dependencies.
    pub root_scripts: Vec<String>,
    pub profile: SandboxProfile,
}

/// Ends the name of a package that must be accepted before its release is promoted.
pub const PROMOTION_CHECK_SUFFIX: &str = "_promotion_check";

/// Separates an unpack script from the root script that follows it. No script contains it.
const UNPACK_SCRIPT_TERMINATOR: char = '\0';

/// Returns the element of [`CommandJob::root_scripts`] for a layer with these scripts.
pub fn join_root_script(unpack_script: Option<&str>, script: &str) -> String {
    match unpack_script {
        Some(unpack_script) => format!("{unpack_script}{UNPACK_SCRIPT_TERMINATOR}{script}"),
        None => script.to_owned(),
    }
}

/// Returns the unpack script and the script in the element `text` of [`CommandJob::root_scripts`]. An
/// unpack script runs once for each dependency of the later layers.
pub fn split_root_script<'a>(
    text: &'a str,
    profile: &SandboxProfile,
) -> (Option<&'a str>, &'a str) {
    text.split_once(UNPACK_SCRIPT_TERMINATOR)
        .filter(|_| profile.get_features().unpacks_layer_inputs)
        .map_or((None, text), |(unpack_script, script)| {
            (Some(unpack_script), script)
        })
}

/// A job for load tests, whose outputs are pseudorandom bytes derived from its inputs' bytes.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize,
)]
pub struct SyntheticJob {
    pub cpu_ms: u64,
    pub output_bytes: u64,
    /// How often a run differs from the canonical output, in parts per million.
    pub nondeterminism_ppm: u32,
    pub nondeterminism_kind: NondeterminismKind,
    pub nondeterminism_cause: NondeterminismCause,
    /// The dependencies whose differing bytes reach the output. `None` means all.
    pub embedded_dependencies: Option<BTreeSet<PackageName>>,
}

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NondeterminismKind {
    /// No run differs.
    #[default]
    None,
    /// A differing run gives one fixed alternative.
    TwoValued,
    /// A differing run gives new bytes.
    Unique,
}

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NondeterminismCause {
    /// Runs differ at both levels.
    #[default]
    Irreducible,
    /// Runs agree at [`crate::Level::Serial`].
    Scheduling,
    /// Runs agree at [`crate::Level::Serial`].
    Processor,
    /// Only the output `doc` differs, at both levels.
    Documentation,
}

impl Recipe {
    /// Returns a recipe for the host's platform and a network's first trust domain, without
    /// dependencies and with only `out`.
    pub fn new(name: PackageName, version: impl Into<String>, job: Job) -> Self {
        Self {
            format: RecipeFormat::V3 {
                domain: TrustDomain::default(),
            },
            name,
            version: version.into(),
            platform: Platform::get_host(),
            retry: 0,
            dependencies: BTreeMap::new(),
            outputs: BTreeMap::new(),
            skips_serial: false,
            job,
        }
    }

    pub fn get_format(&self) -> Format {
        match self.format {
            RecipeFormat::V1 { .. } => Format::V1,
            RecipeFormat::V2 => Format::V2,
            RecipeFormat::V3 { .. } => Format::V3,
        }
    }

    /// Returns `None` before format version 3.
    pub fn get_domain(&self) -> Option<TrustDomain> {
        match self.format {
            RecipeFormat::V1 { .. } | RecipeFormat::V2 => None,
            RecipeFormat::V3 { domain } => Some(domain),
        }
    }

    pub fn compute_id(&self) -> ObjectId {
        ObjectId(hash_in_format("recipe", self.get_format(), self))
    }

    pub fn compute_path(&self) -> TriePath {
        self.compute_dependency_path(&self.name)
    }

    /// Returns the path of the package that `name` means in this recipe.
    pub fn compute_dependency_path(&self, name: &PackageName) -> TriePath {
        TriePath::new(self.get_format(), name, &self.platform)
    }

    /// Returns the runtime dependencies in order.
    pub fn list_runtime_dependencies(&self) -> impl Iterator<Item = &OutputRef> {
        self.dependencies
            .iter()
            .filter_map(|(output, kind)| (*kind == DependencyKind::Runtime).then_some(output))
    }

    /// Returns `out`, and then the other outputs in name order.
    pub fn list_output_names(&self) -> impl Iterator<Item = &OutputName> + Clone {
        std::iter::once(OutputName::get_default()).chain(self.outputs.keys())
    }

    /// Returns the blobs that the log must hold before it admits the recipe.
    pub fn list_sources(&self) -> Vec<BlobRef> {
        match &self.job {
            Job::Command(command) => command.sources.values().copied().collect(),
            Job::Import(source) => vec![*source],
            Job::Synthetic(_) => Vec::new(),
        }
    }

    pub fn estimate_build_seconds(&self) -> u64 {
        if let Job::Synthetic(job) = &self.job {
            return job.cpu_ms.div_ceil(1000);
        }
        let sources = self.list_sources().into_iter();
        MIN_COMMAND_SECONDS
            + sources
                .map(|blob| blob.size / SOURCE_BYTES_PER_SECOND)
                .sum::<u64>()
    }

    /// Returns a message that names the first invalid output. A file belongs to the output with
    /// the longest path that contains it, so two outputs cannot list one path.
    pub fn validate_outputs(&self) -> Result<(), String> {
        let output_count = self.list_output_names().count();
        if output_count > MAX_OUTPUT_COUNT {
            return Err(format!(
                "the recipe has {output_count} outputs, and the limit is {MAX_OUTPUT_COUNT}"
            ));
        }
        if output_count > 1 && matches!(self.job, Job::Import(_)) {
            return Err("an import has only the output `out`".into());
        }
        let mut owners = BTreeMap::new();
        for (name, paths) in &self.outputs {
            if name.is_default() {
                return Err("the output `out` takes no paths: it holds every other file".into());
            }
            for path in paths {
                if path.contains('\0')
                    || path.split('/').any(|part| matches!(part, "" | "." | ".."))
                {
                    return Err(format!(
                        "output `{name}` has the path {path:?}: expected a relative path without empty, `.` or `..` components"
                    ));
                }
                if let Some(owner) = owners.insert(path, name) {
                    return Err(format!("outputs `{owner}` and `{name}` both list {path:?}"));
                }
            }
        }
        Ok(())
    }
}

impl BorshSerialize for Recipe {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let RecipeFormat::V1 { description } = &self.format {
            return v1::write_recipe(self, description, writer);
        }
        self.get_format().write_prefix(writer)?;
        if let Some(domain) = self.get_domain() {
            domain.serialize(writer)?;
        }
        (&self.name, &self.version, &self.platform, self.retry).serialize(writer)?;
        (
            &self.dependencies,
            &self.outputs,
            self.skips_serial,
            &self.job,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Recipe {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (format, ref mut reader) = Format::read_prefix(reader)?;
        let format = match format {
            Format::V1 => return v1::read_recipe(reader),
            Format::V2 => RecipeFormat::V2,
            Format::V3 => RecipeFormat::V3 {
                domain: BorshDeserialize::deserialize_reader(reader)?,
            },
        };
        Ok(Self {
            format,
            name: BorshDeserialize::deserialize_reader(reader)?,
            version: BorshDeserialize::deserialize_reader(reader)?,
            platform: BorshDeserialize::deserialize_reader(reader)?,
            retry: BorshDeserialize::deserialize_reader(reader)?,
            dependencies: BorshDeserialize::deserialize_reader(reader)?,
            outputs: BorshDeserialize::deserialize_reader(reader)?,
            skips_serial: BorshDeserialize::deserialize_reader(reader)?,
            job: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}
