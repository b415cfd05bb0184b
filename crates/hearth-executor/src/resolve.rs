//! Finds what a build mounts. Every node is reached by hash from the action id, so whoever sent the
//! task chooses none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use hearth_api::closures::HashedNode;
use hearth_api::scheduler::Build;
use hearth_core::{
    ActionId, ClosureId, Content, DependencyKind, Format, Job, Level, OutputName, OutputRef,
    PackageName, Recipe, SandboxProfile, hash_in_domain, split_root_script,
};

use crate::InvalidTask;
use crate::derived::DerivedKey;

/// The number of layers and unpacked inputs in one root. overlayfs mounts at most 500 trees.
const MAX_ROOT_TREE_COUNT: usize = 480;

pub(crate) type Closures = HashMap<ClosureId, Arc<HashedNode>>;
pub(crate) type Mounts = BTreeMap<PackageName, MountedPackage>;

/// The outputs of one package that a script sees, merged at `/pkg/<name>`.
#[derive(Debug, Clone)]
pub(crate) struct MountedPackage {
    /// See [`hearth_sandbox::Input::distance`].
    pub distance: u32,
    pub outputs: BTreeMap<OutputName, Content>,
    /// Those of `outputs` that are installed with the build's own.
    pub runtime_outputs: HashSet<OutputName>,
}

impl MountedPackage {
    pub(crate) fn find_local_action(&self) -> Option<ActionId> {
        self.outputs.values().find_map(|content| match content {
            Content::Local(action) => Some(*action),
            Content::Blob(_) | Content::Empty => None,
        })
    }
}

#[derive(Debug, Clone)]
pub(crate) struct ResolvedBuild {
    pub recipe: Arc<Recipe>,
    pub level: Level,
    pub mounts: Mounts,
    /// One for each root script.
    pub root_layers: Vec<RootLayer>,
    /// The format whose rules the sandbox follows.
    pub sandbox_format: Format,
}

impl ResolvedBuild {
    /// 4ae497b ran the root scripts of format 2 under the rules of format 3, so such an action has a
    /// second honest result. Returns the build that gives it.
    pub(crate) fn to_alternative(&self) -> Option<Self> {
        (self.sandbox_format == Format::V2 && !self.root_layers.is_empty()).then(|| {
            let mut build = self.clone();
            build.sandbox_format = Format::V3;
            for layer in &mut build.root_layers {
                layer.key = DerivedKey(hash_in_domain("alternative-root-layer", &layer.key.0));
            }
            build
        })
    }
}

#[derive(Debug, Clone)]
pub(crate) struct RootLayer {
    /// Covers all that the script can observe but the results of the scripts before it.
    pub key: DerivedKey,
    pub script: String,
    pub profile: SandboxProfile,
    pub mounts: Mounts,
    /// The runs of a lower layer's unpack script, each with one input in the recipe's own root.
    pub unpacked_inputs: Vec<Self>,
}

impl RootLayer {
    pub(crate) fn has_local_input(&self) -> bool {
        let mut packages = self.mounts.values();
        packages.any(|package| package.find_local_action().is_some())
    }

    /// Returns a run of `script` for each of the `max_count` largest outputs in the layer's mounts.
    fn list_unpack_runs(&self, root: &PackageName, script: &str, max_count: usize) -> Vec<Self> {
        let is_stored = |package: &&MountedPackage| package.find_local_action().is_none();
        let Some(root_package) = self.mounts.get(root).filter(is_stored) else {
            return Vec::new();
        };
        let mut inputs = Vec::new();
        for (name, package) in &self.mounts {
            if name != root && is_stored(&package) {
                let outputs = package.outputs.iter();
                inputs.extend(
                    outputs
                        .filter_map(|(output, content)| Some((name, output, content.get_blob()?))),
                );
            }
        }
        inputs.sort_by_key(|(_, _, blob)| Reverse(blob.size));
        inputs.truncate(max_count);
        let create_run = |(name, output, blob): (&PackageName, &OutputName, _)| {
            let package = MountedPackage {
                distance: 0,
                outputs: BTreeMap::from([(output.clone(), Content::Blob(blob))]),
                runtime_outputs: HashSet::new(),
            };
            let fields = (
                root,
                &root_package.outputs,
                script,
                &self.profile,
                name,
                output,
                blob,
            );
            Self {
                key: DerivedKey(hash_in_domain("unpacked-input", &fields)),
                script: script.to_owned(),
                profile: self.profile.clone(),
                mounts: Mounts::from([
                    (root.clone(), root_package.clone()),
                    (name.clone(), package),
                ]),
                unpacked_inputs: Vec::new(),
            }
        };
        inputs.into_iter().map(create_run).collect()
    }
}

pub(crate) fn resolve_build(
    build: &Build,
    closures: &Closures,
) -> Result<ResolvedBuild, InvalidTask> {
    let recipe = &build.recipe;
    let is_dependency = |(output, id): (&OutputRef, &ClosureId)| {
        closures
            .get(id)
            .is_some_and(|node| (&node.name, &node.output) == (&output.package, &output.output))
    };
    if recipe.dependencies.len() != build.inputs.len()
        || !recipe
            .dependencies
            .keys()
            .zip(&build.inputs)
            .all(is_dependency)
    {
        return Err(InvalidTask(format!(
            "its {} inputs are not the {} dependencies of {}",
            build.inputs.len(),
            recipe.dependencies.len(),
            recipe.name
        )));
    }
    // The paths of the outputs are used on the host's file system.
    recipe.validate_outputs().map_err(|error| {
        InvalidTask(format!(
            "the outputs of {} are invalid: {error}",
            recipe.name
        ))
    })?;
    let select_inputs = |is_selected: &dyn Fn(&OutputRef, DependencyKind) -> bool| -> Vec<_> {
        recipe
            .dependencies
            .iter()
            .zip(&build.inputs)
            .filter(|((output, kind), _)| is_selected(output, **kind))
            .map(|((_, kind), id)| (*id, *kind == DependencyKind::Runtime))
            .collect()
    };
    let mut root_layers: Vec<RootLayer> = Vec::new();
    if let Job::Command(job) = &recipe.job {
        let root = OutputRef::from(job.root.clone());
        let mut max_unpacked_count = MAX_ROOT_TREE_COUNT.saturating_sub(job.root_scripts.len());
        let mut unpack_script = None;
        for (index, text) in job.root_scripts.iter().enumerate() {
            let (next_unpack_script, script) = split_root_script(text, &job.profile);
            let inputs = select_inputs(&|output, kind| {
                *output == root
                    || output.package == job.root
                        && job.profile.get_features().shows_root_outputs_to_layers
                    || u8::try_from(index).map(DependencyKind::Root) == Ok(kind)
            });
            let profile = job.profile.to_root_profile().to_level(build.level);
            let key_domain = match recipe.get_format() {
                Format::V1 | Format::V2 => "copied-root-layer",
                Format::V3 => "root-layer",
            };
            let mut layer = RootLayer {
                script: script.to_owned(),
                unpacked_inputs: Vec::new(),
                key: DerivedKey(hash_in_domain(
                    key_domain,
                    &(&job.root, script, &inputs, &profile),
                )),
                profile,
                mounts: resolve_mounts(inputs, closures)?,
            };
            // The key of an unpacked input does not cover the rules of an earlier format.
            if let Some(unpack_script) = unpack_script.filter(|_| recipe.get_format() >= Format::V3)
            {
                layer.unpacked_inputs =
                    layer.list_unpack_runs(&job.root, unpack_script, max_unpacked_count);
                max_unpacked_count -= layer.unpacked_inputs.len();
            }
            root_layers.push(layer);
            unpack_script = next_unpack_script.or(unpack_script);
        }
    }
    let inputs = select_inputs(&|output, kind| match &recipe.job {
        Job::Command(job) => !matches!(kind, DependencyKind::Root(_)) || output.package == job.root,
        Job::Synthetic(_) => true,
        Job::Import(_) => false,
    });
    Ok(ResolvedBuild {
        recipe: recipe.clone(),
        level: build.level,
        mounts: resolve_mounts(inputs, closures)?,
        root_layers,
        sandbox_format: recipe.get_format(),
    })
}

/// `declared` pairs each closure with whether it is a runtime dependency.
fn resolve_mounts(
    declared: Vec<(ClosureId, bool)>,
    closures: &Closures,
) -> Result<Mounts, InvalidTask> {
    let mut mounts = Mounts::new();
    let mut visited = HashSet::new();
    let mut ids = HashMap::new();
    let mut queue: VecDeque<_> = declared.into_iter().map(|input| (input, 0)).collect();
    while let Some(((id, is_runtime), distance)) = queue.pop_front() {
        let node = closures
            .get(&id)
            .ok_or_else(|| InvalidTask(format!("it omits node {id} of the closure")))?;
        let package = mounts
            .entry(node.name.clone())
            .or_insert_with(|| MountedPackage {
                distance,
                outputs: BTreeMap::new(),
                runtime_outputs: HashSet::new(),
            });
        let has_other_action = node.content.is_local()
            && package
                .find_local_action()
                .is_some_and(|action| node.content != Content::Local(action));
        if *ids.entry((&node.name, &node.output)).or_insert(id) != id || has_other_action {
            return Err(InvalidTask(format!(
                "its closure has two builds of {}",
                node.name
            )));
        }
        package.outputs.insert(node.output.clone(), node.content);
        if is_runtime {
            package.runtime_outputs.insert(node.output.clone());
        }
        let inputs = node.runtime_dependencies.iter().map(|id| (*id, is_runtime));
        queue.extend(
            inputs
                .filter(|input| visited.insert(*input))
                .map(|input| (input, distance + 1)),
        );
    }
    Ok(mounts)
}
