//! The search among alternatives.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::index::Index;

#[test]
fn conflict_revises_an_earlier_choice() {
    let mut fixture = Fixture::new();
    for (name, fields) in [
        ("a", ""),
        ("b", ""),
        ("c", "Conflicts: a"),
        ("d", "Depends: c"),
        ("first", "Depends: a | b"),
        ("second", "Depends: c | d"),
    ] {
        fixture.add_binary(name, fields);
    }
    fixture.add_source("app", "first, second");
    fixture.import_sources(&["app"]).unwrap();
    assert_eq!(
        fixture.list_pinned_versions("app"),
        "b=1 c=1 first=1 second=1"
    );
}

/// Retrying the choices that did not cause the conflict would take 2^40 attempts.
#[test]
fn conflict_skips_unrelated_choices() {
    let mut fixture = Fixture::new();
    let mut clauses = vec!["a | b".to_owned()];
    for index in 0..40 {
        fixture.add_binary(&format!("left{index}"), "");
        fixture.add_binary(&format!("right{index}"), "");
        clauses.push(format!("left{index} | right{index}"));
    }
    for (name, fields) in [
        ("a", ""),
        ("b", ""),
        ("c", "Conflicts: a"),
        ("d", "Conflicts: a"),
    ] {
        fixture.add_binary(name, fields);
    }
    fixture.add_binary("tool", &format!("Depends: {}, c | d", clauses.join(", ")));
    fixture.add_source("app", "tool");
    fixture.import_sources(&["app"]).unwrap();
    assert!(
        fixture
            .list_pinned_versions("app")
            .starts_with("b=1 c=1 left0=1")
    );
}

/// Eleven dependencies compete for ten exclusive slots.
#[test]
fn exponential_search_ends_at_its_limit() {
    let mut fixture = Fixture::new();
    for (clause, slot) in (0..11).flat_map(|clause| (0..10).map(move |slot| (clause, slot))) {
        let fields = format!("Provides: clause{clause}, slot{slot}\nConflicts: slot{slot}");
        fixture.add_binary(&format!("binary{clause}-{slot}"), &fields);
    }
    fixture.add_source(
        "app",
        &Vec::from_iter((0..11).map(|clause| format!("clause{clause}"))).join(", "),
    );
    let error = fixture.import_sources(&["app"]).unwrap_err().to_string();
    assert!(error.contains("limit of 100000 attempts"), "{error}");
}

#[test]
fn random_dependencies_are_resolved_exactly_if_they_have_a_solution() {
    const BINARY_COUNT: u32 = 9;
    let list_names = |mask: u32| {
        (0..BINARY_COUNT)
            .filter(move |bit| mask >> bit & 1 == 1)
            .map(|bit| format!("b{bit}"))
    };
    let mut solution_count = 0;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut choose_mask = |max_count: u32| {
            (0..max_count).fold(0, |mask, _| {
                mask | 1 << random.random_range(1..BINARY_COUNT)
            })
        };
        // Two dependencies and the conflicts of each binary, as bit masks.
        let relations = Vec::from_iter((0..BINARY_COUNT).map(|bit| {
            (
                [choose_mask(2), choose_mask(2)],
                choose_mask(1) & !(1 << bit),
            )
        }));
        let is_solution = |installed: u32| {
            installed & 1 == 1
                && (0..)
                    .zip(&relations)
                    .all(|(bit, (depends, conflicts)): (u32, _)| {
                        installed >> bit & 1 == 0
                            || depends.iter().all(|mask| mask & installed != 0)
                                && conflicts & installed == 0
                    })
        };
        let mut fixture = Fixture::new();
        for (name, (depends, conflicts)) in list_names(u32::MAX).zip(&relations) {
            let depends = depends.map(|mask| Vec::from_iter(list_names(mask)).join(" | "));
            let conflicts = String::from_iter(list_names(*conflicts));
            fixture.add_binary(
                &name,
                &format!("Depends: {}\nConflicts: {conflicts}", depends.join(", ")),
            );
        }
        let index =
            Index::parse(fixture.list_suites(), &HashMap::new(), &Default::default()).unwrap();
        let root = Resolver::new(&index).resolve_closure(&BTreeSet::new(), &["b0"]);
        assert_eq!(
            root.is_ok(),
            (0..1 << BINARY_COUNT).any(is_solution),
            "seed {seed}"
        );
        if let Ok(root) = root {
            let first_binary = index.find_binary("b0").unwrap();
            let bits = root.iter().map(|binary| 1 << (binary - first_binary));
            assert!(is_solution(bits.sum()), "seed {seed}");
            solution_count += 1;
        }
    }
    assert!((30..270).contains(&solution_count), "{solution_count}");
}
