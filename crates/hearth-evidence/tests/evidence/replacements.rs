//! The invariants of composed closures, on random graphs with chained fixes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use hearth_core::{
    ClosureId, ClosureNode, CommandJob, DependencyKind, Format, Job, OutputRef, PackageName,
    SandboxProfile, TrustDomain,
};
use hearth_verify::{
    CHECK_NAME, CheckScope, ClosurePackage, ComposedGraph, Replacement, ReplacementError,
};
use proptest::prelude::*;

use crate::stages::{get_unique_variant, publish_recipes};
use crate::*;

const PACKAGE_COUNT: usize = 7;

fn create_output_ref(package: &ClosurePackage) -> OutputRef {
    OutputRef {
        package: package.name.clone(),
        output: package.output_name.clone(),
    }
}

fn verify_recipes(log: &TestLog, recipes: &[Recipe]) -> VerifiedGraph {
    let query = Query::new(
        get_channel(),
        recipes.iter().map(|recipe| recipe.name.clone()),
    );
    let verifier = create_verifier(log, &Policy::default(), &ClientState::default(), query);
    verifier
        .verify_bundle(&assemble_bundle(log, &verifier))
        .unwrap()
}

/// Builds those of `recipes` that `names` need, and that are not built yet.
fn build_packages(log: &mut TestLog, recipes: &[Recipe], mut names: BTreeSet<PackageName>) {
    for recipe in recipes.iter().rev() {
        if names.contains(&recipe.name) {
            names.extend(
                recipe
                    .dependencies
                    .keys()
                    .map(|input| input.package.clone()),
            );
        }
    }
    for recipe in recipes.iter().filter(|recipe| names.contains(&recipe.name)) {
        log.build_recipe(recipe);
    }
}

fn create_check(scope: &CheckScope) -> Recipe {
    let mut job = CommandJob {
        script: String::new(),
        environment: BTreeMap::new(),
        sources: BTreeMap::new(),
        root: scope.libraries.first().unwrap().clone(),
        root_scripts: Vec::new(),
        profile: SandboxProfile::default(),
    };
    let mut dependencies = BTreeMap::new();
    scope.add_to_job(&mut job, &mut dependencies);
    Recipe {
        dependencies,
        ..Recipe::new(parse_name(CHECK_NAME), "1", Job::Command(job))
    }
}

/// Returns the scope with every old output of `libraries` and their runtime closure in `bases`.
fn create_scope(libraries: &BTreeSet<PackageName>, bases: &[VerifiedGraph]) -> CheckScope {
    let roots = Vec::from_iter(libraries.iter().cloned().map(OutputRef::from));
    let outputs = bases
        .iter()
        .flat_map(|base| base.to_closure_of(&roots).unwrap());
    CheckScope {
        libraries: libraries.clone(),
        old_outputs: outputs
            .filter_map(|output| Some((create_output_ref(&output), output.output?)))
            .collect(),
    }
}

/// Publishes `recipes` with a check of `scope`, and builds only what that needs.
fn publish_fix(log: &mut TestLog, recipes: &[Recipe], scope: &CheckScope) -> Arc<Replacement> {
    let check = create_check(scope);
    let recipes = [recipes, std::slice::from_ref(&check)].concat();
    log.publish_release(&recipes);
    let graph = verify_package(log, &Policy::default(), CHECK_NAME);
    assert!(matches!(
        Replacement::new(graph.release.clone(), graph),
        Err(ReplacementError::Refused(_))
    ));
    build_packages(log, &recipes, [check.name].into());
    let graph = verify_package(log, &Policy::default(), CHECK_NAME);
    Arc::new(Replacement::new(graph.release.clone(), graph).unwrap())
}

/// Returns the packages below `name` in `graph`, by any kind of dependency.
fn list_build_inputs(graph: &VerifiedGraph, name: &PackageName) -> BTreeSet<PackageName> {
    let inputs = graph.get_package(name).unwrap().recipe.dependencies.keys();
    inputs
        .flat_map(|input| {
            list_build_inputs(graph, &input.package)
                .into_iter()
                .chain([input.package.clone()])
        })
        .collect()
}

fn assert_invariants(graph: &ComposedGraph, root: &OutputRef) {
    let base = &graph.base;
    let new_graph = &graph.replacement.graph;
    let libraries = Vec::from_iter(
        graph
            .replacement
            .get_scope()
            .libraries
            .iter()
            .cloned()
            .map(OutputRef::from),
    );
    let new_closure = new_graph.to_closure_of(&libraries).unwrap();
    let old_closure = base.to_closure_of([root]).unwrap();
    let composed = graph.compose_closure([root]).unwrap();
    let embedders = graph.list_embedders([root]);
    let mut closure_ids = HashMap::<OutputRef, ClosureId>::new();
    let mut changed_names = BTreeSet::new();
    for package in &composed.packages {
        // Dependencies come first, and each id covers the composed ones.
        let node = ClosureNode {
            format: Format::V3.to_result_format(),
            name: package.name.clone(),
            output: package.output_name.clone(),
            content: Content::Blob(package.output.unwrap()),
            runtime_dependencies: package
                .runtime_dependencies
                .iter()
                .map(|input| closure_ids[input])
                .collect(),
        };
        assert_eq!(node.compute_id(), package.closure_id);
        assert_eq!(
            closure_ids.insert(create_output_ref(package), package.closure_id),
            None
        );

        let old = old_closure
            .iter()
            .find(|old| old.name == package.name)
            .unwrap();
        if let Some(new) = new_closure.iter().find(|new| new.name == package.name) {
            // New code has exactly the closure that it was built against.
            assert_eq!(package, new);
            changed_names.extend((old.closure_id != new.closure_id).then_some(&old.name));
        } else {
            assert_eq!((package.action, package.output), (old.action, old.output));
            let is_changed = |name: &PackageName| {
                new_closure.iter().any(|new| {
                    new.name == *name && Some(new.action) != base.get_package(name).unwrap().action
                })
            };
            let expected = BTreeSet::from_iter(
                list_build_inputs(base, &package.name)
                    .into_iter()
                    .filter(is_changed),
            );
            let own_embedders = embedders
                .iter()
                .filter(|embedder| embedder.package == package.name);
            assert_eq!(
                BTreeSet::from_iter(own_embedders.map(|embedder| embedder.library.name.clone())),
                expected
            );
        }
    }
    assert_eq!(composed.packages.len(), old_closure.len());
    assert_eq!(
        BTreeSet::from_iter(
            composed
                .replaced_packages
                .iter()
                .map(|package| &package.name)
        ),
        changed_names
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn composed_closures_keep_their_invariants_in_chained_fixes(
        edges in prop::collection::vec(0..5u8, PACKAGE_COUNT * PACKAGE_COUNT),
        fixes in prop::collection::vec((0..PACKAGE_COUNT, 0..PACKAGE_COUNT), 1..3),
    ) {
        let create_package = |index: usize| {
            let create_edge = |input: usize| {
                let kind = match edges[index * PACKAGE_COUNT + input] {
                    0 | 1 => DependencyKind::Runtime,
                    2 => DependencyKind::Build,
                    _ => return None,
                };
                Some((parse_name(&format!("p{input}")), kind))
            };
            Recipe {
                dependencies: (0..index).filter_map(create_edge).collect(),
                ..create_recipe(&format!("p{index}"), &[])
            }
        };
        let mut recipes = Vec::from_iter((0..PACKAGE_COUNT).map(create_package));
        let all_names = BTreeSet::from_iter(recipes.iter().map(|recipe| recipe.name.clone()));
        let mut log = publish_recipes(3, &recipes);
        let mut bases = Vec::new();
        let mut libraries = BTreeSet::new();
        // The second package of a fix changes without a declaration.
        for (library_index, other_index) in fixes {
            build_packages(&mut log, &recipes, all_names.clone());
            bases.push(verify_recipes(&log, &recipes));
            recipes[library_index].version += "-fixed";
            recipes[other_index].retry += 1;
            libraries.insert(recipes[library_index].name.clone());
            let replacement = publish_fix(&mut log, &recipes, &create_scope(&libraries, &bases));
            for base in &bases {
                let graph = ComposedGraph::new(base.clone(), replacement.clone()).unwrap();
                base.roots.iter().for_each(|root| assert_invariants(&graph, root));
            }
        }
    }
}

/// Composes `app` of `old_recipes` with `lib` of `new_recipes`, after `edit_scope`.
fn compose_pair(
    old_recipes: &[Recipe],
    new_recipes: &[Recipe],
    edit_scope: impl FnOnce(&mut CheckScope),
) -> Result<Vec<String>, ReplacementError> {
    let mut log = publish_recipes(3, old_recipes);
    build_packages(&mut log, old_recipes, [parse_name("app")].into());
    let base = verify_package(&log, &Policy::default(), "app");
    let mut scope = create_scope(&[parse_name("lib")].into(), std::slice::from_ref(&base));
    edit_scope(&mut scope);
    let graph = ComposedGraph::new(base, publish_fix(&mut log, new_recipes, &scope))?;
    let closure = graph.compose_closure([&parse_name("app")])?;
    Ok(closure
        .packages
        .iter()
        .map(|package| package.name.to_string())
        .collect())
}

fn create_recipes(library_inputs: &[&str], retry: u32) -> [Recipe; 4] {
    [
        create_recipe("libc", &[]),
        create_recipe("extra", &[]),
        Recipe {
            retry,
            ..create_recipe("lib", library_inputs)
        },
        create_recipe("app", &["lib"]),
    ]
}

#[test]
fn a_new_library_brings_its_own_closure_and_drops_nothing() {
    let old_recipes = create_recipes(&["libc"], 0);
    let mut names =
        compose_pair(&old_recipes, &create_recipes(&["libc", "extra"], 1), |_| {}).unwrap();
    names.sort();
    assert_eq!(names, ["app", "extra", "lib", "libc"]);
    let result = compose_pair(&old_recipes, &create_recipes(&["extra"], 1), |scope| {
        scope
            .old_outputs
            .retain(|(output, _)| output.package.as_str() == "lib");
    });
    assert!(
        matches!(result, Err(ReplacementError::DroppedDependency { .. })),
        "{result:?}"
    );
}

#[test]
fn an_old_output_that_the_check_did_not_compare_is_not_replaced() {
    let old_recipes = create_recipes(&["libc"], 0);
    let mut new_recipes = create_recipes(&["libc"], 1);
    new_recipes[0].retry = 1;
    for name in ["lib", "libc"] {
        let result = compose_pair(&old_recipes, &new_recipes, |scope| {
            let (output, mut blob) = scope
                .old_outputs
                .extract_if(.., |(output, _)| output.package.as_str() == name)
                .next()
                .unwrap();
            blob.id.0[0] ^= 1;
            scope.old_outputs.insert((output, blob));
        });
        assert_eq!(
            result,
            Err(ReplacementError::UnlistedOutput(parse_name(name)))
        );
    }
    new_recipes[2]
        .outputs
        .insert(parse_name("dev"), ["include".to_owned()].into());
    assert_eq!(
        compose_pair(&old_recipes, &new_recipes, |_| {}),
        Err(ReplacementError::ChangedOutputs(parse_name("lib")))
    );
}

#[test]
fn a_check_needs_witnesses_and_the_trust_domain_of_its_release() {
    let recipes = create_recipes(&[], 0);
    let mut log = publish_recipes(3, &recipes);
    build_packages(&mut log, &recipes, [parse_name("app")].into());
    let mut base = verify_package(&log, &Policy::default(), "app");
    let scope = create_scope(&[parse_name("lib")].into(), std::slice::from_ref(&base));
    let replacement = publish_fix(&mut log, &create_recipes(&[], 1), &scope);
    base.release.domain = Some(TrustDomain(1));
    let result = Replacement::new(base.release.clone(), replacement.graph.clone());
    assert_eq!(result.err(), Some(ReplacementError::OtherDomain));
    assert_eq!(
        ComposedGraph::new(base, replacement).err(),
        Some(ReplacementError::OtherDomain)
    );

    let check = Recipe {
        retry: 1,
        ..create_check(&scope)
    };
    log.publish_release(&[&recipes[..], std::slice::from_ref(&check)].concat());
    log.build_recipe_with(&check, get_unique_variant);
    let graph = verify_package(&log, &Policy::default(), CHECK_NAME);
    let result = Replacement::new(graph.release.clone(), graph);
    assert_eq!(
        result.err(),
        Some(ReplacementError::UnwitnessedCheck(Status::BuiltLocally))
    );
}
