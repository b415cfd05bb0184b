//! Actions of released binaries rebuild to the outputs that those binaries built, defects included.
//! `prepare.sh` generates the expected ids.

use std::process::Command;

use hearth_core::{Job, Level, OutputName, Recipe, RecipeFormat, SandboxProfile, TrustDomain};
use hearth_executor::LocalOutcome;

use crate::Fixture;

/// `text` starts with the name of a package.
fn is_package_supported(text: &str) -> bool {
    let processors = std::fs::read_to_string("/proc/cpuinfo").unwrap();
    !text.starts_with("serial-") || processors.contains(" cpuid_fault")
}

/// Builds each package that has a line in `expected`, and compares the id of its output. With
/// `is_alternative`, exactly the packages with root layers must have an alternative, which is built instead.
async fn check_old_actions(
    format: RecipeFormat,
    profile_version: u32,
    is_alternative: bool,
    expected: &str,
) {
    let mut expected = Vec::from_iter(expected.lines().filter(|line| is_package_supported(line)));
    let mut fixture = Fixture::new();
    let directory = fixture.directory.path().join("collection");
    let status = Command::new("tests/old_actions/prepare.sh")
        .arg(&directory)
        .status();
    assert!(status.unwrap().success());
    let collection = hearth_collection::load_collection(&directory, &directory.join("cache")).await;
    let mut lines = Vec::new();
    for package in collection.unwrap().get_graph().get_packages() {
        let mut recipe = Recipe {
            format: format.clone(),
            ..(*package.recipe).clone()
        };
        match &mut recipe.job {
            Job::Command(job) => match &mut job.profile {
                SandboxProfile::Isolated { version } => *version = profile_version,
                SandboxProfile::Sealed(parameters) => parameters.version = profile_version,
                profile => panic!("a recipe file cannot have {profile:?}"),
            },
            Job::Import(blob) => {
                let content = hearth_transfer::Content::Path(directory.join("root"));
                fixture.store.insert_content(*blob, &content).unwrap();
            }
            Job::Synthetic(_) => {}
        }
        if recipe.name.as_str().starts_with("input-") {
            fixture.bind_outputs(&recipe, &[]);
            continue;
        }
        let prefix = format!("{} ", recipe.name);
        if !expected.iter().any(|line| line.starts_with(&prefix)) {
            continue;
        }
        let mut task = fixture.create_task(&recipe);
        if recipe.name.as_str().starts_with("serial-") {
            task.build.level = Level::Serial;
        }
        let mut plan = fixture.store.create_plan(&task).unwrap();
        if is_alternative && !plan.select_alternative() {
            continue;
        }
        let output = match fixture.run_plan(&plan).unwrap() {
            LocalOutcome::Success(outputs) => outputs
                .get(OutputName::get_default())
                .unwrap()
                .id
                .to_string(),
            LocalOutcome::Failure { .. } => "failure".into(),
        };
        lines.push(format!("{} {output}", recipe.name));
    }
    lines.sort();
    if is_alternative {
        expected.retain(|line| line.starts_with("layer-") || line.starts_with("root-"));
    }
    assert_eq!(lines.len(), expected.len());
    let differences = Vec::from_iter(
        lines
            .iter()
            .zip(expected)
            .filter(|(actual, expected)| actual != expected),
    );
    assert!(
        differences.is_empty(),
        "actual and expected: {differences:#?}"
    );
}

/// Its file omits the lines that it shares with that of 1c6977be, which has no `unpack_script`.
#[tokio::test]
async fn actions_of_a318260f_keep_their_outputs() {
    let format = RecipeFormat::V3 {
        domain: TrustDomain::default(),
    };
    check_old_actions(format, 4, false, include_str!("a318260f.txt")).await;
}

#[tokio::test]
async fn actions_of_1c6977be_keep_their_outputs() {
    let format = RecipeFormat::V3 {
        domain: TrustDomain::default(),
    };
    check_old_actions(format, 4, false, include_str!("1c6977be.txt")).await;
}

#[tokio::test]
async fn actions_of_c4c34014_keep_their_outputs() {
    let format = RecipeFormat::V3 {
        domain: TrustDomain::default(),
    };
    check_old_actions(format, 3, false, include_str!("c4c34014.txt")).await;
}

#[tokio::test]
async fn actions_of_4ae497b_keep_their_outputs() {
    let format = RecipeFormat::V3 {
        domain: TrustDomain::default(),
    };
    check_old_actions(format, 2, false, include_str!("4ae497b.txt")).await;
}

#[tokio::test]
async fn actions_of_f65d1ca_keep_their_outputs() {
    check_old_actions(RecipeFormat::V2, 2, false, include_str!("f65d1ca.txt")).await;
}

#[tokio::test]
async fn alternative_of_format_2_has_the_root_layers_of_4ae497b() {
    check_old_actions(RecipeFormat::V2, 2, true, include_str!("4ae497b.txt")).await;
}
