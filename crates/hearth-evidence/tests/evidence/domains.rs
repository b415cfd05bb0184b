//! The client's own checks of a release's trust domain and format.

use hearth_core::{CharterChange, RecipeFormat, TrustDomain};
use hearth_evidence::fixture::derive_key;
use hearth_verify::EvidenceError;

use crate::*;

fn set_format(recipe: &Recipe, format: RecipeFormat) -> Recipe {
    Recipe {
        format,
        ..recipe.clone()
    }
}

fn move_to_domain_1(recipe: &Recipe) -> Recipe {
    let domain = TrustDomain(1);
    set_format(recipe, RecipeFormat::V3 { domain })
}

#[track_caller]
fn assert_refused(log: &TestLog, package: &str) {
    let verifier = create_default_verifier(log, package);
    let result = verifier.verify_bundle(&assemble_bundle(log, &verifier));
    assert!(
        matches!(&result, Err(EvidenceError::Malformed(cause)) if cause.contains("trust domain")),
        "{:?}",
        result.err()
    );
}

#[test]
fn a_release_has_the_domain_of_its_channel_at_its_index() {
    let (mut log, [lib, _]) = build_pair(4);
    let mut dishonest_log = log.clone();
    let moved = [move_to_domain_1(&lib)];
    dishonest_log.publish_release(&moved);
    dishonest_log.build_recipe(&moved[0]);
    assert_refused(&dishonest_log, "lib");

    let change = CharterChange::Domain {
        channel: get_channel(),
        joins: None,
    };
    log.amend_charter(&[derive_key("publisher")], change);
    assert!(is_accepted(&log, &Policy::default(), "app"));
    log.publish_release(&moved);
    assert_eq!(get_status(&log, &Policy::default(), "lib"), Status::Pending);
    log.build_recipe(&moved[0]);
    assert!(is_accepted(&log, &Policy::default(), "lib"));
}

#[test]
fn a_release_holds_no_recipe_of_another_domain_or_format() {
    let (lib, app) = (create_recipe("lib", &[]), create_recipe("app", &["lib"]));
    for foreign in [move_to_domain_1(&lib), set_format(&lib, RecipeFormat::V2)] {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        log.publish_release(&[app.clone(), foreign]);
        assert_refused(&log, "app");
    }
}
