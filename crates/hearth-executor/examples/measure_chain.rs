//! Builds a chain of local outputs with the calls that an install makes. Run it under `time`.
//!
//! `measure_chain LENGTH build|runtime [ROOT]`. The jobs are synthetic, or with the directory `ROOT`,
//! which holds `bin/sh`, commands in the sandbox.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use hearth_api::closures::HashedNode;
use hearth_api::scheduler::{Build, LocalBuild};
use hearth_core::{
    CommandJob, Content, DependencyKind, Job, Level, OutputName, OutputRef, Recipe, SandboxProfile,
    resolve_action,
};
use hearth_executor::{LocalCopies, LocalStore, Options, create_task};
use hearth_sandbox::{Console, Limits};

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (length, kind) = match arguments.get(..2) {
        Some([length, kind]) if kind == "build" => (length.parse()?, DependencyKind::Build),
        Some([length, kind]) if kind == "runtime" => (length.parse()?, DependencyKind::Runtime),
        _ => bail!("usage: measure_chain LENGTH build|runtime [ROOT]"),
    };
    let directory = tempfile::tempdir()?;
    let store = LocalStore::open_without_eviction(directory.path())?;
    let mut recipes = Vec::new();
    let mut job = Job::Synthetic(Default::default());
    if let Some(root) = arguments.get(2) {
        let blob = hearth_blob::hash_path(root.as_ref())?;
        store.insert_content(blob, &hearth_transfer::Content::Path(root.into()))?;
        recipes.push(Recipe::new("root".parse()?, "", Job::Import(blob)));
        job = Job::Command(CommandJob {
            script: "echo $out > $out/data".into(),
            environment: BTreeMap::new(),
            sources: BTreeMap::new(),
            root: "root".parse()?,
            root_scripts: Vec::new(),
            profile: SandboxProfile::ISOLATED,
        });
    }
    for index in 0..length {
        let mut recipe = Recipe::new(format!("package-{index}").parse()?, "", job.clone());
        if arguments.len() > 2 {
            recipe
                .dependencies
                .insert("root".parse()?, DependencyKind::Build);
        }
        if let Some(previous) = u32::checked_sub(index, 1) {
            recipe
                .dependencies
                .insert(format!("package-{previous}").parse()?, kind);
        }
        recipes.push(recipe);
    }

    let mut closure_ids = HashMap::new();
    let mut closures = HashMap::new();
    let mut builds = HashMap::new();
    let mut tasks = Vec::new();
    for recipe in recipes {
        let get_closure = |output: &OutputRef| closure_ids.get(output).copied();
        let (action, spec) = resolve_action(recipe.compute_id(), &recipe, get_closure)
            .context("an input is unresolved")?;
        let content = match recipe.job {
            Job::Import(blob) => Content::Blob(blob),
            _ => Content::Local(action),
        };
        let node =
            HashedNode::new(spec.create_closure(&recipe, OutputName::get_default(), content));
        closure_ids.insert(OutputRef::from(recipe.name.clone()), node.get_id());
        closures.insert(node.get_id(), Arc::new(node));
        let build = Build {
            recipe: Arc::new(recipe),
            inputs: spec.inputs,
            level: Level::Base,
            resources: Default::default(),
        };
        if content.is_local() {
            let get_closure = |id: &_| closures.get(id).cloned();
            let task = create_task(build.clone(), get_closure, |id| builds.get(id).cloned());
            tasks.push(task.context("a closure is missing")?);
        }
        let bound_outputs = BTreeMap::new();
        builds.insert(
            action,
            LocalBuild {
                build,
                bound_outputs,
            },
        );
    }

    let siblings = BTreeMap::new();
    let mut listed_actions = HashSet::new();
    let mut copies = LocalCopies::default();
    for task in &tasks {
        copies.add_task(task, &siblings)?;
    }
    let copies = Arc::new(copies);
    for task in &tasks {
        store.find_copy(task.build.compute_action_id(), &copies)?;
        store.list_blobs(task, &copies, &listed_actions)?;
        listed_actions.insert(task.build.compute_action_id());
    }
    for task in &tasks {
        let options = Options {
            limits: &Limits::default(),
            cancel: &Default::default(),
            console: Console::Capture,
        };
        store.build_copy(task, &copies, options)?;
    }
    for task in &tasks {
        store
            .find_copy(task.build.compute_action_id(), &copies)?
            .context("a copy is missing")?;
    }
    Ok(())
}
