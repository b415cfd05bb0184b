//! The graph and its incremental resolution, against resolution from scratch.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{ActionId, BlobRef, DependencyKind, Job, Platform, Recipe};
use hearth_ledger::{Basis, GraphError, OutputSource, PackageGraph, Resolution};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn create_graph(packages: &[(String, Vec<String>)]) -> Result<PackageGraph, GraphError> {
    let recipes = packages.iter().map(|(name, dependencies)| {
        let kinds = [DependencyKind::Runtime, DependencyKind::Build]
            .into_iter()
            .cycle();
        let recipe = Recipe {
            name: name.parse().unwrap(),
            version: String::new(),
            description: String::new(),
            platform: Platform::get_host(),
            retry: 0,
            dependencies: dependencies
                .iter()
                .map(|name| name.parse().unwrap())
                .zip(kinds)
                .collect(),
            job: Job::Import(BlobRef::from_nar(name.as_bytes())),
        };
        (recipe.compute_id(), Arc::new(recipe))
    });
    PackageGraph::new(recipes.collect())
}

/// Parses `name:dependency,dependency` words.
fn parse_graph(text: &str) -> Result<PackageGraph, GraphError> {
    let packages = text.split(' ').map(|word| {
        let (name, dependencies) = word.split_once(':').unwrap();
        (
            name.to_owned(),
            dependencies
                .split_terminator(',')
                .map(str::to_owned)
                .collect(),
        )
    });
    create_graph(&packages.collect::<Vec<_>>())
}

#[derive(Default)]
struct Outputs(HashMap<ActionId, (BlobRef, Basis)>);

impl OutputSource for Outputs {
    fn get_output(&self, action: &ActionId) -> Option<(BlobRef, Basis)> {
        self.0.get(action).copied()
    }
}

#[test]
fn invalid_graphs_name_the_cause() {
    let get_message = |text| parse_graph(text).unwrap_err().to_string();
    assert_eq!(
        get_message("top:a a:b b:c c:a"),
        "dependency cycle: a -> b -> c -> a"
    );
    assert_eq!(get_message("a:a"), "dependency cycle: a -> a");
    assert_eq!(
        get_message("a:b"),
        "package a depends on b, which is not in the release"
    );
    assert_eq!(get_message("a: a:"), "the release lists package a twice");
}

#[test]
fn indirect_dependents_are_counted_once() {
    let graph = parse_graph("top:left,right left:core right:core core: other:").unwrap();
    let roots = ["core", "left", "top"].map(|name| graph.find_package(name).unwrap());
    assert_eq!(graph.count_dependents(&roots), [3, 1, 0]);
    assert_eq!(graph.list_build_graph(&roots[1..2]), roots[..2]);
}

#[test]
fn a_long_chain_is_sorted_without_recursion() {
    let packages: Vec<_> = (0..50_000)
        .map(|index| {
            (
                format!("p{index}"),
                (index + 1..50_000)
                    .take(1)
                    .map(|next| format!("p{next}"))
                    .collect(),
            )
        })
        .collect();
    assert_eq!(
        create_graph(&packages).unwrap().find_package("p0"),
        Some(49_999)
    );
}

#[test]
fn incremental_resolution_equals_resolution_from_scratch() {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let packages: Vec<_> = (0..25)
            .rev()
            .map(|index| {
                let dependencies = (0..index).filter(|_| random.random_bool(0.1));
                (
                    format!("p{index}"),
                    dependencies.map(|each| format!("p{each}")).collect(),
                )
            })
            .collect();
        let graph = Arc::new(create_graph(&packages).unwrap());
        let mut outputs = Outputs::default();
        let mut resolution = Resolution::new(graph.clone(), &outputs);
        for _ in 0..200 {
            let Some(action) = resolution.get_action(random.random_range(0..25)) else {
                continue;
            };
            let output = BlobRef::from_nar(&[random.random_range(0..2)]);
            match random.random_range(0..8) {
                0 => outputs.0.remove(&action),
                1 => outputs.0.insert(action, (output, Basis::Provisional)),
                _ => outputs.0.insert(action, (output, Basis::Accepted)),
            };
            let before = resolution.clone();
            let transitions = resolution.update_actions([action], &outputs);
            let expected = Resolution::new(graph.clone(), &outputs);
            assert_eq!(
                resolution.get_installable_count(),
                expected.get_installable_count()
            );
            for index in graph.list_indexes() {
                let describe =
                    |each: &Resolution| (each.get_action(index), each.get_input_basis(index));
                assert_eq!(describe(&resolution), describe(&expected));
                assert_eq!(resolution.get_output(index), expected.get_output(index));
                assert_eq!(
                    transitions
                        .iter()
                        .any(|transition| transition.package == index),
                    describe(&before) != describe(&expected)
                );
                if let Some(action) = expected.get_action(index) {
                    assert_eq!(resolution.find_package(&action), Some(index));
                }
            }
        }
    }
}
