//! What only format version 1 has. The log is permanent, so these values decode and verify for
//! ever.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::id::define_bytes;
use crate::{
    ActionId, ActionSpec, Binding, BlobRef, CommandJob, Content, DependencyKind, Job, Level,
    OperatorId, OutputName, PackageName, Platform, Recipe, RecipeFormat, Seed, Signable,
    SyntheticJob, Witness, hash_in_domain,
};

define_bytes!(
    /// The hash of an action's recipe and inputs. With the platform it gives the [`ActionId`].
    ActionDigest, 32, "action digest"
);

impl ActionDigest {
    pub fn new(spec: &ActionSpec) -> Self {
        Self(hash_in_domain("action-digest", spec))
    }

    pub fn compute_action_id(&self, platform: &Platform) -> ActionId {
        ActionId(hash_in_domain("action", &(platform, self)))
    }
}

/// Asks for a draw for each action. Only an action's first `Schedule` entry counts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Schedule {
    pub platform: Platform,
    pub digests: Vec<ActionDigest>,
}

impl Signable for Schedule {
    const DOMAIN: &'static str = "schedule";
}

impl Schedule {
    pub fn compute_action_ids(&self) -> impl Iterator<Item = ActionId> {
        self.digests
            .iter()
            .map(|digest| digest.compute_action_id(&self.platform))
    }
}

/// The binding of an action's one output.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Evidence {
    pub action: ActionId,
    pub output: BlobRef,
    pub seed: Seed,
    pub roster_sequence: u32,
    pub witnesses: Vec<Witness>,
}

impl Evidence {
    pub fn to_binding(&self) -> Binding {
        Binding {
            action: self.action,
            seed: self.seed,
            roster_sequence: self.roster_sequence,
            level: Level::Base,
            outputs: [(
                OutputName::get_default().clone(),
                Content::Blob(self.output),
            )]
            .into(),
            witnesses: self.witnesses.clone(),
        }
    }
}

/// Fixes the output that dependents of a disputed or inconclusive action are built against, until
/// an `Evidence` entry binds one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Provisional {
    pub action: ActionId,
    pub output: BlobRef,
    /// Vouched for `output`.
    pub operator: OperatorId,
    pub release_index: u64,
}

impl Signable for Provisional {
    const DOMAIN: &'static str = "provisional";
}

/// Inverts [`read_recipe`].
pub(crate) fn write_recipe(
    recipe: &Recipe,
    description: &str,
    writer: &mut impl Write,
) -> io::Result<()> {
    let is_runtime_by_name: BTreeMap<_, _> = recipe
        .dependencies
        .iter()
        .map(|(output, kind)| (&output.package, *kind == DependencyKind::Runtime))
        .collect();
    (&recipe.name, &recipe.version, description).serialize(writer)?;
    (&recipe.platform, recipe.retry, is_runtime_by_name).serialize(writer)?;
    match &recipe.job {
        Job::Command(job) => {
            (0u8, &job.script, &job.environment).serialize(writer)?;
            (&job.sources, &job.root, &job.profile).serialize(writer)
        }
        Job::Import(source) => (1u8, source).serialize(writer),
        Job::Synthetic(job) => {
            (2u8, job.cpu_ms, job.output_bytes).serialize(writer)?;
            (job.nondeterminism_ppm, job.nondeterminism_kind).serialize(writer)
        }
    }
}

pub(crate) fn read_recipe(reader: &mut impl Read) -> io::Result<Recipe> {
    let (name, version, description, platform, retry): (_, String, _, _, _) =
        BorshDeserialize::deserialize_reader(reader)?;
    let is_runtime_by_name = BTreeMap::<PackageName, bool>::deserialize_reader(reader)?;
    let dependencies = is_runtime_by_name.into_iter().map(|(name, is_runtime)| {
        if is_runtime {
            (name.into(), DependencyKind::Runtime)
        } else {
            (name.into(), DependencyKind::Build)
        }
    });
    Ok(Recipe {
        format: RecipeFormat::V1 { description },
        platform,
        retry,
        dependencies: dependencies.collect(),
        ..Recipe::new(name, version, read_job(reader)?)
    })
}

fn read_job(reader: &mut impl Read) -> io::Result<Job> {
    Ok(match u8::deserialize_reader(reader)? {
        0 => Job::Command(CommandJob {
            script: BorshDeserialize::deserialize_reader(reader)?,
            environment: BorshDeserialize::deserialize_reader(reader)?,
            sources: BorshDeserialize::deserialize_reader(reader)?,
            root: BorshDeserialize::deserialize_reader(reader)?,
            root_scripts: Vec::new(),
            profile: BorshDeserialize::deserialize_reader(reader)?,
        }),
        1 => Job::Import(BorshDeserialize::deserialize_reader(reader)?),
        2 => Job::Synthetic(SyntheticJob {
            cpu_ms: BorshDeserialize::deserialize_reader(reader)?,
            output_bytes: BorshDeserialize::deserialize_reader(reader)?,
            nondeterminism_ppm: BorshDeserialize::deserialize_reader(reader)?,
            nondeterminism_kind: BorshDeserialize::deserialize_reader(reader)?,
            ..SyntheticJob::default()
        }),
        tag => return Err(io::Error::other(format!("unknown job type {tag}"))),
    })
}
